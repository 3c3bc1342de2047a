package io.faro.client;

import io.faro.core.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A {@link MapWriter} whose calls wait, which bounds its memory for writes of any length. */
public final class BlockingWriter implements AutoCloseable {
  private final MapWriter writer;
  private final Runnable cancellationCheck;

  public BlockingWriter(MapWriter writer) {
    this(writer, () -> {});
  }

  /** Creates a writer whose waits run {@code cancellationCheck}, as in {@link Blocking#await}. */
  public BlockingWriter(MapWriter writer, Runnable cancellationCheck) {
    this.writer = writer;
    this.cancellationCheck = cancellationCheck;
  }

  /** See {@link MapWriter#expectBytes}. */
  public void expectBytes(long byteCount) {
    writer.expectBytes(byteCount);
  }

  /** Appends bytes to {@code partition}. */
  public void write(int partition, byte[] data, int offset, int length) throws IOException {
    write(partition, ByteBuffer.wrap(data, offset, length));
  }

  /**
   * Appends and consumes the remaining bytes of {@code data}. If it throws after it has appended a
   * part of them, as for an interrupt, the attempt is aborted.
   */
  public void write(int partition, ByteBuffer data) throws IOException {
    int start = data.position();
    int limit = data.limit();
    try {
      do {
        if (!writer.isWritable()) {
          Blocking.await(writer.whenWritable(), cancellationCheck);
        }
        data.limit(data.position() + Math.min(data.remaining(), Limits.MAX_BLOCK_PAYLOAD_BYTES));
        writer.write(partition, data);
        data.limit(limit);
      } while (data.hasRemaining());
    } finally {
      data.limit(limit);
      if (data.position() > start && data.hasRemaining()) {
        writer.close();
      }
    }
  }

  /** See {@link MapWriter#finishPartition}. */
  public void finishPartition(int partition) {
    writer.finishPartition(partition);
  }

  /** See {@link MapWriter#getBufferedBytes}. */
  public long getBufferedBytes() {
    return writer.getBufferedBytes();
  }

  /** Returns when every buffered byte is saved and its memory is free. */
  public void flush() throws IOException {
    Blocking.await(writer.flush(), cancellationCheck);
  }

  /** Returns when every block is saved. */
  public MapCommit commit() throws IOException {
    return Blocking.await(writer.commit(), cancellationCheck);
  }

  /** Aborts the attempt unless it has committed. */
  @Override
  public void close() {
    writer.close();
  }
}
