package io.faro.testing.harness;

import io.faro.transport.proto.ClusterStatus;
import io.faro.transport.proto.ServerLoad;
import io.faro.transport.proto.ServerPhase;
import io.faro.transport.proto.ServerStatus;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;

/** Turns successive cluster statuses into samples. Not thread-safe. */
public final class FleetSampler {
  private final Map<Long, ServerLoad> loadsByIncarnation = new HashMap<>();
  private final Map<String, Long> pushedBytesByServerName = new HashMap<>();
  private long fetchedBytes;
  private long memoryReadBytes;
  private long diskReadBytes;
  private long diskWrittenBytes;

  public static double computeDirtyFraction(ServerLoad load) {
    return (double) load.getDirtyBytes() / Math.max(1, load.getBufferCapacityBytes());
  }

  public FleetSample takeSample(ClusterStatus status) {
    DoubleSummaryStatistics dirtyFractions = new DoubleSummaryStatistics();
    int servingCount = 0;
    boolean isFirstSample = loadsByIncarnation.isEmpty();
    for (ServerStatus server : status.getServersList()) {
      // A new leader has no load for a server until its next heartbeat.
      if (!server.getLive() || !server.hasLoad()) {
        continue;
      }
      ServerLoad load = server.getLoad();
      ServerLoad previousLoad = loadsByIncarnation.put(server.getIncarnation(), load);
      if (previousLoad == null) {
        previousLoad = isFirstSample ? load : ServerLoad.getDefaultInstance();
      }
      pushedBytesByServerName.merge(
          server.getName(), load.getPushedBytes() - previousLoad.getPushedBytes(), Long::sum);
      fetchedBytes += load.getFetchedBytes() - previousLoad.getFetchedBytes();
      memoryReadBytes += load.getMemoryReadBytes() - previousLoad.getMemoryReadBytes();
      diskReadBytes += load.getDiskReadBytes() - previousLoad.getDiskReadBytes();
      diskWrittenBytes += load.getFlushedBytes() - previousLoad.getFlushedBytes();
      diskWrittenBytes += load.getRelocatedBytes() - previousLoad.getRelocatedBytes();
      dirtyFractions.accept(computeDirtyFraction(load));
      servingCount += server.getPhase() == ServerPhase.SERVER_PHASE_SERVING ? 1 : 0;
    }
    LongSummaryStatistics pushedBytes =
        pushedBytesByServerName.values().stream().mapToLong(Long::longValue).summaryStatistics();
    return new FleetSample(
        System.currentTimeMillis(),
        pushedBytes.getSum(),
        Math.max(0, pushedBytes.getMax()),
        fetchedBytes,
        memoryReadBytes,
        diskReadBytes,
        diskWrittenBytes,
        dirtyFractions.getAverage(),
        Math.max(0, dirtyFractions.getMax()),
        status.getServersList().stream().mapToLong(ServerStatus::getUnderReplicatedBytes).sum(),
        status.getServersCount(),
        servingCount,
        status.getApplicationCount());
  }
}
