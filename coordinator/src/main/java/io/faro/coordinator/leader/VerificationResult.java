package io.faro.coordinator.leader;

/**
 * The result of checking a process that was restarted.
 *
 * @param reason what the check waits for, or why it failed
 */
record VerificationResult(Outcome outcome, String reason) {
  static final VerificationResult PASSED = new VerificationResult(Outcome.PASSED, "");

  enum Outcome {
    PENDING,
    PASSED,
    FAILED
  }

  static VerificationResult ofPending(String reason) {
    return new VerificationResult(Outcome.PENDING, reason);
  }

  static VerificationResult ofFailure(String reason) {
    return new VerificationResult(Outcome.FAILED, reason);
  }

  /** Returns {@link #PASSED} if no version is expected or {@code actualVersion} is it. */
  static VerificationResult checkVersion(String actualVersion, String expectedVersion) {
    return expectedVersion.isEmpty() || expectedVersion.equals(actualVersion)
        ? PASSED
        : ofFailure("returned with version " + actualVersion + " instead of " + expectedVersion);
  }
}
