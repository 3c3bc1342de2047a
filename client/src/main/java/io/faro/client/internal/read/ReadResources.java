package io.faro.client.internal.read;

import io.faro.client.ClientSettings;
import io.faro.client.internal.connection.HedgePolicy;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What all reads of a client share: the hedging budgets, and the memory for blocks. Confined to the
 * client's loop, except for {@link #releaseMemory}.
 */
public final class ReadResources {
  final HedgePolicy locateHedging = new HedgePolicy();
  final HedgePolicy fetchHedging = new HedgePolicy();

  private final long capacityBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  public ReadResources(ClientSettings settings) {
    this.capacityBytes = settings.totalReadBufferBytes();
  }

  long getFreeBytes() {
    return Math.max(0, capacityBytes - reservedBytes.get());
  }

  /** Accounts for {@code byteCount} bytes, even if fewer are free. */
  void reserveMemory(long byteCount) {
    reservedBytes.addAndGet(byteCount);
  }

  void releaseMemory(long byteCount) {
    reservedBytes.addAndGet(-byteCount);
  }
}
