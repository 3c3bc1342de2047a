package io.faro.testing.history;

import io.faro.core.Durability;
import io.faro.testing.history.Event.Fault;
import io.faro.testing.history.Event.Interval;
import io.faro.testing.history.Event.Operation;
import io.faro.testing.history.Event.Read;
import io.faro.testing.history.Event.Wait;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Checks the time limits of one job. The time that the work itself takes counts as delay. */
final class DelayCheck extends JobCheck {
  private static final long REDIRECT_LIMIT_MILLIS = 5_000;
  private static final long READ_WAIT_LIMIT_MILLIS = 120_000;

  /** A read that fails because it reached the wait limit ends after the limit. */
  private static final long FAILED_READ_LIMIT_MILLIS = READ_WAIT_LIMIT_MILLIS + 5_000;

  private static final long MAX_SMALL_READ_BYTES = 1 << 20;

  DelayCheck(JobHistory job, Consumer<Violation> violations) {
    super(job, violations);
  }

  /** Returns, for each fault, the total length of the job's waits that overlap it. */
  static Map<Fault, Long> computeDelayMillis(JobHistory job, List<Wait> waits) {
    Map<Fault, Long> delayMillis = new LinkedHashMap<>();
    for (Wait wait : waits) {
      for (Fault fault : job.findFaults(wait.time())) {
        delayMillis.merge(fault, wait.time().computeLengthMillis(), Long::sum);
      }
    }
    return delayMillis;
  }

  @Override
  void run() {
    for (Read read : job.getEvents(Read.class)) {
      long limitMillis = read.failure() == null ? READ_WAIT_LIMIT_MILLIS : FAILED_READ_LIMIT_MILLIS;
      checkLength(Guarantee.READ_WAIT_LIMIT, read.time(), limitMillis);
    }
    List<Wait> limitedWaits = job.getEvents(Wait.class).stream().filter(this::isLimited).toList();
    for (Wait wait : limitedWaits) {
      Guarantee promise =
          wait.operation() == Operation.WRITE
              ? Guarantee.WRITE_REDIRECT_LIMIT
              : Guarantee.JOB_DELAY_LIMIT;
      checkLength(promise, wait.time(), REDIRECT_LIMIT_MILLIS);
    }
    // Waits above the limit are already reported.
    List<Wait> shortWaits =
        limitedWaits.stream()
            .filter(wait -> wait.time().computeLengthMillis() <= REDIRECT_LIMIT_MILLIS)
            .toList();
    computeDelayMillis(job, shortWaits)
        .forEach(
            (fault, delayMillis) -> {
              if (delayMillis > REDIRECT_LIMIT_MILLIS
                  && !isSaturation(fault)
                  && !isRepeated(fault)) {
                reportViolation(
                    Guarantee.JOB_DELAY_LIMIT, "waited " + delayMillis + " ms during " + fault);
              }
            });
  }

  /**
   * Returns whether other faults overlap {@code fault}, so that each may add its own delay. A fault
   * that starts in the millisecond in which the previous one ended does not count.
   */
  private boolean isRepeated(Fault fault) {
    Interval interior = new Interval(fault.time().startMillis() + 1, fault.time().endMillis() - 1);
    return job.findFaults(interior).stream()
            .filter(other -> other.impact() != Impact.ONE_COPY_WITHDRAWN && !isSaturation(other))
            .count()
        > 1;
  }

  private boolean isLimited(Wait wait) {
    List<Fault> overlapping = job.findFaults(wait.time());
    if (overlapping.stream().anyMatch(DelayCheck::isSaturation) && isLargeRead(wait)) {
      return false;
    }
    List<Fault> faults = overlapping.stream().filter(fault -> !isSaturation(fault)).toList();
    // Without a second copy, a read waits for each server that may hold a missing block.
    boolean waitsForServer =
        wait.operation() == Operation.READ
            && (job.getDurability() == Durability.DISK
                || !job.findLossCauses(wait.time().endMillis()).isEmpty());
    return waitsForServer
        ? faults.isEmpty()
        : faults.stream().allMatch(fault -> fault.impact().hasDelayLimit(wait.operation()));
  }

  private static boolean isSaturation(Fault fault) {
    return fault.impact() == Impact.SATURATED_DISKS;
  }

  private boolean isLargeRead(Wait wait) {
    long byteCount =
        job.getEvents(Read.class).stream()
            .filter(read -> read.time().startMillis() >= wait.time().startMillis())
            .filter(read -> read.time().endMillis() <= wait.time().endMillis())
            .flatMap(read -> read.delivered().stream())
            .mapToLong(Event.Content::byteCount)
            .sum();
    return wait.operation() == Operation.READ && byteCount > MAX_SMALL_READ_BYTES;
  }

  private void checkLength(Guarantee promise, Interval time, long limitMillis) {
    if (time.computeLengthMillis() > limitMillis) {
      reportViolation(
          promise,
          "waited %d ms at %s, during %s"
              .formatted(time.computeLengthMillis(), time, job.findFaults(time)));
    }
  }
}
