package io.faro.testing.bench.upgrade;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.faro.core.Hashing;
import io.faro.testing.bench.EngineOptions;
import io.faro.testing.bench.FaroBench;
import io.faro.testing.bench.upgrade.UpgradeRecording.Fleet;
import io.faro.testing.bench.upgrade.UpgradeRecording.Interval;
import io.faro.testing.bench.upgrade.UpgradeRecording.Workload;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.harness.ClusterOptions;
import io.faro.testing.harness.Polling;
import io.faro.testing.harness.ServiceOptions;
import io.faro.testing.harness.ShuffleService;
import io.faro.testing.load.Engine;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.load.JobMix;
import io.faro.testing.load.JobRecord;
import io.faro.testing.load.JobSpec;
import io.faro.testing.load.OpenLoopLoad;
import io.faro.testing.scenario.Json;
import io.faro.testing.scenario.Report;
import io.faro.testing.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The main benchmark: the job mix at peak load, without and with a whole-fleet upgrade. */
@Command(
    name = "upgrade",
    description = {
      "Measures the delay that a whole-fleet upgrade adds to jobs at peak load.",
      "One period of jobs repeats without a pause: a warm-up, two undisturbed periods, then the"
          + " upgrade. Each job is compared with its own last undisturbed run.",
      "With --read-delay, the warm-up and the undisturbed time are each longer by that delay.",
      "For load from several machines, give each the same options, --start-time and its own"
          + " --shard-index and --output, then run upgrade-merge. Shard 0 starts the upgrade."
    })
public final class UpgradeScenario extends Scenario {
  private static final Logger LOG = LoggerFactory.getLogger(UpgradeScenario.class);

  /** Tasks spend their compute time asleep, and must not queue behind each other. */
  private static final int SPARK_SLOT_COUNT = 1024;

  private static final int MAX_CLIENT_COUNT = 8;
  private static final int BURST_JOB_COUNT = 8;
  private static final int BURST_TASK_COUNT = 32;
  private static final double FULL_DIRTY_FRACTION = 0.8;
  private static final double OVERLOAD_DIRTY_FRACTION = 0.65;
  private static final Duration MAX_FILL_TIME = Duration.ofSeconds(12);
  private static final Duration LAST_HEARTBEAT_WAIT = Duration.ofSeconds(3);

  @Mixin private ClusterOptions clusterOptions = ClusterOptions.ofSmallProfile(20);
  @Mixin private ServiceOptions serviceOptions = new ServiceOptions();
  @Mixin private EngineOptions engineOptions = new EngineOptions();
  @Mixin private UpgradeTrigger trigger = new UpgradeTrigger();

  @Option(names = "--mb-per-s-per-server", description = "The load before replication.")
  private double megabytesPerSecondPerServer = ClusterOptions.PEAK_BYTES_PER_SECOND / 1e6;

  @Option(names = "--jobs-per-s-per-server", description = "Each job has about 55 map-seconds.")
  private double jobsPerSecondPerServer = 0.5;

  @Option(names = "--applications-per-server", description = "They share the jobs.")
  private double applicationsPerServer = 7.5;

  @Option(
      names = "--read-delay",
      description = "More time between each job's last commit and its first read, such as 120s.")
  private Duration readDelay = Duration.ZERO;

  @Option(
      names = "--fault",
      converter = UpgradeFault.Converter.class,
      description =
          "A fault during a wave: ${COMPLETION-CANDIDATES}. leader starts at least 3 coordinators.")
  private @Nullable UpgradeFault fault;

  @Option(names = "--warm-up", description = "The load before the first measured period.")
  private Duration warmUp = Duration.ofSeconds(20);

  @Option(names = "--period", description = "The time after which the jobs repeat.")
  private Duration period = Duration.ofSeconds(60);

  @Option(
      names = "--duration",
      description =
          "The time after the start at which jobs stop arriving. Default: with the upgrade.")
  private @Nullable Duration duration;

  @Option(
      names = "--burst-size",
      converter = FaroBench.SizeConverter.class,
      description =
          "Bytes per server, before replication, that extra jobs write at full speed after the"
              + " undisturbed periods. The upgrade starts when buffers are 80%% dirty, 12 s after they"
              + " were 65%% dirty, or when the burst has been read.")
  private long burstBytesPerServer;

  @Option(
      names = "--wide-job-size",
      converter = FaroBench.SizeConverter.class,
      description =
          "In each period, this process also runs a job of this size, with one map and 10"
              + " partitions for each server.")
  private long wideJobBytes;

  @Option(names = "--shard-count", description = "The number of processes that share the load.")
  private int shardCount = 1;

  @Option(names = "--shard-index", description = "From 0.")
  private int shardIndex;

  @Option(names = "--start-time", description = "In seconds since the epoch. Default: now.")
  private @Nullable Long startEpochSecond;

  @Option(names = "--output", description = "A file for the recording, for upgrade-merge.")
  private @Nullable Path outputFile;

  @Option(names = "--plot", description = "A file for the timeline, in SVG.")
  private Path plotFile = Path.of("upgrade-timeline.svg");

  @Override
  protected void runScenario(Report report) throws Exception {
    if (shardIndex < 0 || shardIndex >= shardCount) {
      throw newUsageException("--shard-index " + shardIndex + " is not below --shard-count");
    }
    if (shardCount > 1 && (startEpochSecond == null || clusterOptions.isLocal())) {
      throw newUsageException("--shard-count needs --start-time and --coordinators");
    }
    if (fault == UpgradeFault.LEADER) {
      clusterOptions.raiseCoordinatorCount(3);
    }
    UpgradeRecording recording;
    try (ShuffleService service = serviceOptions.openService(clusterOptions)) {
      if (fault != null && !(service instanceof BenchCluster cluster && cluster.isLocal())) {
        throw newUsageException(
            "--fault controls processes; omit --coordinators and --other-service");
      }
      if (!(service instanceof BenchCluster) && !trigger.hasCommand()) {
        throw newUsageException("--other-service needs --upgrade-command");
      }
      int serverCount = service.getServerCount();
      int applicationCount = (int) Math.ceil(applicationsPerServer * serverCount / shardCount);
      try (Engine engine =
          engineOptions.openEngine(service, createTopology(applicationCount), SPARK_SLOT_COUNT)) {
        recording = recordRun(service, engine, serverCount);
      }
    }
    if (outputFile != null) {
      Json.MAPPER.writeValue(outputFile.toFile(), recording);
    }
    engineOptions.describeEngine(report);
    MergeCommand.reportRecording(recording, List.of(), report, plotFile);
  }

  private static FaroEngine.Topology createTopology(int applicationCount) {
    int clientCount = Math.min(MAX_CLIENT_COUNT, Runtime.getRuntime().availableProcessors());
    return new FaroEngine.Topology(applicationCount, clientCount, Math.min(2, clientCount));
  }

  private UpgradeRecording recordRun(ShuffleService service, Engine engine, int serverCount)
      throws Exception {
    JobMix mix =
        new JobMix(
                seed,
                period,
                megabytesPerSecondPerServer * 1e6 * serverCount,
                jobsPerSecondPerServer * serverCount)
            .getShard(shardIndex, shardCount);
    if (wideJobBytes > 0) {
      mix = mix.withWideJob(serverCount, wideJobBytes);
    }
    UpgradeObserver observer = new UpgradeObserver(service, shardIndex == 0);
    long startMillis =
        startEpochSecond == null ? System.currentTimeMillis() : startEpochSecond * 1000;
    if (System.currentTimeMillis() > startMillis + warmUp.toMillis() + 1000) {
      throw new IOException("the warm-up after --start-time " + startEpochSecond + " is over");
    }
    // Reads and deletions begin after readDelay, and the load is steady only from then on.
    long measuredMillis = startMillis + readDelay.toMillis() + warmUp.toMillis();
    Interval undisturbed =
        new Interval(measuredMillis, measuredMillis + 2 * period.toMillis() + readDelay.toMillis());
    SortedMap<Long, Integer> openMapAttempts = new ConcurrentSkipListMap<>();
    ScheduledExecutorService scheduler = Executors.newScheduledThreadPool(5);
    try {
      long startDelayMillis = startMillis - System.currentTimeMillis();
      scheduler.scheduleWithFixedDelay(observer::pollCluster, startDelayMillis, 1000, MILLISECONDS);
      if (engine instanceof FaroEngine faroEngine) {
        // Early, so that no job that ends after the warm-up reports a wait of cold processes.
        long resetDelayMillis =
            startDelayMillis + readDelay.toMillis() + warmUp.toMillis() * 9 / 10;
        scheduler.schedule(
            faroEngine.getRecorder()::resetLongestWaits, resetDelayMillis, MILLISECONDS);
        scheduler.scheduleAtFixedRate(
            () ->
                openMapAttempts.put(
                    System.currentTimeMillis() / 1000,
                    faroEngine.getRecorder().getOpenAttemptCount()),
            1500 - System.currentTimeMillis() % 1000,
            1000,
            MILLISECONDS);
      }
      long upgradeDelayMillis = undisturbed.endEpochMillis() - System.currentTimeMillis();
      Future<List<JobRecord>> burst =
          scheduler.schedule(() -> runBurst(engine, serverCount), upgradeDelayMillis, MILLISECONDS);
      Future<UpgradeTrigger.Result> upgrade =
          scheduler.schedule(
              () -> {
                awaitFullBuffers(observer, burst);
                return trigger.runUpgrade(service, observer, serverCount, shardIndex == 0);
              },
              upgradeDelayMillis,
              MILLISECONDS);
      Future<@Nullable Interval> faultInterval =
          scheduler.schedule(
              () ->
                  fault == null
                      ? null
                      : fault.injectDuringWave(
                          (BenchCluster) service, seed, trigger.getMaxWaveCount(), upgrade::isDone),
              upgradeDelayMillis,
              MILLISECONDS);
      LOG.info(
          "The load starts in {} s, the upgrade in {} s",
          startDelayMillis / 1000,
          upgradeDelayMillis / 1000);
      long endMillis = duration == null ? 0 : startMillis + duration.toMillis();
      List<JobRecord> jobs =
          OpenLoopLoad.runMix(
              engine,
              mix,
              readDelay,
              startMillis,
              () ->
                  duration == null
                      ? upgrade.isDone() && faultInterval.isDone()
                      : System.currentTimeMillis() >= endMillis);
      long loadEndMillis = jobs.get(jobs.size() - 1).arrivalEpochMillis();
      Fleet fleet = null;
      if (shardIndex == 0) {
        UpgradeTrigger.Result result = upgrade.get();
        if (duration != null && loadEndMillis + 1000 < result.interval().endEpochMillis()) {
          LOG.warn("The load ended before the upgrade; raise --duration");
        }
        // The last reads of the other shards end within a period, and heartbeats report them.
        long sampleEndMillis =
            Math.max(
                System.currentTimeMillis() + LAST_HEARTBEAT_WAIT.toMillis(),
                shardCount > 1 ? loadEndMillis + readDelay.plus(period).toMillis() : 0);
        MILLISECONDS.sleep(sampleEndMillis - System.currentTimeMillis());
        fleet =
            observer.toFleet(
                result.interval(),
                result.failure(),
                clusterOptions.getRestartDelay(),
                faultInterval.get());
      }
      return new UpgradeRecording(
          shardCount,
          List.of(shardIndex),
          new Workload(
              readDelay.toMillis() / 1000.0,
              megabytesPerSecondPerServer,
              engineOptions.getCopyCount(),
              fault),
          undisturbed,
          fleet,
          jobs,
          burst.get(),
          openMapAttempts);
    } finally {
      scheduler.shutdownNow();
      scheduler.awaitTermination(10, SECONDS);
    }
  }

  /** Full servers block writers before the others fill, so the mean may stop short of 80%. */
  private static void awaitFullBuffers(UpgradeObserver observer, Future<?> burst)
      throws InterruptedException, TimeoutException {
    Polling.waitUntil(
        "flow control or the end of the burst",
        Duration.ofHours(1),
        () -> burst.isDone() || observer.getMeanDirtyFraction() >= OVERLOAD_DIRTY_FRACTION);
    Instant deadline = Instant.now().plus(MAX_FILL_TIME);
    Polling.waitUntil(
        "full buffers",
        Duration.ofHours(1),
        () ->
            burst.isDone()
                || observer.getMeanDirtyFraction() >= FULL_DIRTY_FRACTION
                || Instant.now().isAfter(deadline));
  }

  /** Runs jobs without compute time, whose data stays unread for half a period. */
  private List<JobRecord> runBurst(Engine engine, int serverCount) {
    long jobBytes = burstBytesPerServer * serverCount / shardCount / BURST_JOB_COUNT;
    List<CompletableFuture<JobRecord>> jobs =
        IntStream.range(0, jobBytes > 0 ? BURST_JOB_COUNT : 0)
            .mapToObj(
                index ->
                    JobSpec.ofUniform(
                            Hashing.combine(~seed, (long) shardIndex * BURST_JOB_COUNT + index),
                            BURST_TASK_COUNT,
                            8 * BURST_TASK_COUNT,
                            jobBytes,
                            4)
                        .withPacing(new JobSpec.Pacing(0, period.toMillis() / 2, 0)))
            .map(job -> JobRecord.measureJob(engine, job))
            .toList();
    return jobs.stream().map(CompletableFuture::join).toList();
  }
}
