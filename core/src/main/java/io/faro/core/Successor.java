package io.faro.core;

import java.io.IOException;

/**
 * A server's view of the process that will replace it. Methods may block on a disk, and are called
 * one at a time. See journal/process-overlap.md.
 */
public interface Successor {
  enum State {
    /** The supervisor cannot overlap the two processes. */
    UNAVAILABLE,
    STARTING,
    /** It is warm, and waits for {@link #grantOwnership}. */
    READY,
    /** It owns the data directories and answers reads, and waits for this process to exit. */
    LISTENING,
    FAILED
  }

  /** {@code failure} is empty unless the state is {@link State#FAILED}. */
  record Status(State state, String failure) {
    public Status(State state) {
      this(state, "");
    }
  }

  /** Starts a process of {@code targetVersion}, or of this one if it is empty. Ends any other. */
  void start(String targetVersion) throws IOException;

  /** Ends the process, which has no ownership yet. */
  void cancel() throws IOException;

  Status getStatus() throws IOException;

  /**
   * Lets the process open the data directories, the buffer and the port. The caller has stopped
   * writing to them for good.
   */
  void grantOwnership() throws IOException;
}
