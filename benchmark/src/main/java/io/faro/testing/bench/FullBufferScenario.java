package io.faro.testing.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.faro.core.Address;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.harness.BlockInspector;
import io.faro.testing.harness.ClusterOptions;
import io.faro.testing.harness.FleetSampler;
import io.faro.testing.harness.Parallel;
import io.faro.testing.harness.Wave;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.load.JobMix;
import io.faro.testing.load.JobRecord;
import io.faro.testing.load.JobSpec;
import io.faro.testing.load.OpenLoopLoad;
import io.faro.testing.load.ShuffleJob;
import io.faro.testing.scenario.Report;
import io.faro.testing.scenario.Scenario;
import io.faro.transport.Methods;
import io.faro.transport.proto.ServerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** A wave whose flush takes as long as it can, while its neighbours have little free buffer. */
@Command(
    name = "full-buffer",
    description = {
      "Drains a wave whose buffers are all dirty, at peak load, while the others are 70%% dirty.",
      "The job mix's write throughput during the wave is compared with that of the same jobs in an"
          + " earlier, undisturbed period."
    })
public final class FullBufferScenario extends Scenario {
  private static final Duration PERIOD = Duration.ofSeconds(60);

  /** After it, the longest jobs overlap as in every later period. */
  private static final Duration WARM_UP = Duration.ofSeconds(35);

  private static final double OTHER_DIRTY_FRACTION = 0.74;
  private static final int FILL_APPLICATION_COUNT = 300;

  @Mixin private ClusterOptions clusterOptions = ClusterOptions.ofSmallProfile(20);

  private final NavigableMap<Long, Long> savedBytesByEpochMillis = new ConcurrentSkipListMap<>();

  @Override
  protected void runScenario(Report report) throws Exception {
    ScheduledExecutorService scheduler = Executors.newScheduledThreadPool(2);
    try (BenchCluster cluster = clusterOptions.openCluster();
        FaroEngine engine =
            FaroEngine.open(cluster.getClientProperties(), new FaroEngine.Topology(150, 8, 2));
        FaroEngine fillEngine =
            FaroEngine.open(
                cluster.getClientProperties(),
                new FaroEngine.Topology(FILL_APPLICATION_COUNT, 4, 4))) {
      int serverCount = cluster.getStatus().getServersCount();
      report.put("servers", serverCount);
      JobMix mix =
          new JobMix(
              seed, PERIOD, ClusterOptions.PEAK_BYTES_PER_SECOND * serverCount, serverCount / 2.0);
      scheduler.scheduleAtFixedRate(() -> recordSavedBytes(engine), 0, 100, MILLISECONDS);
      long startMillis = System.currentTimeMillis();
      AtomicBoolean stopped = new AtomicBoolean();
      Future<List<JobRecord>> load =
          scheduler.submit(() -> OpenLoopLoad.runMix(engine, mix, startMillis, stopped::get));
      Thread.sleep(WARM_UP.plus(PERIOD).plusSeconds(1).toMillis());

      BufferFiller filler = new BufferFiller(cluster, fillEngine, seed);
      Wave wave = new Wave(cluster);
      ServerStatus drainingServer = wave.getServers().get(0);
      ShuffleJob probedJob =
          fillEngine.registerPinnedJob(
              JobSpec.ofUniform(seed, 1, 1, 10_000, 1),
              List.of(List.of(drainingServer.getServerId())));
      probedJob.writeMaps().join();
      filler.fillBuffers(
          server -> wave.contains(server) ? BufferFiller.MAX_DIRTY_FRACTION : OTHER_DIRTY_FRACTION);
      wave.startDrain();
      long waveStartMillis = System.currentTimeMillis();
      reportDirtyFractions(cluster, wave, report);
      probeReadsDuringFlush(cluster, wave, probedJob, report);
      report.put("flush_s", (System.currentTimeMillis() - waveStartMillis) / 1000.0);
      wave.finishRestart();
      long waveEndMillis = System.currentTimeMillis();
      stopped.set(true);

      List<JobRecord> mixJobs = load.get();
      report.addJobs(Stream.concat(mixJobs.stream(), filler.readJobs().stream()).toList());
      long referenceMillis = startMillis + WARM_UP.toMillis();
      double expectedBytes =
          extrapolateSavedBytes(referenceMillis, waveEndMillis)
              - extrapolateSavedBytes(referenceMillis, waveStartMillis);
      double savedBytes = getSavedBytes(waveEndMillis) - getSavedBytes(waveStartMillis);
      report.put("throughput_ratio", savedBytes / expectedBytes).expectAtLeast(0.9);
      report.addTransferStatistics(mixJobs, Report.PROMISED_REDIRECT_SECONDS, 1);
    } finally {
      scheduler.shutdownNow();
    }
  }

  private static void reportDirtyFractions(BenchCluster cluster, Wave wave, Report report) {
    List<ServerStatus> others =
        cluster.getStatus().getServersList().stream()
            .filter(server -> !wave.contains(server))
            .toList();
    report
        .put("wave_dirty_fraction", measureDirtyFraction(cluster, wave.getServers()))
        .expectAtLeast(0.9);
    report.put("other_dirty_fraction", measureDirtyFraction(cluster, others)).expectAtLeast(0.7);
  }

  private static double measureDirtyFraction(BenchCluster cluster, List<ServerStatus> servers) {
    return Parallel.mapAll(servers, server -> cluster.callServer(server, Methods.GET_LOAD)).stream()
        .mapToDouble(FleetSampler::computeDirtyFraction)
        .average()
        .orElseThrow();
  }

  private static void probeReadsDuringFlush(
      BenchCluster cluster, Wave wave, ShuffleJob job, Report report)
      throws InterruptedException, TimeoutException {
    Address address = Address.parse(wave.getServers().get(0).getAddress());
    List<Boolean> results = new ArrayList<>();
    try (BlockInspector inspector = cluster.openBlockInspector()) {
      wave.awaitFlush(() -> results.add(inspector.probeRead(address, job.getHandle(), 0)));
    }
    long servedCount = results.stream().filter(served -> served).count();
    report.put("reads_served_during_flush", servedCount).requireAtLeast(1);
    report.put("reads_refused_during_flush", results.size() - servedCount).requireAtMost(0);
  }

  private void recordSavedBytes(FaroEngine engine) {
    savedBytesByEpochMillis.put(
        System.currentTimeMillis(), engine.getRecorder().getAcknowledgedByteCount());
  }

  private double getSavedBytes(long epochMillis) {
    return Objects.requireNonNull(savedBytesByEpochMillis.floorEntry(epochMillis)).getValue();
  }

  /** Returns the bytes saved by a time, had the period from {@code referenceMillis} repeated. */
  private double extrapolateSavedBytes(long referenceMillis, long epochMillis) {
    long periodMillis = PERIOD.toMillis();
    double periodBytes =
        getSavedBytes(referenceMillis + periodMillis) - getSavedBytes(referenceMillis);
    long periodCount = (epochMillis - referenceMillis) / periodMillis;
    return periodCount * periodBytes + getSavedBytes(epochMillis - periodCount * periodMillis);
  }
}
