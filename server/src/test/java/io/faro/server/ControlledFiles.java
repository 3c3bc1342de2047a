package io.faro.server;

import io.faro.storage.file.ForwardingFileAccess;
import io.faro.storage.file.LocalFileAccess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Local files whose reads and segment writes a test can block or fail. */
final class ControlledFiles extends ForwardingFileAccess {
  static final long CAPACITY_BYTES = 10L << 30;

  private volatile long freeBytes = CAPACITY_BYTES;
  private final AtomicLong allowedWriteBytes = new AtomicLong();
  private volatile CompletableFuture<Void> unblocked = CompletableFuture.completedFuture(null);
  private volatile Runnable beforeRead = () -> {};
  private volatile boolean failing;
  private volatile boolean failingReads;
  private volatile long badOffset = -1;

  ControlledFiles() {
    super(new LocalFileAccess(false));
  }

  void blockSegmentWrites() {
    blockSegmentWritesAfter(0);
  }

  /** Releases the blocked writes, and blocks again after {@code byteCount} more bytes. */
  void blockSegmentWritesAfter(long byteCount) {
    CompletableFuture<Void> previous = unblocked;
    allowedWriteBytes.set(byteCount);
    unblocked = new CompletableFuture<>();
    previous.complete(null);
  }

  void unblockSegmentWrites() {
    unblocked.complete(null);
  }

  /** Blocks each read for at most {@code delay}, until the result is run. */
  Runnable delayReads(Duration delay) {
    CompletableFuture<Void> released = new CompletableFuture<>();
    beforeRead =
        () ->
            released.copy().completeOnTimeout(null, delay.toMillis(), TimeUnit.MILLISECONDS).join();
    return () -> released.complete(null);
  }

  void setFreeBytes(long byteCount) {
    freeBytes = byteCount;
  }

  @Override
  public Space getSpace(Path directory) {
    return new Space(CAPACITY_BYTES, freeBytes);
  }

  void setFailing(boolean failWrites) {
    failing = failWrites;
  }

  void setFailingReads(boolean failReads) {
    failingReads = failReads;
  }

  /** Fails each read of a segment that includes {@code offset}. */
  void setBadOffset(long offset) {
    badOffset = offset;
  }

  @Override
  public OpenFile open(Path path, Mode mode) throws IOException {
    return new ForwardingFile(super.open(path, mode)) {
      @Override
      public void read(ByteBuffer destination, long position) throws IOException {
        beforeRead.run();
        if (failingReads
            || (mode == Mode.BULK_READ
                && position <= badOffset
                && badOffset < position + destination.remaining())) {
          throw new IOException("injected read error");
        }
        super.read(destination, position);
      }

      @Override
      public void write(ByteBuffer source, long position) throws IOException {
        CompletableFuture<Void> barrier = unblocked;
        if (mode == Mode.BULK_WRITE && allowedWriteBytes.addAndGet(-source.remaining()) < 0) {
          barrier.join();
        }
        if (failing) {
          throw new IOException("injected write error");
        }
        super.write(source, position);
      }
    };
  }
}
