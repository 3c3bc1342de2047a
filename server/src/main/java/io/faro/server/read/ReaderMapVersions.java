package io.faro.server.read;

import io.faro.core.placement.ClusterMap;
import io.faro.transport.proto.LocateRequest;
import io.faro.transport.rpc.Session;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the removals of servers that a reader knows of. A locate of 0.2.1 does not state them. But
 * that client asks every server for a map newer than its own before the last pass of a loss's
 * proof, and a map that this server lacks may have any removal. Thread-safe.
 */
public final class ReaderMapVersions {
  /** Only the versions above that of {@link #clusterMap}. */
  private final Map<Session, Long> versionsBySession = new HashMap<>();

  private ClusterMap clusterMap = ClusterMap.EMPTY;

  public synchronized void setClusterMap(ClusterMap map) {
    clusterMap = map;
    versionsBySession.values().removeIf(version -> version <= map.getVersion());
  }

  /** Records that the client of {@code session} has the cluster map {@code version}. */
  public synchronized void recordVersion(Session session, long version) {
    if (version > clusterMap.getVersion() && versionsBySession.put(session, version) == null) {
      versionsBySession.keySet().removeIf(other -> !other.isOpen());
    }
  }

  /** Returns the {@link io.faro.storage.ReadControl#removalVersion} of {@code request}. */
  long getRemovalVersion(Session session, LocateRequest request) {
    if (request.hasRemovalMapVersion()) {
      return request.getRemovalMapVersion();
    }
    synchronized (this) {
      return versionsBySession.getOrDefault(session, clusterMap.getRemovalVersion());
    }
  }
}
