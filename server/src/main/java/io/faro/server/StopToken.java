package io.faro.server;

/**
 * What the checkpoint of a planned stop names: the incarnation plus the number of its earlier
 * drains that it resumed from. The coordinators accept only the last one as complete. Confined to
 * the control loop.
 */
final class StopToken {
  private final long incarnation;
  private long resumeCount;
  private long reportedCount;
  private boolean used;

  StopToken(long incarnation) {
    this.incarnation = incarnation;
  }

  long get() {
    return incarnation + resumeCount;
  }

  /** Returns the token for a checkpoint. */
  long use() {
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

  void markReported(long count) {
    reportedCount = count;
  }

  /** Takes back a revocation, because a leader before 0.2.1 would accept no other token. */
  void restoreReported() {
    if (!used) {
      resumeCount = reportedCount;
    }
  }

  /** Returns whether the coordinators expect the current token. */
  boolean isReported() {
    return reportedCount == resumeCount;
  }
}
