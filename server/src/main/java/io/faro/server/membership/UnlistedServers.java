package io.faro.server.membership;

import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.Member;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Tells whether a process runs that the cluster map does not list, such as a removed server that
 * still copies its blocks. It knows those that have recently announced themselves to this server.
 * Thread-safe.
 */
public final class UnlistedServers {
  /** An announcement is repeated in each heartbeat interval, and lasts this many. */
  private static final int LIFETIME_INTERVAL_COUNT = 5;

  private record Identity(int serverId, String address) {}

  private final LongSupplier clock;
  private final long lifetimeNanos;
  private final Map<Identity, Long> announcementNanos = new HashMap<>();
  private ClusterMap clusterMap = ClusterMap.EMPTY;

  public UnlistedServers(LongSupplier clock, Duration heartbeatInterval) {
    this.clock = clock;
    this.lifetimeNanos = LIFETIME_INTERVAL_COUNT * heartbeatInterval.toNanos();
  }

  public synchronized void setClusterMap(ClusterMap map) {
    clusterMap = map;
  }

  public synchronized void recordAnnouncement(int serverId, String address) {
    removeExpired();
    announcementNanos.put(new Identity(serverId, address), clock.getAsLong());
  }

  /** Without a map it returns false, because every process would look unlisted. */
  public synchronized boolean isAnyRunning() {
    removeExpired();
    return clusterMap.getVersion() != 0
        && announcementNanos.keySet().stream().anyMatch(this::isUnlisted);
  }

  private boolean isUnlisted(Identity identity) {
    Member member = clusterMap.findMember(identity.serverId);
    return member == null || !member.address().toString().equals(identity.address);
  }

  private void removeExpired() {
    long nowNanos = clock.getAsLong();
    announcementNanos.values().removeIf(nanos -> nowNanos - nanos >= lifetimeNanos);
  }
}
