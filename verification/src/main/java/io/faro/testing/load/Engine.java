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

  /** As {@link #runJob}, but the shuffle may stay stored until {@link #deleteRetainedShuffles}. */
  default CompletableFuture<JobOutcome> runRetainedJob(JobSpec job) {
    return runJob(job);
  }

  /** Starts the deletion of what {@link #runRetainedJob} kept. */
  default void deleteRetainedShuffles() {}

  /** Returns the CPU time that the engine's processes have used. */
  Duration getCpuTime();

  @Override
  void close();
}
