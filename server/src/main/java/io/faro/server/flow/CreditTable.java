package io.faro.server.flow;

import io.faro.core.runtime.Platform;
import io.faro.server.flow.MemoryBudget.Reservation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reservations that were granted to writers and are not yet used by a push. Thread-safe. */
public final class CreditTable {
  private record Credit(long sessionId, Reservation reservation, long grantNanos) {}

  private final Platform platform;
  private final Duration lifetime;
  private final Map<Long, Credit> creditsById = new LinkedHashMap<>();
  private long lastCreditId;

  public CreditTable(Platform platform, Duration lifetime) {
    this.platform = platform;
    this.lifetime = lifetime;
  }

  /** Takes ownership of {@code reservation}, and returns the positive id of its credit. */
  public synchronized long grant(long sessionId, Reservation reservation) {
    creditsById.put(++lastCreditId, new Credit(sessionId, reservation, platform.getNanoTime()));
    return lastCreditId;
  }

  /** Hands over a credit's reservation; null if it has expired or is of another session. */
  public synchronized @Nullable Reservation redeem(long sessionId, long creditId) {
    Credit credit = creditsById.get(creditId);
    if (credit == null || credit.sessionId != sessionId) {
      return null;
    }
    creditsById.remove(creditId);
    return credit.reservation;
  }

  /** Releases the credits that are older than their lifetime, and returns their count. */
  public int releaseExpired() {
    long nowNanos = platform.getNanoTime();
    return releaseIf(credit -> nowNanos - credit.grantNanos >= lifetime.toNanos());
  }

  public void releaseAll() {
    releaseIf(credit -> true);
  }

  private int releaseIf(Predicate<Credit> filter) {
    List<Credit> removed = new ArrayList<>();
    synchronized (this) {
      creditsById.values().removeIf(credit -> filter.test(credit) && removed.add(credit));
    }
    removed.forEach(credit -> credit.reservation.release());
    return removed.size();
  }
}
