package io.faro.server;

import io.faro.core.runtime.EventLoop;
import io.faro.storage.BlockStore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves a store's events to the control loop. It exists before the server that handles them. */
final class StoreEvents implements BlockStore.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(StoreEvents.class);

  /** The losses of which the coordinator knows, and the repair epoch that it has assigned. */
  private record Report(long lossCount, long repairEpoch) {}

  private final EventLoop loop;
  private final AtomicBoolean spaceEventQueued = new AtomicBoolean();
  private final AtomicLong lossCount = new AtomicLong();
  private volatile Report report = new Report(0, -1);
  private Runnable spaceHandler = () -> {};
  private Runnable lossHandler = () -> {};

  StoreEvents(EventLoop loop) {
    this.loop = loop;
  }

  /** Sets the handlers. Call it on the loop. */
  void subscribe(Runnable onSpaceFreed, Runnable onDataLost) {
    spaceHandler = onSpaceFreed;
    lossHandler = onDataLost;
  }

  long getLossCount() {
    return lossCount.get();
  }

  /** Records that {@code repairEpoch} includes the first {@code count} losses of this process. */
  void markReported(long count, long repairEpoch) {
    report = new Report(count, repairEpoch);
  }

  long getReportedLossCount() {
    return report.lossCount;
  }

  boolean isEveryLossReported() {
    return lossCount.get() == report.lossCount;
  }

  /** Returns the repair epoch that includes every loss so far, or -1 if it is not known yet. */
  long getRepairEpoch() {
    Report current = report;
    return lossCount.get() == current.lossCount ? current.repairEpoch : -1;
  }

  @Override
  public void onSpaceFreed() {
    if (spaceEventQueued.compareAndSet(false, true)) {
      loop.execute(
          () -> {
            spaceEventQueued.set(false);
            spaceHandler.run();
          });
    }
  }

  @Override
  public void onDataLost(String reason) {
    LOG.warn("Lost blocks, which the other copies will restore: {}", reason);
    requestRepair();
  }

  @Override
  public void onBlocksReturned(String reason) {
    LOG.info("Checking the copies of blocks that are readable again: {}", reason);
    requestRepair();
  }

  /** The coordinator raises this server's repair epoch whenever the count rises. */
  private void requestRepair() {
    lossCount.incrementAndGet();
    loop.execute(() -> lossHandler.run());
  }
}
