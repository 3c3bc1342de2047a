package io.faro.client.internal.write;

import io.faro.client.ClientSettings;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The off-heap memory that all writers of a client share. A writer may use its whole buffer until
 * they together exceed the total. From then on it has an equal share of the total, so no writer
 * ever waits for another. Thread-safe.
 */
public final class WriteMemory {
  /** The lowest {@code write.buffer-size}. */
  private static final long MIN_SHARE_BYTES = 1 << 20;

  private final long writerBytes;
  private final long totalBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicInteger writerCount = new AtomicInteger();

  /** Creates the default total. */
  public WriteMemory(long writerBytes) {
    this(writerBytes, ClientSettings.computeDefaultTotalWriteBufferBytes());
  }

  public WriteMemory(long writerBytes, long totalBytes) {
    this.writerBytes = writerBytes;
    this.totalBytes = totalBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  boolean isExhausted() {
    return usedBytes.get() > totalBytes;
  }

  /** Returns the limit of a writer that has found the memory exhausted. */
  long getShareBytes() {
    return Math.min(
        writerBytes, Math.max(MIN_SHARE_BYTES, totalBytes / Math.max(1, writerCount.get())));
  }

  /** {@code byteCount} is negative for a release. */
  void addUsedBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }

  void addWriter() {
    writerCount.incrementAndGet();
  }

  void removeWriter() {
    writerCount.decrementAndGet();
  }
}
