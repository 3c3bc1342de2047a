package io.faro.server.push;

import io.faro.core.Limits;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Divides the space for pushes among the sessions that hold a valid grant. A grant reserves
 * nothing, but writers that keep to theirs are rarely refused, and a stop redirects no more than
 * the server could have taken. Thread-safe.
 */
final class GrantCalculator {
  /**
   * Writers that arrive one after another get 1/2, 1/3 and so on of the space, which sums to 8 for
   * several thousand of them.
   */
  static final int SPACE_DIVISOR = 8;

  /** In the order of the latest grant. */
  private final Map<Long, Long> grantNanosBySessionId = new LinkedHashMap<>(16, 0.75f, true);

  /** Returns the share of {@code spaceBytes} for a session. One share is left for a new writer. */
  synchronized long computeGrant(long sessionId, long spaceBytes, long nowNanos) {
    grantNanosBySessionId.put(sessionId, nowNanos);
    Iterator<Long> grantNanos = grantNanosBySessionId.values().iterator();
    while (nowNanos - grantNanos.next() > Limits.GRANT_LIFETIME.toNanos()) {
      grantNanos.remove();
    }
    return spaceBytes / SPACE_DIVISOR / (grantNanosBySessionId.size() + 1);
  }
}
