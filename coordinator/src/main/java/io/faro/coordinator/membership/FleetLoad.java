package io.faro.coordinator.membership;

import io.faro.coordinator.proto.ServerRecord;
import io.faro.coordinator.state.ClusterState;
import io.faro.transport.DiskReports;
import io.faro.transport.ServerLoads;
import io.faro.transport.proto.DiskReport;
import io.faro.transport.proto.MemberStatus;
import io.faro.transport.proto.ServerLoad;
import io.faro.transport.proto.ServerPhase;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A summary of the last heartbeats.
 *
 * @param serverLoads of each member of the map with {@code mapVersion}
 * @param dirtyFraction the mean over the serving servers
 * @param diskBytesPerSecond the median over the serving servers; 0 without any
 * @param disksFull full disks leave fewer than two servers that can store a block
 */
public record FleetLoad(
    long mapVersion,
    ServerLoads serverLoads,
    double dirtyFraction,
    long diskBytesPerSecond,
    boolean disksFull) {
  private static final int FULL = 254;

  /** An active server that has not yet sent this leader a heartbeat. */
  private static final int UNKNOWN = 64;

  /** Disk use below this fraction does not affect placement. */
  private static final double DISK_USE_THRESHOLD = 0.5;

  /** Nor do unread cached blocks below this fraction of a buffer. */
  private static final double RETAINED_THRESHOLD = 0.5;

  /** Buffers are filling if dirty and unread cached blocks take this fraction of them. */
  private static final double FILLING_THRESHOLD = 0.5;

  /** While they are, a server is overloaded if its dirty fraction is this far above the mean. */
  private static final double MAX_DIRTY_EXCESS = 1 / 8.0;

  /** So is one whose dirty and retained fractions together are this far above the mean. */
  private static final double MAX_OCCUPIED_EXCESS = 1 / 16.0;

  /**
   * Avoided and overloaded servers count as full, because a wide shuffle gives all others an equal
   * share, whatever their load (journal/cache-policy.md). One that flushes ahead counts as at least
   * as dirty as the mean of those that do not, because it would otherwise attract more writes than
   * its disk can take.
   */
  public static FleetLoad compute(
      ClusterState state,
      Membership membership,
      Set<Integer> flushAheadIds,
      Set<Integer> avoidedIds,
      Set<Integer> nextWaveIds) {
    List<ServerRecord> servingServers = new ArrayList<>();
    SortedMap<Integer, Integer> loadsById = new TreeMap<>();
    double dirtyFractionSum = 0;
    double occupiedFractionSum = 0;
    double maxPushRate = 1;
    for (ServerRecord server : state.getServers()) {
      ServerActivity activity = membership.getActivity(server);
      ServerLoad load = activity.getHeartbeat().getLoad();
      if (isServing(server, membership)) {
        servingServers.add(server);
        dirtyFractionSum += getDirtyFraction(load);
        occupiedFractionSum += getOccupiedFraction(load);
        maxPushRate = Math.max(maxPushRate, activity.getPushBytesPerSecond());
      } else {
        boolean unknown =
            !activity.hasHeartbeat()
                && server.getMember().getStatus() == MemberStatus.MEMBER_STATUS_ACTIVE;
        loadsById.put(Membership.getId(server), unknown ? UNKNOWN : ServerLoads.NOT_SERVING);
      }
    }
    double meanDirtyFraction = dirtyFractionSum / Math.max(1, servingServers.size());
    double meanOccupiedFraction = occupiedFractionSum / Math.max(1, servingServers.size());
    double usualDirtyFraction =
        servingServers.stream()
            .filter(server -> !flushAheadIds.contains(Membership.getId(server)))
            .map(server -> membership.getActivity(server).getHeartbeat().getLoad())
            .mapToDouble(FleetLoad::getDirtyFraction)
            .average()
            .orElse(0);
    for (ServerRecord server : servingServers) {
      int serverId = Membership.getId(server);
      double minDirtyFraction = flushAheadIds.contains(serverId) ? usualDirtyFraction : 0;
      ServerActivity activity = membership.getActivity(server);
      ServerLoad load = activity.getHeartbeat().getLoad();
      // Filling buffers have no room for the blocks of many waves.
      boolean avoided =
          meanOccupiedFraction > FILLING_THRESHOLD
              ? nextWaveIds.contains(serverId)
                  || getDirtyFraction(load) > meanDirtyFraction + MAX_DIRTY_EXCESS
                  || getOccupiedFraction(load) > meanOccupiedFraction + MAX_OCCUPIED_EXCESS
              : avoidedIds.contains(serverId);
      loadsById.put(
          serverId, avoided ? FULL : computeLoad(activity, minDirtyFraction, maxPushRate));
    }
    return new FleetLoad(
        state.getCluster().getMapVersion(),
        ServerLoads.encode(loadsById, state.getCluster().getNextServerId()),
        meanDirtyFraction,
        servingServers.stream()
            .map(server -> membership.getActivity(server).getHeartbeat().getLoad())
            .mapToLong(ServerLoad::getDiskBytesPerSecond)
            .sorted()
            .skip(servingServers.size() / 2)
            .findFirst()
            .orElse(0),
        areDisksFull(state, membership));
  }

  /** A server that has yet to report its disks counts as having space. */
  private static boolean areDisksFull(ClusterState state, Membership membership) {
    List<ServerLoad> loads =
        state.getServers().stream()
            .filter(server -> !server.getDead())
            .map(server -> membership.getActivity(server).getHeartbeat().getLoad())
            .toList();
    long fullCount = loads.stream().filter(DiskReports::areFull).count();
    return fullCount > 0 && loads.size() - fullCount < 2;
  }

  public static boolean isServing(ServerRecord server, Membership membership) {
    return server.getMember().getStatus() == MemberStatus.MEMBER_STATUS_ACTIVE
        && membership.isLive(server)
        && membership.getActivity(server).getHeartbeat().getPhase()
            == ServerPhase.SERVER_PHASE_SERVING;
  }

  public static double getDirtyFraction(ServerLoad load) {
    return (double) load.getDirtyBytes() / Math.max(1, load.getBufferCapacityBytes());
  }

  private static double getOccupiedFraction(ServerLoad load) {
    return getDirtyFraction(load) + getRetainedFraction(load);
  }

  private static double getRetainedFraction(ServerLoad load) {
    return (double) load.getRetainedBytes() / Math.max(1, load.getBufferCapacityBytes());
  }

  /**
   * Returns the mean of the dirty fraction and the relative push rate, raised by a filling cache,
   * or the disk use if that is higher.
   */
  private static int computeLoad(
      ServerActivity activity, double minDirtyFraction, double maxPushRate) {
    ServerLoad load = activity.getHeartbeat().getLoad();
    double dirtyFraction = Math.max(minDirtyFraction, getDirtyFraction(load));
    double traffic = (dirtyFraction + activity.getPushBytesPerSecond() / maxPushRate) / 2;
    traffic += (1 - traffic) * Math.max(0, getRetainedFraction(load) - RETAINED_THRESHOLD);
    long storedBytes = getStoredBytes(load);
    double diskUse = (double) storedBytes / Math.max(1, storedBytes + getFreeBytes(load));
    double diskPressure = (diskUse - DISK_USE_THRESHOLD) / (1 - DISK_USE_THRESHOLD);
    return (int) (FULL * Math.min(1, Math.max(0, Math.max(traffic, diskPressure))));
  }

  private static long getStoredBytes(ServerLoad load) {
    return load.getDisksList().stream().mapToLong(DiskReport::getStoredBytes).sum();
  }

  private static long getFreeBytes(ServerLoad load) {
    return load.getDisksList().stream().mapToLong(DiskReport::getFreeBytes).sum();
  }
}
