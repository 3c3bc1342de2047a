package io.faro.core;

/** The token by which a checkpoint names a planned stop. That of an exit is the incarnation. */
public final class StopTokens {
  private StopTokens() {}

  /**
   * Returns the token of a drain from which the process may resume. It changes with each resume and
   * each loss, so that a copy of the disks from before either does not pass as current.
   */
  public static long computeDrainToken(long incarnation, long resumeCount, long lossCount) {
    return incarnation + resumeCount + 1 + lossCount;
  }
}
