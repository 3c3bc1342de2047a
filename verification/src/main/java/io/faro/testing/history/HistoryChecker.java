package io.faro.testing.history;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Checks a history against each {@link Promise}. It uses no clock, thread or Faro logic. */
public final class HistoryChecker {
  private HistoryChecker() {}

  /** Returns the violations in {@code history}, whose events may be in any order. */
  public static List<Violation> findViolations(Collection<? extends Event> history) {
    List<Violation> violations = new ArrayList<>();
    for (JobHistory job : JobHistory.split(history)) {
      new DataCheck(job, violations::add).run();
      new FailureCheck(job, violations::add).run();
      new DelayCheck(job, violations::add).run();
    }
    return violations;
  }
}
