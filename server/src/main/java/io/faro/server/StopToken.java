package io.faro.server;

import io.faro.core.StopTokens;

/** The current {@linkplain StopTokens token} of a planned stop. Confined to the control loop. */
final class StopToken {
  /** Names no planned stop, so that the next start is that after a crash. */
  static final long NONE = 0;

  private final long incarnation;
  private long resumeCount;
  private long reportedCount;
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
    used = true;
    return StopTokens.computeDrainToken(incarnation, resumeCount, lossCount);
  }

  /** Replaces the token if a checkpoint may name it. */
  void revoke() {
    resumeCount += used ? 1 : 0;
    used = false;
  }

  long getResumeCount() {
    return resumeCount;
  }

  /** A leader has answered a heartbeat with the resume count {@code count}. */
  void markReported(long count) {
    reportedCount = count;
  }

  /** Returns whether a leader has been told of the current token. */
  boolean isReported() {
    return reportedCount == resumeCount;
  }
}
