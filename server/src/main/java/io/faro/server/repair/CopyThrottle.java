package io.faro.server.repair;

import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Platform;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Paces and counts the bytes that repair sends. Confined to the repair loop. */
final class CopyThrottle {
  private static final long MIN_BYTES_PER_SECOND = 1 << 20;
  private static final long MIN_MEASURED_BYTES = 4 << 20;

  private final Platform platform;
  private final EventLoop loop;
  private final LongSupplier bytesPerSecond;
  private final LongConsumer copiedBytesCounter;
  private long nextStartNanos;

  CopyThrottle(
      Platform platform,
      EventLoop loop,
      LongSupplier bytesPerSecond,
      LongConsumer copiedBytesCounter) {
    this.platform = platform;
    this.loop = loop;
    this.bytesPerSecond = bytesPerSecond;
    this.copiedBytesCounter = copiedBytesCounter;
    this.nextStartNanos = platform.getNanoTime();
  }

  /**
   * Peers have disks like this server's, so its bandwidth bounds what they can absorb. A process
   * whose {@code flushedBytes} are too few for a measurement takes the bandwidth of a peer.
   */
  static long computeRate(
      long maxBytesPerSecond, long ownBytesPerSecond, long flushedBytes, long peerBytesPerSecond) {
    long diskBytesPerSecond =
        Math.max(ownBytesPerSecond, flushedBytes < MIN_MEASURED_BYTES ? peerBytesPerSecond : 0);
    return diskBytesPerSecond <= 0
        ? maxBytesPerSecond
        : Math.min(maxBytesPerSecond, Math.max(MIN_BYTES_PER_SECOND, diskBytesPerSecond / 2));
  }

  /** Completes on the loop when {@code byteCount} bytes may be sent. */
  CompletableFuture<Void> acquire(int byteCount) {
    long nowNanos = platform.getNanoTime();
    long delayNanos = Math.max(0, nextStartNanos - nowNanos);
    nextStartNanos =
        nowNanos + delayNanos + byteCount * 1_000_000_000L / bytesPerSecond.getAsLong();
    CompletableFuture<Void> permitted = new CompletableFuture<>();
    loop.schedule(Duration.ofNanos(delayNanos), () -> permitted.complete(null));
    return permitted;
  }

  void recordCopied(int byteCount) {
    copiedBytesCounter.accept(byteCount);
  }
}
