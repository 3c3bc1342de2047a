package io.faro.testing.harness;

import io.faro.storage.file.FileAccess;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Limits the sum of reads and writes, over all files, to the bandwidth of one slow disk. */
public final class ThrottledFileAccess implements FileAccess {
  /** Concurrent transfers alternate in slices of this size, as requests in a device queue do. */
  private static final int SLICE_BYTES = 64 << 10;

  /** The bandwidth of this much idle time is kept, which compensates for late thread wake-ups. */
  private static final long MAX_CREDIT_NANOS = 10_000_000;

  private final FileAccess delegate;
  private final long bytesPerSecond;
  private long busyUntilNanos = System.nanoTime();

  public ThrottledFileAccess(FileAccess delegate, long bytesPerSecond) {
    this.delegate = delegate;
    this.bytesPerSecond = bytesPerSecond;
  }

  @Override
  public OpenFile open(Path file, Mode mode) throws IOException {
    OpenFile openFile = delegate.open(file, mode);
    return new OpenFile() {
      @Override
      public void read(ByteBuffer destination, long position) throws IOException {
        awaitTransfer(destination.remaining());
        openFile.read(destination, position);
      }

      @Override
      public void write(ByteBuffer source, long position) throws IOException {
        awaitTransfer(source.remaining());
        openFile.write(source, position);
      }

      @Override
      public void sync() throws IOException {
        openFile.sync();
      }

      @Override
      public long getSize() throws IOException {
        return openFile.getSize();
      }

      @Override
      public void close() throws IOException {
        openFile.close();
      }
    };
  }

  @Override
  public List<String> list(Path directory) throws IOException {
    return delegate.list(directory);
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    delegate.rename(source, target);
  }

  @Override
  public void delete(Path file) throws IOException {
    delegate.delete(file);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    delegate.syncDirectory(directory);
  }

  @Override
  public Space getSpace(Path directory) throws IOException {
    return delegate.getSpace(directory);
  }

  @Override
  public Closeable lockDirectory(Path directory) throws IOException {
    return delegate.lockDirectory(directory);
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
