package io.faro.core;

import java.util.concurrent.CompletableFuture;

/** A server's view of the process that it replaces, which still serves reads. */
public interface Predecessor {
  /**
   * Tells the process that this one answers reads. It does not block. The future completes when the
   * process has ended, and so can no longer read the buffer or the segments.
   */
  CompletableFuture<Void> requestExit();
}
