package io.faro.storage;

import io.faro.core.runtime.Platform;
import io.netty.buffer.ByteBufAllocator;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the parts of one store share. Thread-safe. */
final class StoreContext {
  private static final Logger LOG = LoggerFactory.getLogger(StoreContext.class);

  final StoreLock lock = new StoreLock();
  final StorageSettings settings;
  final Platform platform;
  final ByteBufAllocator allocator;
  final ReadAheadCache readAhead;
  final LongAdder appendedBlockCount = new LongAdder();
  final LongAdder flushedBytes = new LongAdder();
  final LongAdder relocatedBytes = new LongAdder();
  final LongAdder memoryReadBytes = new LongAdder();
  final LongAdder diskReadBytes = new LongAdder();
  final LongAdder dataLossCount = new LongAdder();
  private final BlockStore.Listener listener;

  StoreContext(
      StorageSettings settings,
      Platform platform,
      ByteBufAllocator allocator,
      BlockStore.Listener listener) {
    this.settings = settings;
    this.platform = platform;
    this.allocator = allocator;
    this.readAhead = new ReadAheadCache(settings.indexCacheBytes());
    this.listener = listener;
  }

  void reportSpaceFreed() {
    lock.defer(listener::onSpaceFreed);
  }

  void reportDataLoss(String reason) {
    dataLossCount.increment();
    lock.defer(
        () -> {
          LOG.warn("Stored blocks are unreadable: {}", reason);
          listener.onDataLost(reason);
        });
  }
}
