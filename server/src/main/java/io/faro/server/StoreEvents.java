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

  private final EventLoop loop;
  private final AtomicBoolean spaceEventQueued = new AtomicBoolean();
  private final AtomicLong lossCount = new AtomicLong();
  private long reportedLossCount;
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

  /** Records that the coordinator knows of {@code count} losses. Call it on the loop. */
  void markReported(long count) {
    reportedLossCount = count;
  }

  /** Call it on the loop. */
  long getReportedLossCount() {
    return reportedLossCount;
  }

  /** Call it on the loop. */
  boolean isEveryLossReported() {
    return lossCount.get() == reportedLossCount;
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
  void requestRepair() {
    lossCount.incrementAndGet();
    loop.execute(() -> lossHandler.run());
  }
}
