package io.faro.testing.load;

import io.faro.core.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Submits the jobs of a mix at their arrival times, however many earlier jobs are unfinished. */
public final class OpenLoopLoad {
  /** Longer than any run, so that a job with this read delay is never read. */
  private static final Duration UNREACHED_READ_DELAY = Duration.ofDays(1);

  private final Engine engine;
  private final JobMix mix;
  private final List<JobMix.Arrival> arrivals;
  private final long startNanos;
  private int submittedCount;

  private OpenLoopLoad(Engine engine, JobMix mix, long startEpochMillis) {
    this.engine = engine;
    this.mix = mix;
    this.arrivals = mix.generateArrivals();
    this.startNanos =
        System.nanoTime() + (startEpochMillis - System.currentTimeMillis()) * 1_000_000;
  }

  /**
   * Repeats the period of {@code mix} from {@code startEpochMillis} until {@code stopCondition}
   * holds at an arrival, and waits for the jobs that have started.
   *
   * @return one record per job, in order of arrival
   */
  public static List<JobRecord> runMix(
      Engine engine, JobMix mix, long startEpochMillis, BooleanSupplier stopCondition)
      throws InterruptedException {
    return runMix(engine, mix, Duration.ZERO, startEpochMillis, stopCondition);
  }

  /**
   * As {@link #runMix(Engine, JobMix, long, BooleanSupplier)}, with {@code readDelay} added to each
   * job. If that is positive, further jobs arrive until the others have ended, so that the last
   * reads compete with writes too. These are never read, and have a record only if they fail.
   */
  public static List<JobRecord> runMix(
      Engine engine,
      JobMix mix,
      Duration readDelay,
      long startEpochMillis,
      BooleanSupplier stopCondition)
      throws InterruptedException {
    OpenLoopLoad load = new OpenLoopLoad(engine, mix, startEpochMillis);
    List<CompletableFuture<JobRecord>> records = load.submitJobs(readDelay, stopCondition);
    if (!readDelay.isZero()) {
      // The limit keeps late jobs from filling the disks with data that is never deleted.
      CompletableFuture<Void> end =
          Futures.allOf(List.copyOf(records))
              .completeOnTimeout(
                  null, readDelay.plus(mix.period()).toMillis(), TimeUnit.MILLISECONDS);
      load.submitJobs(UNREACHED_READ_DELAY, end::isDone).stream()
          .filter(CompletableFuture::isDone)
          .forEach(records::add);
    }
    return records.stream().map(CompletableFuture::join).toList();
  }

  private List<CompletableFuture<JobRecord>> submitJobs(
      Duration readDelay, BooleanSupplier stopCondition) throws InterruptedException {
    List<CompletableFuture<JobRecord>> records = new ArrayList<>();
    while (true) {
      JobMix.Arrival arrival = arrivals.get(submittedCount % arrivals.size());
      long periodIndex = submittedCount / arrivals.size();
      long arrivalNanos =
          startNanos + periodIndex * mix.period().toNanos() + arrival.offsetMillis() * 1_000_000;
      TimeUnit.NANOSECONDS.sleep(arrivalNanos - System.nanoTime());
      if (stopCondition.getAsBoolean()) {
        return records;
      }
      JobSpec job = arrival.job().addReadDelay(readDelay.toMillis());
      records.add(JobRecord.measureJob(job, arrivalNanos, engine.runJob(job)));
      submittedCount++;
    }
  }
}
