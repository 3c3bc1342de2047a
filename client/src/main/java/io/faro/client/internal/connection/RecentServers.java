package io.faro.client.internal.connection;

import io.faro.core.Address;
import io.faro.core.placement.Member;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/** The servers that were added within {@link FailureDetector#MEMORY}. Not thread-safe. */
final class RecentServers {
  private final ActiveClock clock;

  /** In the order of the latest addition. */
  private final Map<Address, Long> nanosByAddress = new LinkedHashMap<>(16, 0.75f, true);

  RecentServers(ActiveClock clock) {
    this.clock = clock;
  }

  void add(Member member) {
    nanosByAddress.put(member.address(), clock.getNanos());
  }

  void remove(Member member) {
    nanosByAddress.remove(member.address());
  }

  boolean contains(Member member) {
    return size() > 0 && nanosByAddress.containsKey(member.address());
  }

  int size() {
    Iterator<Long> nanos = nanosByAddress.values().iterator();
    while (nanos.hasNext() && clock.hasElapsed(nanos.next(), FailureDetector.MEMORY)) {
      nanos.remove();
    }
    return nanosByAddress.size();
  }
}
