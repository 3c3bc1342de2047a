package io.faro.coordinator.leader;

/**
 * The result of checking a process that was restarted.
 *
 * @param reason what the check waits for, or why it failed
 */
record Verdict(Outcome outcome, String reason) {
  static final Verdict PASSED = new Verdict(Outcome.PASSED, "");

  enum Outcome {
    PENDING,
    PASSED,
    FAILED
  }

  static Verdict ofPending(String reason) {
    return new Verdict(Outcome.PENDING, reason);
  }

  static Verdict ofFailure(String reason) {
    return new Verdict(Outcome.FAILED, reason);
  }

  /** Returns {@link #PASSED} if no version is expected or {@code actualVersion} is it. */
  static Verdict checkVersion(String actualVersion, String expectedVersion) {
    return expectedVersion.isEmpty() || expectedVersion.equals(actualVersion)
        ? PASSED
        : ofFailure("returned with version " + actualVersion + " instead of " + expectedVersion);
  }
}
