package io.faro.transport.rpc;

import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the heap that the peers of one listener occupy with connections, headers of unanswered
 * requests, and unsent responses. A principal may hold no more than remains free, so one takes at
 * most half of the capacity. Nodes of the cluster are exempt. Thread-safe.
 */
final class SessionMemory {
  private final long capacityBytes;
  private final Map<Principal, Long> bytesByPrincipal = new HashMap<>();
  private long totalBytes;
  private long refusalCount;

  SessionMemory(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns false, and reserves nothing, if {@code principal} would exceed its limit. */
  synchronized boolean tryReserve(Principal principal, long byteCount) {
    if (principal.role() == Role.CLUSTER) {
      return true;
    }
    long ownBytes = bytesByPrincipal.getOrDefault(principal, 0L) + byteCount;
    if (ownBytes > capacityBytes - totalBytes - byteCount) {
      refusalCount++;
      return false;
    }
    bytesByPrincipal.put(principal, ownBytes);
    totalBytes += byteCount;
    return true;
  }

  synchronized long getRefusalCount() {
    return refusalCount;
  }

  synchronized void release(Principal principal, long byteCount) {
    if (principal.role() != Role.CLUSTER) {
      totalBytes -= byteCount;
      if (bytesByPrincipal.merge(principal, -byteCount, Long::sum) == 0) {
        bytesByPrincipal.remove(principal);
      }
    }
  }
}
