package io.faro.testing.bench.isolation;

import io.faro.cli.local.LocalNode;
import io.faro.testing.bench.isolation.SaturatingLoad.Work;
import io.faro.testing.faults.BufferFiles;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.harness.ClusterOptions;
import io.faro.testing.load.JobRecord;
import io.faro.testing.scenario.Percentiles;
import io.faro.testing.scenario.Report;
import io.faro.testing.scenario.Scenario;
import io.faro.transport.AdminMethods;
import io.faro.transport.proto.StartUpgradeRequest;
import io.faro.transport.proto.UpgradeState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Tenants and applications that compete for saturated disks. */
@Command(
    name = "noisy-neighbor",
    description = {
      "Times one tenant's small jobs alone, and beside an aggressor that saturates the disks. Then"
          + " two tenants with the weights 3 and 1 both saturate them.",
      "Each variant has a cluster of its own."
    })
public final class NoisyNeighborScenario extends Scenario {
  /** Who saturates the disks. */
  enum Neighbor {
    /** One application of another tenant. */
    ONE,
    /** 200 applications of another tenant. */
    MANY,
    /** One application of the victim's tenant. */
    OWN,
    /** One application of weight 3, and 200 of weight 1. There is no victim. */
    WEIGHTS
  }

  private static final int MANY_APPLICATIONS = 200;
  private static final int MIN_AGGRESSOR_JOBS = 8;
  private static final int HIGH_WEIGHT = 3;

  /** The victim's part of the disks' bandwidth is the inverse of this. */
  private static final int VICTIM_SHARE_DIVISOR = 7;

  /** The bandwidth that sizes the victim's jobs if the disks are not throttled. */
  private static final long UNTHROTTLED_BYTES_PER_SECOND = 50 << 20;

  @Mixin private ClusterOptions clusterOptions = ClusterOptions.ofSmallProfile(4);

  @Option(
      names = "--work",
      split = ",",
      description = "Of the aggressor: ${COMPLETION-CANDIDATES}.")
  private List<Work> works = List.of(Work.values());

  @Option(names = "--neighbors", split = ",", description = "${COMPLETION-CANDIDATES}.")
  private List<Neighbor> neighbors = List.of(Neighbor.values());

  @Option(
      names = "--duration",
      description = "Of each measurement; four times that with two saturating tenants.")
  private Duration duration = Duration.ofSeconds(40);

  @Option(names = "--warm-up", description = "Before each measurement.")
  private Duration warmUp = Duration.ofSeconds(15);

  @Option(names = "--upgrade", description = "Time the victim throughout a rolling restart.")
  private boolean upgrade;

  @Option(names = "--parallel", description = "The number of variants that run at once.")
  private int parallelCount = 3;

  private double maxAddedSeconds = Double.NEGATIVE_INFINITY;
  private double maxWeightError = Double.NEGATIVE_INFINITY;
  private double minThroughputRatio = Double.POSITIVE_INFINITY;

  @Override
  protected void runScenario(Report report) throws Exception {
    if (!clusterOptions.isLocal()) {
      throw newUsageException("each variant starts its own cluster; omit --coordinators");
    }
    if (clusterOptions.hasDirectory() && neighbors.size() * works.size() > 1) {
      throw newUsageException("--dir holds one cluster; select one --neighbors and one --work");
    }
    List<Callable<Consumer<Report>>> variants = new ArrayList<>();
    for (Neighbor neighbor : neighbors) {
      for (Work work : works) {
        String name = (neighbor + "_" + work + "_").toLowerCase(Locale.ROOT);
        variants.add(
            () ->
                neighbor == Neighbor.WEIGHTS
                    ? measureWeights(name, work)
                    : measureVictim(name, neighbor, work));
      }
    }
    ExecutorService executor = Executors.newFixedThreadPool(parallelCount);
    try {
      for (Future<Consumer<Report>> result : executor.invokeAll(variants)) {
        result.get().accept(report);
      }
    } finally {
      executor.shutdownNow();
    }
    if (Double.isFinite(maxAddedSeconds)) {
      report.put("victim_added_p99_s", maxAddedSeconds).expectAtMost(0.2);
    }
    if (neighbors.contains(Neighbor.WEIGHTS)) {
      report.put("weight_error", maxWeightError).expectAtMost(0.1);
      report.put("total_throughput_ratio", minThroughputRatio).expectAtLeast(0.9);
    }
  }

  private Consumer<Report> measureVictim(String name, Neighbor neighbor, Work work)
      throws IOException, InterruptedException {
    try (BenchCluster cluster = clusterOptions.openCluster()) {
      Map<String, String> properties = cluster.createTenant("victim", 1);
      long diskBytesPerSecond = clusterOptions.getDiskBandwidth();
      double victimBytesPerSecond =
          (double) (diskBytesPerSecond > 0 ? diskBytesPerSecond : UNTHROTTLED_BYTES_PER_SECOND)
              * cluster.getServerCount()
              / VICTIM_SHARE_DIVISOR;
      try (VictimLoad victim = new VictimLoad(properties, victimBytesPerSecond, seed);
          SaturatingLoad aggressor =
              new SaturatingLoad(
                  neighbor == Neighbor.OWN ? properties : cluster.createTenant("aggressor", 1),
                  work,
                  neighbor == Neighbor.MANY ? MANY_APPLICATIONS : 1,
                  MIN_AGGRESSOR_JOBS,
                  seed)) {
        victim.storeShuffles(duration.multipliedBy(2).plus(warmUp));
        aggressor.storeShuffles();
        emptyCaches(cluster);
        var first = victim.runJobs(startTimer(warmUp));
        var alone = victim.runJobs(startTimer(duration));
        aggressor.start();
        Thread.sleep(warmUp.toMillis());
        long startNanos = System.nanoTime();
        long startBytes = aggressor.getTransferredBytes();
        long startDiskBytes = sumDiskBytes(cluster);
        var beside = victim.runJobs(upgrade ? startUpgrade(cluster) : startTimer(duration));
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        double aggressorRate = (aggressor.getTransferredBytes() - startBytes) / seconds;
        double diskRate = (sumDiskBytes(cluster) - startDiskBytes) / seconds;
        List<JobRecord> aggressorJobs = aggressor.listJobs();
        String pauseReason = cluster.getAdminClient().getUpgrade().getPauseReason();
        return report -> {
          first.values().forEach(report::addJobs);
          report.addJobs(aggressorJobs);
          report.put(name + "aggressor_mb_per_s", aggressorRate / 1e6);
          if (upgrade) {
            report.put(name + "upgrade_duration_s", seconds);
          } else {
            report.put(name + "disk_mb_per_s", diskRate / 1e6);
          }
          if (!pauseReason.isEmpty()) {
            report.addBrokenPromise("the upgrade paused: " + pauseReason);
          }
          for (VictimLoad.Kind kind : VictimLoad.Kind.values()) {
            reportDelay(
                name + kind.name().toLowerCase(Locale.ROOT),
                alone.getOrDefault(kind, List.of()),
                beside.getOrDefault(kind, List.of()),
                report);
          }
        };
      }
    }
  }

  private void reportDelay(
      String name, List<JobRecord> alone, List<JobRecord> beside, Report report) {
    report.addJobs(alone);
    report.addJobs(beside);
    double aloneSeconds = computeP99(alone);
    double besideSeconds = computeP99(beside);
    report.put(
        name + "_p99_s",
        List.of(Report.roundValue(aloneSeconds), Report.roundValue(besideSeconds)));
    maxAddedSeconds = Math.max(maxAddedSeconds, besideSeconds - aloneSeconds);
  }

  /** The tenant of the higher weight arrives when the other has filled the buffers. */
  private Consumer<Report> measureWeights(String name, Work work)
      throws IOException, InterruptedException {
    try (BenchCluster cluster = clusterOptions.openCluster();
        SaturatingLoad high =
            new SaturatingLoad(
                cluster.createTenant("high", HIGH_WEIGHT), work, 1, MANY_APPLICATIONS, seed);
        SaturatingLoad low =
            new SaturatingLoad(
                cluster.createTenant("low", 1), work, MANY_APPLICATIONS, MANY_APPLICATIONS, seed)) {
      high.storeShuffles();
      low.storeShuffles();
      emptyCaches(cluster);
      low.start();
      Thread.sleep(warmUp.multipliedBy(2).toMillis());
      double aloneRate = measureRates(duration, List.of(low::getTransferredBytes))[0];
      high.start();
      Thread.sleep(warmUp.multipliedBy(4).toMillis());
      // The buffers hold 50 s of writes, so a small change of their level distorts a short time.
      double[] rates =
          measureRates(
              duration.multipliedBy(4),
              List.of(
                  high::getTransferredBytes,
                  low::getTransferredBytes,
                  () -> sumDiskBytes(cluster)));
      List<JobRecord> highJobs = high.listJobs();
      List<JobRecord> lowJobs = low.listJobs();
      return report -> {
        report.addJobs(highJobs);
        report.addJobs(lowJobs);
        report.put(name + "alone_mb_per_s", aloneRate / 1e6);
        report.put(name + "high_mb_per_s", rates[0] / 1e6);
        report.put(name + "low_mb_per_s", rates[1] / 1e6);
        report.put(name + "disk_mb_per_s", rates[2] / 1e6);
        maxWeightError = Math.max(maxWeightError, Math.abs(rates[0] / rates[1] / HIGH_WEIGHT - 1));
        minThroughputRatio = Math.min(minThroughputRatio, (rates[0] + rates[1]) / aloneRate);
      };
    }
  }

  /** Returns the increase per second of each counter. */
  private double[] measureRates(Duration time, List<LongSupplier> counters)
      throws InterruptedException {
    long[] startValues = counters.stream().mapToLong(LongSupplier::getAsLong).toArray();
    long startNanos = System.nanoTime();
    Thread.sleep(time.toMillis());
    double[] rates = new double[startValues.length];
    for (int index = 0; index < rates.length; index++) {
      rates[index] =
          (counters.get(index).getAsLong() - startValues[index])
              * 1e9
              / (double) (System.nanoTime() - startNanos);
    }
    return rates;
  }

  /** Restarts the servers without their buffers, so that all shuffles are only on disk. */
  private static void emptyCaches(BenchCluster cluster) throws IOException, InterruptedException {
    List<LocalNode> servers = cluster.getLocalCluster().getServers();
    List<BufferFiles> bufferFiles = new ArrayList<>();
    for (LocalNode server : servers) {
      bufferFiles.add(BufferFiles.of(server));
      server.hold();
    }
    cluster.terminateServers(servers);
    for (BufferFiles files : bufferFiles) {
      files.delete();
    }
    servers.forEach(LocalNode::release);
    cluster.getLocalCluster().awaitServing();
  }

  private static long sumDiskBytes(BenchCluster cluster) {
    return cluster.getServerLoads().stream()
        .mapToLong(load -> load.getFlushedBytes() + load.getDiskReadBytes())
        .sum();
  }

  /** Starts a rolling restart, one server at a time. The result is true once it has ended. */
  private static BooleanSupplier startUpgrade(BenchCluster cluster) {
    cluster.callAdmin(
        AdminMethods.START_UPGRADE,
        StartUpgradeRequest.newBuilder()
            .setRequestId(UUID.randomUUID().toString())
            .setWaveSize(1)
            .build());
    return () ->
        cluster.getAdminClient().getUpgrade().getState() != UpgradeState.UPGRADE_STATE_RUNNING;
  }

  private static BooleanSupplier startTimer(Duration timeout) {
    long endNanos = System.nanoTime() + timeout.toNanos();
    return () -> System.nanoTime() - endNanos >= 0;
  }

  private static double computeP99(Collection<JobRecord> jobs) {
    return new Percentiles(jobs.stream().mapToDouble(JobRecord::seconds)).getPercentile(99);
  }
}
