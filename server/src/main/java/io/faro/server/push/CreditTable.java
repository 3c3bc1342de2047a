package io.faro.server.push;

import io.faro.server.push.PushAdmission.Reservation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reservations that were granted to writers and are not yet used by a push. Thread-safe. */
final class CreditTable {
  private record Credit(long sessionId, Reservation reservation, long grantNanos) {}

  private final LongSupplier nanoClock;
  private final Duration lifetime;
  private final Map<Long, Credit> creditsById = new LinkedHashMap<>();
  private long lastCreditId;

  CreditTable(LongSupplier nanoClock, Duration lifetime) {
    this.nanoClock = nanoClock;
    this.lifetime = lifetime;
  }

  /** Takes ownership of {@code reservation}, and returns the positive id of its credit. */
  synchronized long grant(long sessionId, Reservation reservation) {
    creditsById.put(++lastCreditId, new Credit(sessionId, reservation, nanoClock.getAsLong()));
    return lastCreditId;
  }

  /** Hands over a credit's reservation; null if it has expired or is of another session. */
  synchronized @Nullable Reservation redeem(long sessionId, long creditId) {
    Credit credit = creditsById.get(creditId);
    if (credit == null || credit.sessionId != sessionId) {
      return null;
    }
    creditsById.remove(creditId);
    return credit.reservation;
  }

  /** Releases the credits that are older than their lifetime, and returns their count. */
  int releaseExpired() {
    long nowNanos = nanoClock.getAsLong();
    return releaseIf(credit -> nowNanos - credit.grantNanos >= lifetime.toNanos());
  }

  void releaseAll() {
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
