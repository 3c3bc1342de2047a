package io.faro.testing.load;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Runs jobs and checks their answers. Thread-safe; any number of jobs may run at once. */
public interface Engine extends AutoCloseable {
  /**
   * Starts {@code job} without blocking. The future completes when the last byte has been read and
   * checked. It fails if the job fails.
   */
  CompletableFuture<JobOutcome> runJob(JobSpec job);

  /** Returns the CPU time that the engine's processes have used. */
  Duration getCpuTime();

  @Override
  void close();
}
