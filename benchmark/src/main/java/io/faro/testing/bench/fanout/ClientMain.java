package io.faro.testing.bench.fanout;

import io.faro.testing.load.Engine;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.load.JobMix;
import io.faro.testing.load.JobOutcome;
import io.faro.testing.load.JobRecord;
import io.faro.testing.load.JobSpec;
import io.faro.testing.load.OpenLoopLoad;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A {@link ChildJvm} with one client, whose applications run the job mix. */
public final class ClientMain {
  /** A stall of 60 s, the promised read delay of 120 s, and a job's compute time. */
  private static final long JOB_TIMEOUT_SECONDS = 210;

  /** The applications and their job mix. The first request registers them. */
  record Workload(
      Map<String, String> clientProperties,
      int applicationCount,
      long seed,
      long periodMillis,
      double bytesPerSecond,
      double jobsPerSecond) {}

  /**
   * Jobs arrive for {@code durationMillis}. The response has their records, after the last ends.
   *
   * @param retained the shuffles stay stored
   */
  record Request(Workload workload, long durationMillis, boolean retained) {}

  private @Nullable FaroEngine engine;

  private ClientMain() {}

  public static void main(String[] arguments) {
    ChildJvm.serveRequests(Request.class, new ClientMain()::runJobs);
  }

  private List<JobRecord> runJobs(Request request) throws InterruptedException {
    Workload workload = request.workload();
    if (engine == null) {
      engine =
          FaroEngine.open(
              workload.clientProperties(),
              new FaroEngine.Topology(workload.applicationCount(), 1, 1));
    }
    JobMix mix =
        new JobMix(
            workload.seed(),
            Duration.ofMillis(workload.periodMillis()),
            workload.bytesPerSecond(),
            workload.jobsPerSecond());
    long startMillis = System.currentTimeMillis();
    return OpenLoopLoad.runMix(
        new BoundedEngine(engine, request.retained()),
        mix,
        startMillis,
        () -> System.currentTimeMillis() >= startMillis + request.durationMillis());
  }

  /** Fails the jobs of a client that has collapsed, so that the scenario ends. */
  private record BoundedEngine(FaroEngine delegate, boolean retained) implements Engine {
    @Override
    public CompletableFuture<JobOutcome> runJob(JobSpec job) {
      return (retained ? delegate.runRetainedJob(job) : delegate.runJob(job))
          .orTimeout(JOB_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public Duration getCpuTime() {
      return delegate.getCpuTime();
    }

    @Override
    public void close() {
      delegate.close();
    }
  }
}
