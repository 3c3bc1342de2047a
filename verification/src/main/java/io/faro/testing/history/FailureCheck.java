package io.faro.testing.history;

import io.faro.testing.history.Event.Attempt;
import io.faro.testing.history.Event.Failure;
import io.faro.testing.history.Event.Fault;
import io.faro.testing.history.Event.Interval;
import io.faro.testing.history.Event.JobEnd;
import io.faro.testing.history.Event.Read;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks that one job ended, and that a fault beyond the guarantees explains each failure. */
final class FailureCheck extends JobCheck {
  private static final Pattern PARTITION = Pattern.compile("(?i)partitions? \\[?([0-9]{1,9})\\b");

  FailureCheck(JobHistory job, Consumer<Violation> violations) {
    super(job, violations);
  }

  @Override
  void run() {
    List<JobEnd> ends = job.getEvents(JobEnd.class);
    if (ends.isEmpty()) {
      reportViolation(
          Guarantee.NO_FAILED_JOB, "it started at " + job.start().timeMillis() + " and hung");
    }
    for (JobEnd end : ends) {
      checkFailure("the job", job.getTimeSinceStart(end.timeMillis()), end.failure());
    }
    for (Attempt attempt : job.getEvents(Attempt.class)) {
      checkFailure("attempt " + attempt.attemptId(), attempt.time(), attempt.failure());
    }
    job.getEvents(Read.class).forEach(this::checkRead);
  }

  private void checkFailure(String subject, Interval time, @Nullable Failure failure) {
    if (failure != null && !overlapsLongOutage(time)) {
      reportViolation(Guarantee.NO_FAILED_JOB, subject + " at " + time + " failed: " + failure);
    }
  }

  private void checkRead(Read read) {
    Failure failure = read.failure();
    if (failure == null) {
      return;
    }
    String evidence =
        "the read of " + read.partitions() + " at " + read.time() + " failed: " + failure;
    List<Fault> lossCauses =
        job.findLossCauses(read.time().endMillis()).stream()
            .filter(f -> f.impact() != Impact.ONE_COPY_WITHDRAWN || f.time().overlaps(read.time()))
            .toList();
    boolean concurrentLoss = lossCauses.stream().anyMatch(f -> f.time().overlaps(read.time()));
    boolean serversDown = concurrentLoss || overlapsLongOutage(read.time());
    if (failure.type() == Failure.Type.DATA_LOSS) {
      if (lossCauses.isEmpty()) {
        reportViolation(Guarantee.SAVED_DATA_SURVIVES, evidence);
      } else if (!read.delivered().isEmpty()
          && !concurrentLoss
          && lossCauses.stream().noneMatch(fault -> fault.impact().isCorruption())) {
        reportViolation(
            Guarantee.EXPLICIT_LOSS, "data preceded the error for an earlier loss; " + evidence);
      }
    } else if (failure.type() == Failure.Type.OTHER || !serversDown) {
      reportViolation(
          lossCauses.isEmpty() ? Guarantee.NO_FAILED_JOB : Guarantee.EXPLICIT_LOSS, evidence);
      return;
    }
    if (PARTITION
        .matcher(failure.message())
        .results()
        .noneMatch(match -> read.partitions().contains(Integer.parseInt(match.group(1))))) {
      reportViolation(
          Guarantee.EXPLICIT_LOSS, "the error names no partition of the read; " + evidence);
    }
  }

  private boolean overlapsLongOutage(Interval time) {
    return job.findFaults(time).stream().anyMatch(fault -> fault.impact() == Impact.LONG_OUTAGE);
  }
}
