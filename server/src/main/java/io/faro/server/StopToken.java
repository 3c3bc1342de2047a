package io.faro.server;

/**
 * What the checkpoint of a planned stop names: the incarnation plus the number of its earlier
 * drains that it resumed from. The coordinators accept only the last one as complete. A leader
 * before 0.2.1 accepts the incarnation alone, so under it only the checkpoint of the exit names a
 * token. Confined to the control loop.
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
    return leaderCountsResumes ? incarnation + resumeCount : incarnation;
  }

  /**
   * Returns the token for a checkpoint, from which the process may resume unless {@code exiting}.
   */
  long use(boolean exiting) {
    if (!exiting && !leaderCountsResumes) {
      return NONE;
    }
    used = true;
    return get();
  }

  /** Replaces the token if a checkpoint may name it. */
  void revoke() {
    resumeCount += used ? 1 : 0;
    used = false;
  }

  long getResumeCount() {
    return resumeCount;
  }

  /** A leader has answered a heartbeat with {@code count}, which it has {@code recorded} or not. */
  void markReported(long count, boolean recorded) {
    reportedCount = count;
    leaderCountsResumes = recorded;
  }

  /** Returns whether a leader has been told of the current token. */
  boolean isReported() {
    return reportedCount == resumeCount;
  }
}
