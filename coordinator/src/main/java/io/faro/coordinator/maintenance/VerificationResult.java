package io.faro.coordinator.maintenance;

/**
 * The result of checking a process that was restarted.
 *
 * @param reason what the check waits for, or why it failed
 */
public record VerificationResult(Outcome outcome, String reason) {
  public static final VerificationResult PASSED = new VerificationResult(Outcome.PASSED, "");

  public enum Outcome {
    PENDING,
    PASSED,
    FAILED
  }

  public static VerificationResult ofPending(String reason) {
    return new VerificationResult(Outcome.PENDING, reason);
  }

  public static VerificationResult ofFailure(String reason) {
    return new VerificationResult(Outcome.FAILED, reason);
  }

  /** Returns {@link #PASSED} if no version is expected or {@code actualVersion} is it. */
  public static VerificationResult checkVersion(String actualVersion, String expectedVersion) {
    return expectedVersion.isEmpty() || expectedVersion.equals(actualVersion)
        ? PASSED
        : ofFailure("returned with version " + actualVersion + " instead of " + expectedVersion);
  }
}
