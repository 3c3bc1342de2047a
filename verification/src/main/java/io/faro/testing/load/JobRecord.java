package io.faro.testing.load;

import io.faro.core.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One timed run of a job. Exactly one of {@code outcome} and {@code failure} is present.
 *
 * @param arrivalEpochMillis the scheduled arrival, from which {@code seconds} counts
 */
public record JobRecord(
    long seed,
    long plannedByteCount,
    long arrivalEpochMillis,
    double seconds,
    @Nullable JobOutcome outcome,
    @Nullable String failure) {
  private static final long JOB_TIMEOUT_MILLIS = TimeUnit.MINUTES.toMillis(10);

  /** Runs {@code job}, which arrives now. The future never fails. */
  public static CompletableFuture<JobRecord> measureJob(Engine engine, JobSpec job) {
    return measureJob(job, System.nanoTime(), engine.runJob(job));
  }

  /**
   * Times the {@code run} of a job that was due at {@code arrivalNanos}. The future never fails.
   */
  public static CompletableFuture<JobRecord> measureJob(
      JobSpec job, long arrivalNanos, CompletableFuture<JobOutcome> run) {
    long arrivalEpochMillis =
        System.currentTimeMillis() - (System.nanoTime() - arrivalNanos) / 1_000_000;
    return run.orTimeout(JOB_TIMEOUT_MILLIS + job.pacing().readDelayMillis(), TimeUnit.MILLISECONDS)
        .handle(
            (outcome, failure) ->
                new JobRecord(
                    job.seed(),
                    job.byteCount(),
                    arrivalEpochMillis,
                    (System.nanoTime() - arrivalNanos) / 1e9,
                    outcome,
                    failure == null ? null : Futures.unwrapFailure(failure).toString()));
  }

  public long computeEndEpochMillis() {
    return arrivalEpochMillis + Math.round(seconds * 1000);
  }
}
