package io.faro.client;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * Writes the output of one map attempt. No method blocks; {@link BlockingWriter} does. One thread
 * at a time writes, and any thread may close. Futures fail with a {@link FaroException}, and may
 * complete on the client's event loop. An {@link Error} in any method fails the attempt.
 */
public interface MapWriter extends AutoCloseable {
  /**
   * Declares about how many bytes the attempt writes, which decides over how many servers they
   * spread. Optional. It has no effect after the first write, or if the {@link ShuffleSpec} has no
   * map count.
   */
  default void expectBytes(long byteCount) {}

  /**
   * Appends a copy of the remaining bytes of {@code data} to {@code partition}, and consumes them.
   * Call boundaries are not preserved. It always accepts the bytes, so memory is bounded only if
   * the caller stops while {@link #isWritable} is false.
   */
  void write(int partition, ByteBuffer data);

  /**
   * Declares that {@code partition} gets no more bytes. Optional: directly after the partition's
   * last write, it saves the empty terminator block that the commit might otherwise send.
   */
  void finishPartition(int partition);

  /** Returns false while the unacknowledged bytes exceed their limit, and after a failure. */
  boolean isWritable();

  /** Returns a future that completes when {@link #isWritable} is true. */
  CompletableFuture<Void> whenWritable();

  /** Returns the off-heap bytes that this writer holds. */
  long getBufferedBytes();

  /**
   * Pushes every buffered byte. The future completes when all are saved and their memory is free.
   */
  CompletableFuture<Void> flush();

  /**
   * Ends every partition. The future completes when every block is saved; the driver then decides
   * whether this attempt is the committed one of its map.
   */
  CompletableFuture<MapCommit> commit();

  /** Aborts the attempt unless its commit has completed, and frees its memory. Idempotent. */
  @Override
  void close();
}
