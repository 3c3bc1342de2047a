package io.faro.server.request;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Completes the waiting requests of a queue one at a time, without the queue's lock. A completed
 * request may free its space at once, so a nested or concurrent call leaves the work to the call in
 * progress instead of recursing. Thread-safe.
 */
public final class WaiterDispatcher {
  private final Object lock;
  private final Supplier<@Nullable Runnable> pollGrant;
  private boolean serving;

  /**
   * {@code pollGrant} runs with {@code lock} held. It removes the next request and returns the
   * action that completes it, or returns null if no request fits.
   */
  public WaiterDispatcher(Object lock, Supplier<@Nullable Runnable> pollGrant) {
    this.lock = lock;
    this.pollGrant = pollGrant;
  }

  /** Serves the requests that fit. Call it without the lock. */
  public void serveWaiters() {
    Runnable grant;
    synchronized (lock) {
      grant = serving ? null : takeGrant();
    }
    while (grant != null) {
      grant.run();
      synchronized (lock) {
        grant = takeGrant();
      }
    }
  }

  private @Nullable Runnable takeGrant() {
    Runnable grant = pollGrant.get();
    serving = grant != null;
    return grant;
  }
}
