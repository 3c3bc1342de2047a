package io.faro.testing.bench;

import io.faro.core.Hashing;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.harness.FleetSampler;
import io.faro.testing.harness.Polling;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.load.JobRecord;
import io.faro.testing.load.JobSpec;
import io.faro.testing.load.ShuffleJob;
import io.faro.transport.Methods;
import io.faro.transport.proto.ServerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.ToDoubleFunction;

/** Brings each server's buffer to a given dirty fraction, with jobs that are read later. */
final class BufferFiller {
  /** One job adds this share of a buffer to each of two servers. */
  private static final double JOB_FRACTION = 0.02;

  private static final int JOB_PARTITION_COUNT = 8;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private record Deficit(ServerStatus server, double fraction) {}

  private final BenchCluster cluster;
  private final FaroEngine engine;
  private final long seed;
  private final List<ShuffleJob> jobs = new ArrayList<>();

  /** {@code engine} must have replicated durability. */
  BufferFiller(BenchCluster cluster, FaroEngine engine, long seed) {
    this.cluster = cluster;
    this.engine = engine;
    this.seed = seed;
  }

  /** Writes until each server is within 4% of a buffer of its {@code targetFraction}. */
  void fillBuffers(ToDoubleFunction<ServerStatus> targetFraction)
      throws InterruptedException, TimeoutException {
    List<ServerStatus> servers = cluster.getStatus().getServersList();
    Polling.waitUntil("full buffers", TIMEOUT, () -> !writeRound(servers, targetFraction));
  }

  /** Reads and checks everything that it wrote. */
  List<JobRecord> readJobs() {
    List<CompletableFuture<JobRecord>> reads = jobs.stream().map(ShuffleJob::measureRead).toList();
    return reads.stream().map(CompletableFuture::join).toList();
  }

  /** Writes one job to each pair of servers that are below their target. False if none is. */
  private boolean writeRound(
      List<ServerStatus> servers, ToDoubleFunction<ServerStatus> targetFraction) {
    List<Deficit> deficits = new ArrayList<>();
    for (ServerStatus server : servers) {
      double dirtyFraction =
          FleetSampler.computeDirtyFraction(cluster.callServer(server, Methods.GET_LOAD));
      deficits.add(new Deficit(server, targetFraction.applyAsDouble(server) - dirtyFraction));
    }
    deficits.sort(Comparator.comparingDouble(Deficit::fraction).reversed());
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    while (deficits.size() >= 2 && deficits.get(0).fraction() > 2 * JOB_FRACTION) {
      ServerStatus first = deficits.remove(0).server();
      deficits.stream()
          .filter(deficit -> deficit.server().getDomain() != first.getDomain())
          .findFirst()
          .ifPresent(
              second -> {
                deficits.remove(second);
                writes.add(writeJob(first, second.server()));
              });
    }
    writes.forEach(CompletableFuture::join);
    return !writes.isEmpty();
  }

  private CompletableFuture<Void> writeJob(ServerStatus first, ServerStatus second) {
    long byteCount = (long) (JOB_FRACTION * first.getLoad().getBufferCapacityBytes());
    JobSpec spec =
        JobSpec.ofUniform(
            Hashing.combine(~seed, jobs.size()), 4, JOB_PARTITION_COUNT, byteCount, 1);
    ShuffleJob job =
        engine.registerPinnedJob(spec, List.of(List.of(first.getServerId(), second.getServerId())));
    jobs.add(job);
    return job.writeMaps();
  }
}
