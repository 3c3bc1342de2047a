package io.faro.testing.bench;

import io.faro.core.Hashing;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.harness.FleetSampler;
import io.faro.testing.harness.Parallel;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.load.JobRecord;
import io.faro.testing.load.JobSpec;
import io.faro.testing.load.ShuffleJob;
import io.faro.transport.Methods;
import io.faro.transport.proto.ServerStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;

/** Brings each server's buffer to a given dirty fraction, with jobs that are read later. */
final class BufferFiller {
  /** The highest target. Above 90%, it needs an engine with many applications. */
  static final double MAX_DIRTY_FRACTION = 0.97;

  /** A flush frees 1/16 of a buffer at once, so no server stays closer to its target. */
  private static final double MAX_DEFICIT = 0.07;

  private static final double MAX_MEAN_DEFICIT = 0.03;
  private static final double MIN_JOB_FRACTION = 0.005;

  /** A larger job would make its group hot, and move to other servers. */
  private static final double MAX_JOB_FRACTION = 0.06;

  /** Beyond this, a server admits only applications with little dirty data, so jobs are minimal. */
  private static final double RESERVE_DIRTY_FRACTION = 0.9;

  private static final int JOB_PARTITION_COUNT = 8;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** Lets the last round finish while the servers still take pushes. */
  private static final Duration LAST_ROUND_TIME = Duration.ofSeconds(2);

  private record Buffer(ServerStatus server, double dirtyFraction, double deficit) {}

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

  /**
   * Writes until the servers are at their {@code targetFraction}, or for a minute if the machine
   * cannot write fast enough. The caller reports what was reached.
   */
  void fillBuffers(ToDoubleFunction<ServerStatus> targetFraction) {
    fillUntil(targetFraction, Instant.now().plus(TIMEOUT));
  }

  /** Replaces what the servers flush, and returns at {@code endTime}. */
  void keepBuffersFilled(ToDoubleFunction<ServerStatus> targetFraction, Instant endTime)
      throws InterruptedException {
    while (Instant.now().isBefore(endTime)) {
      fillUntil(targetFraction, endTime.minus(LAST_ROUND_TIME));
      Thread.sleep(100);
    }
  }

  private void fillUntil(ToDoubleFunction<ServerStatus> targetFraction, Instant deadline) {
    List<ServerStatus> servers = cluster.getStatus().getServersList();
    while (Instant.now().isBefore(deadline)) {
      List<Buffer> buffers =
          Parallel.mapAll(servers, server -> measureBuffer(server, targetFraction));
      DoubleSummaryStatistics deficits =
          buffers.stream().mapToDouble(buffer -> Math.max(0, buffer.deficit())).summaryStatistics();
      if (deficits.getMax() <= MAX_DEFICIT && deficits.getAverage() <= MAX_MEAN_DEFICIT) {
        return;
      }
      writeRound(new ArrayList<>(buffers));
    }
  }

  /** Reads and checks everything that it wrote. */
  List<JobRecord> readJobs() {
    List<CompletableFuture<JobRecord>> reads = jobs.stream().map(ShuffleJob::measureRead).toList();
    return reads.stream().map(CompletableFuture::join).toList();
  }

  private Buffer measureBuffer(ServerStatus server, ToDoubleFunction<ServerStatus> targetFraction) {
    double dirtyFraction =
        FleetSampler.computeDirtyFraction(cluster.callServer(server, Methods.GET_LOAD));
    return new Buffer(server, dirtyFraction, targetFraction.applyAsDouble(server) - dirtyFraction);
  }

  /** Pairs servers with similar deficits, and writes one job to each pair. */
  private void writeRound(List<Buffer> buffers) {
    buffers.sort(Comparator.comparingDouble(Buffer::deficit).reversed());
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    while (!buffers.isEmpty()) {
      Buffer first = buffers.remove(0);
      buffers.stream()
          .filter(buffer -> buffer.server().getDomain() != first.server().getDomain())
          .findFirst()
          .ifPresent(
              second -> {
                buffers.remove(second);
                double fraction =
                    Math.min(
                        Math.min(MAX_JOB_FRACTION, first.deficit()),
                        MAX_DIRTY_FRACTION - second.dirtyFraction());
                boolean usesReserve =
                    Math.max(first.dirtyFraction(), second.dirtyFraction()) + fraction
                        > RESERVE_DIRTY_FRACTION;
                double jobFraction =
                    usesReserve ? MIN_JOB_FRACTION : Math.max(MIN_JOB_FRACTION, fraction);
                for (int index = 0; index < (int) (fraction / jobFraction); index++) {
                  writes.add(writeJob(first.server(), second.server(), jobFraction));
                }
              });
    }
    writes.forEach(CompletableFuture::join);
  }

  private CompletableFuture<Void> writeJob(
      ServerStatus first, ServerStatus second, double fraction) {
    long byteCount = (long) (fraction * first.getLoad().getBufferCapacityBytes());
    JobSpec spec =
        JobSpec.ofUniform(
            Hashing.combine(~seed, jobs.size()), 4, JOB_PARTITION_COUNT, byteCount, 1);
    ShuffleJob job =
        engine.registerPinnedJob(spec, List.of(List.of(first.getServerId(), second.getServerId())));
    jobs.add(job);
    return job.writeMaps();
  }
}
