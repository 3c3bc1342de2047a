package io.faro.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Reads the streams of a {@link ShuffleReader} one after another. A failure is always an exception,
 * never an end of stream, and every later call repeats it. One thread reads at a time; any thread
 * may close it, also during a read.
 */
public final class BlockingReader implements AutoCloseable {
  private static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0);

  private final ShuffleReader reader;
  private final Runnable cancellationCheck;

  /** Held while the memory of a batch is in use, and never during a wait. */
  private final ReentrantLock lock = new ReentrantLock();

  private @Nullable CompletableFuture<Optional<BlockBatch>> pendingBatch;
  private @Nullable BlockBatch batch;
  private ByteBuffer payload = NO_BYTES;
  private boolean inLastBlock = true;
  private boolean closed;
  private long attemptId = -1;
  private int partition = -1;
  private long byteCount;
  private long blockCount;
  private long waitNanos;

  public BlockingReader(ShuffleReader reader) {
    this(reader, () -> {});
  }

  /** Creates a reader whose waits run {@code cancellationCheck}, as in {@link Blocking#await}. */
  public BlockingReader(ShuffleReader reader, Runnable cancellationCheck) {
    this.reader = reader;
    this.cancellationCheck = cancellationCheck;
  }

  /** Skips the rest of the current stream and moves to the next. Returns false after the last. */
  public boolean nextStream() throws IOException {
    lock.lock();
    try {
      while (!inLastBlock) {
        nextBlock();
      }
      return nextBlock();
    } finally {
      lock.unlock();
    }
  }

  /** Returns the attempt of the current stream. */
  public long getAttemptId() {
    return attemptId;
  }

  /** Returns the partition of the current stream. */
  public int getPartition() {
    return partition;
  }

  /** Returns the bytes of the current stream. Closing the result has no effect. */
  public InputStream openStream() {
    return new PayloadStream(false);
  }

  /** Returns the bytes of all remaining streams, concatenated. Closing the result has no effect. */
  public InputStream openConcatenatedStreams() {
    return new PayloadStream(true);
  }

  /** Returns the payload bytes of the blocks reached so far. */
  public long getByteCount() {
    return byteCount;
  }

  public long getBlockCount() {
    return blockCount;
  }

  /** Returns the time that this reader's calls have blocked. */
  public long getWaitNanos() {
    return waitNanos;
  }

  @Override
  public void close() {
    lock.lock();
    try {
      closed = true;
      inLastBlock = false;
      releaseBatch();
      if (pendingBatch != null) {
        pendingBatch.thenAccept(result -> result.ifPresent(BlockBatch::close));
        pendingBatch = null;
      }
    } finally {
      lock.unlock();
    }
    reader.close();
  }

  private boolean nextBlock() throws IOException {
    checkOpen();
    while (batch == null || !batch.nextBlock()) {
      releaseBatch();
      batch = awaitBatch().orElse(null);
      if (batch == null) {
        return false;
      }
    }
    payload = batch.getPayload();
    inLastBlock = batch.isLast();
    attemptId = batch.getAttemptId();
    partition = batch.getPartition();
    byteCount += payload.remaining();
    blockCount++;
    return true;
  }

  /** An interrupted wait keeps its future, so that a later call skips no batch. */
  private Optional<BlockBatch> awaitBatch() throws IOException {
    if (pendingBatch == null) {
      pendingBatch = reader.readBatch();
    }
    CompletableFuture<Optional<BlockBatch>> awaitedBatch = pendingBatch;
    Optional<BlockBatch> result;
    long startNanos = System.nanoTime();
    lock.unlock();
    try {
      result = Blocking.await(awaitedBatch, cancellationCheck);
    } finally {
      lock.lock();
      waitNanos += System.nanoTime() - startNanos;
    }
    // A close during the wait has freed the batch.
    checkOpen();
    pendingBatch = null;
    return result;
  }

  private void checkOpen() throws FaroException {
    if (closed) {
      throw new FaroException("the reader is closed");
    }
  }

  private void releaseBatch() {
    payload = NO_BYTES;
    if (batch != null) {
      batch.close();
      batch = null;
    }
  }

  private final class PayloadStream extends InputStream {
    private final boolean concatenated;

    PayloadStream(boolean concatenated) {
      this.concatenated = concatenated;
    }

    @Override
    public int read() throws IOException {
      lock.lock();
      try {
        return fillPayload() ? payload.get() & 0xFF : -1;
      } finally {
        lock.unlock();
      }
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      Objects.checkFromIndexSize(offset, length, target.length);
      if (length == 0) {
        return 0;
      }
      lock.lock();
      try {
        if (!fillPayload()) {
          return -1;
        }
        int count = Math.min(length, payload.remaining());
        payload.get(target, offset, count);
        return count;
      } finally {
        lock.unlock();
      }
    }

    @Override
    public int available() {
      return payload.remaining();
    }

    private boolean fillPayload() throws IOException {
      while (!payload.hasRemaining()) {
        if ((inLastBlock && !concatenated) || !nextBlock()) {
          return false;
        }
      }
      return true;
    }
  }
}
