package io.faro.coordinator.maintenance;

import io.faro.transport.proto.ServerLoad;
import java.util.Map;
import java.util.Optional;

/**
 * Delays the next restart while the last ones still cause more reads than busy disks can spare. See
 * journal/cache-policy.md.
 */
final class DiskPacer {
  /** Bounds the delay of each restart, because the reads may have another cause. */
  private static final long MAX_DELAY_MILLIS = 60_000;

  private static final long SAMPLE_MILLIS = 1_000;
  private static final double RECENT_WEIGHT = 1 / 4.0;
  private static final double USUAL_WEIGHT = 1 / 60.0;

  /** Below this utilization of the disks, further reads delay nobody. */
  private static final double BUSY_UTILIZATION = 0.5;

  /** Restarts may use this share of the bandwidth that was spare before them. */
  private static final double SPARE_SHARE = 0.25;

  /** They may always use this share of the whole bandwidth. */
  private static final double MIN_SHARE = 0.05;

  /** Moving averages of the shares of the fleet's disk bandwidth. */
  private static final class Utilization {
    double reads;
    double total;

    void addSample(double readShare, double totalShare, double weight) {
      reads += weight * (readShare - reads);
      total += weight * (totalShare - total);
    }
  }

  private final Utilization recent = new Utilization();
  private final Utilization usual = new Utilization();
  private Map<Long, ServerLoad> previousLoads = Map.of();
  private long sampleMillis;
  private long usualSampleCount;
  private long sampleCount;
  private double fetchBytesPerSecond;
  private long maintenanceEndMillis = -MAX_DELAY_MILLIS;

  boolean isSampleDue(long nowMillis) {
    return nowMillis - sampleMillis >= SAMPLE_MILLIS;
  }

  /** Takes the last load of each live server, by incarnation. */
  void addSample(Map<Long, ServerLoad> loads, long nowMillis) {
    double readBytes = 0;
    double writtenBytes = 0;
    double capacityBytes = 0;
    double fetchedBytes = 0;
    for (Map.Entry<Long, ServerLoad> entry : loads.entrySet()) {
      ServerLoad load = entry.getValue();
      ServerLoad previous = previousLoads.get(entry.getKey());
      if (previous != null) {
        readBytes += (double) (load.getDiskReadBytes() - previous.getDiskReadBytes());
        fetchedBytes += (double) (load.getFetchedBytes() - previous.getFetchedBytes());
        writtenBytes += (double) (load.getFlushedBytes() - previous.getFlushedBytes());
        capacityBytes += load.getDiskBytesPerSecond() / 1e3 * (double) (nowMillis - sampleMillis);
      }
    }
    if (!previousLoads.isEmpty() && !loads.isEmpty()) {
      double rate = fetchedBytes * 1e3 / (double) (nowMillis - sampleMillis) / loads.size();
      fetchBytesPerSecond +=
          Math.max(USUAL_WEIGHT, 1.0 / (double) ++sampleCount) * (rate - fetchBytesPerSecond);
    }
    previousLoads = loads;
    sampleMillis = nowMillis;
    if (capacityBytes == 0) {
      return;
    }
    double readShare = readBytes / capacityBytes;
    double totalShare = (readBytes + writtenBytes) / capacityBytes;
    recent.addSample(readShare, totalShare, RECENT_WEIGHT);
    if (usualSampleCount == 0 || !followsMaintenance(nowMillis)) {
      usual.addSample(
          readShare, totalShare, Math.max(USUAL_WEIGHT, 1.0 / (double) ++usualSampleCount));
    }
  }

  /** Returns the mean of the servers over about a minute, from memory and disk. */
  double getFetchBytesPerSecond() {
    return fetchBytesPerSecond;
  }

  /** Call it while a lock exists. */
  void recordMaintenance(long nowMillis) {
    maintenanceEndMillis = nowMillis;
  }

  Optional<String> findBlockingReason(long nowMillis) {
    double allowedShare = Math.max(MIN_SHARE, SPARE_SHARE * (1 - usual.total));
    boolean blocked =
        followsMaintenance(nowMillis)
            && recent.total > BUSY_UTILIZATION
            && recent.reads - usual.reads > allowedShare;
    return blocked
        ? Optional.of("the disks are busy with reads that earlier restarts have caused")
        : Optional.empty();
  }

  private boolean followsMaintenance(long nowMillis) {
    return nowMillis - maintenanceEndMillis < MAX_DELAY_MILLIS;
  }
}
