package io.faro.testing.harness;

import io.faro.storage.file.FileAccess;
import io.faro.storage.file.ForwardingFileAccess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/** Limits the sum of reads and writes, over all files, to the bandwidth of one slow disk. */
public final class ThrottledFileAccess extends ForwardingFileAccess {
  /** Concurrent transfers alternate in slices of this size, as requests in a device queue do. */
  private static final int SLICE_BYTES = 64 << 10;

  /** The bandwidth of this much idle time is kept, which compensates for late thread wake-ups. */
  private static final long MAX_CREDIT_NANOS = 10_000_000;

  private final long bytesPerSecond;
  private long busyUntilNanos = System.nanoTime();

  public ThrottledFileAccess(FileAccess delegate, long bytesPerSecond) {
    super(delegate);
    this.bytesPerSecond = bytesPerSecond;
  }

  @Override
  public OpenFile open(Path file, Mode mode) throws IOException {
    return new ForwardingFile(super.open(file, mode)) {
      @Override
      public void read(ByteBuffer destination, long position) throws IOException {
        awaitTransfer(destination.remaining());
        super.read(destination, position);
      }

      @Override
      public void write(ByteBuffer source, long position) throws IOException {
        awaitTransfer(source.remaining());
        super.write(source, position);
      }
    };
  }

  private void awaitTransfer(int byteCount) {
    for (int remaining = byteCount; remaining > 0; remaining -= SLICE_BYTES) {
      long endNanos = reserveSlice(Math.min(remaining, SLICE_BYTES));
      while (endNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(endNanos - System.nanoTime());
      }
    }
  }

  /** Returns the time at which the transfer of {@code byteCount} bytes ends. */
  private synchronized long reserveSlice(int byteCount) {
    long startNanos = Math.max(busyUntilNanos, System.nanoTime() - MAX_CREDIT_NANOS);
    busyUntilNanos = startNanos + byteCount * 1_000_000_000L / bytesPerSecond;
    return busyUntilNanos;
  }
}
