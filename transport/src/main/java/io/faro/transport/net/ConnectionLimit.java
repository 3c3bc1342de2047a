package io.faro.transport.net;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the connections that need no credential. A new one closes the oldest, so that idle
 * connections cannot lock out a peer that finishes promptly. Thread-safe.
 */
public final class ConnectionLimit {
  private final int maxCount;
  private final Map<Long, Runnable> closeActionsById = new LinkedHashMap<>();
  private long lastId;

  public ConnectionLimit(int maxCount) {
    this.maxCount = maxCount;
  }

  /** Counts a connection until the result is run. {@code closeAction} may run on any thread. */
  public Runnable add(Runnable closeAction) {
    long id;
    Runnable closeOldest = () -> {};
    synchronized (this) {
      id = ++lastId;
      closeActionsById.put(id, closeAction);
      if (closeActionsById.size() > maxCount) {
        Map.Entry<Long, Runnable> oldest = closeActionsById.entrySet().iterator().next();
        closeOldest = oldest.getValue();
        closeActionsById.remove(oldest.getKey());
      }
    }
    closeOldest.run();
    return () -> remove(id);
  }

  private synchronized void remove(long id) {
    closeActionsById.remove(id);
  }
}
