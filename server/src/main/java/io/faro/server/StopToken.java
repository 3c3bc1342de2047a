package io.faro.server;

/**
 * What the checkpoint of a planned stop names. That of the exit names the incarnation, which a
 * leader of any version accepts as complete. That of a drain which may resume adds the number of
 * the drain and the loss count, and a leader accepts only the last sum. Under a leader before
 * 0.2.1, which counts no resumes, it names no token. Confined to the control loop.
 */
final class StopToken {
  /** Names no planned stop, so that the next start is that after a crash. */
  static final long NONE = 0;

  private final long incarnation;
  private long resumeCount;
  private long reportedCount;
  private boolean leaderCountsResumes;
  private boolean used;

  StopToken(long incarnation) {
    this.incarnation = incarnation;
  }

  /** Returns the token of an exit. */
  long get() {
    return incarnation;
  }

  /**
   * Returns the token for a checkpoint, from which the process may resume unless {@code exiting}.
   */
  long use(boolean exiting, long lossCount) {
    if (exiting) {
      return get();
    }
    if (!leaderCountsResumes) {
      return NONE;
    }
    used = true;
    return incarnation + resumeCount + 1 + lossCount;
  }

  /** Replaces the token if a checkpoint may name it. */
  void revoke() {
    resumeCount += used ? 1 : 0;
    used = false;
  }

  long getResumeCount() {
    return resumeCount;
  }

  /**
   * A leader has answered a heartbeat with {@code count}, which it has {@code recorded} or not.
   * Returns whether it has ignored a revocation, which only a higher loss count can then record.
   */
  boolean markReported(long count, boolean recorded) {
    boolean ignored = !recorded && count > reportedCount;
    reportedCount = count;
    leaderCountsResumes = recorded;
    return ignored;
  }

  /** Returns whether a leader has been told of the current token. */
  boolean isReported() {
    return reportedCount == resumeCount;
  }
}
