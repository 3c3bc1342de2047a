package io.faro.testing.history;

import java.util.function.Consumer;

/** Checks the events of one job against some of the promises. */
abstract class JobCheck {
  final JobHistory job;
  private final Consumer<Violation> violations;

  JobCheck(JobHistory job, Consumer<Violation> violations) {
    this.job = job;
    this.violations = violations;
  }

  abstract void run();

  final void reportViolation(Guarantee promise, String evidence) {
    violations.accept(new Violation(promise, job.start().job(), evidence));
  }
}
