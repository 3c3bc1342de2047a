package io.faro.testing.load;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Submits the jobs of a mix at their arrival times, however many earlier jobs are unfinished. */
public final class OpenLoopLoad {
  private OpenLoopLoad() {}

  /**
   * Repeats the period of {@code mix} from {@code startEpochMillis} until {@code stopCondition}
   * holds at an arrival, and waits for the jobs that have started.
   *
   * @return one record per job, in order of arrival
   */
  public static List<JobRecord> runMix(
      Engine engine, JobMix mix, long startEpochMillis, BooleanSupplier stopCondition)
      throws InterruptedException {
    List<JobMix.Arrival> arrivals = mix.generateArrivals();
    long startNanos =
        System.nanoTime() + (startEpochMillis - System.currentTimeMillis()) * 1_000_000;
    List<CompletableFuture<JobRecord>> records = new ArrayList<>();
    while (true) {
      JobMix.Arrival arrival = arrivals.get(records.size() % arrivals.size());
      long periodIndex = records.size() / arrivals.size();
      long arrivalNanos =
          startNanos + periodIndex * mix.period().toNanos() + arrival.offsetMillis() * 1_000_000;
      TimeUnit.NANOSECONDS.sleep(arrivalNanos - System.nanoTime());
      if (stopCondition.getAsBoolean()) {
        return records.stream().map(CompletableFuture::join).toList();
      }
      records.add(JobRecord.measureJob(arrival.job(), arrivalNanos, engine.runJob(arrival.job())));
    }
  }
}
