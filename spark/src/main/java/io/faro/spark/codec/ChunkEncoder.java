package io.faro.spark.codec;

import static io.faro.spark.codec.ChunkFormat.MAX_CHUNK_BYTES;

import io.faro.client.engine.PartitionEncoder;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.zip.CRC32C;
import org.apache.spark.serializer.SerializerManager;
import org.jspecify.annotations.Nullable;

/** Encodes the output of one map attempt in the {@link ChunkFormat}. Not thread-safe. */
public final class ChunkEncoder extends PartitionEncoder {
  /** Receives each partition's encoded bytes in order. */
  public interface Sink {
    /**
     * Consumes one chunk.
     *
     * @param savedBytes about how much larger the chunk would be without the column layout
     * @param last whether the partition gets no further bytes
     */
    void write(int partition, ByteBuffer chunk, int savedBytes, boolean last) throws IOException;

    /** See {@link io.faro.client.MapWriter#expectBytes}. */
    default void expectBytes(long byteCount) {}
  }

  /** Where the content of each array begins. The header is written before it, without a copy. */
  private static final int START = ChunkFormat.MAX_HEADER_BYTES;

  /** One layout of the current chunk, and its compressed form. */
  private final class Layout {
    final ByteArray plain = new ByteArray();
    final ByteArray compressed = new ByteArray();
    ByteArray smallest = plain;

    /** Returns the length of the smaller form. */
    int compress() throws IOException {
      smallest = plain;
      if (compressor != null) {
        compressor.compress(plain, compressed, START);
        // The header of a compressed chunk is longer.
        smallest = compressed.getLength() + 2 < plain.getLength() ? compressed : plain;
      }
      return smallest.getLength() - START;
    }
  }

  private final @Nullable Compressor compressor;
  private final @Nullable SerializerManager encryptor;
  private final @Nullable ColumnEncoder columnEncoder;
  private final Sink sink;
  private final Layout rows = new Layout();
  private final Layout columns = new Layout();
  private final LayoutSelector selector = new LayoutSelector();
  private final RowBoundaries boundaries = new RowBoundaries();
  private final ByteArray encrypted = new ByteArray();
  private final ByteArray header = new ByteArray();
  private final CRC32C checksum = new CRC32C();
  private final BitSet startedStreams = new BitSet();

  public ChunkEncoder(ChunkFormat format, Sink sink) {
    super(sink::expectBytes);
    this.compressor = format.getCompressor();
    this.encryptor = format.getEncryptor();
    this.columnEncoder =
        format.getFieldCount().isPresent()
            ? new ColumnEncoder(format.getFieldCount().getAsInt(), columns.plain)
            : null;
    this.sink = sink;
    rows.plain.setLength(START);
  }

  @Override
  public void append(byte[] source, int offset, int length) throws IOException {
    while (length > MAX_CHUNK_BYTES - getPlainLength()) {
      // Bytes that fit in a chunk stay together, because they are usually whole records.
      int count = length > MAX_CHUNK_BYTES ? MAX_CHUNK_BYTES - getPlainLength() : 0;
      rows.plain.write(source, offset, count);
      offset += count;
      length -= count;
      emitChunk(false);
    }
    rows.plain.write(source, offset, length);
  }

  @Override
  public void finishPartition(boolean last) throws IOException {
    if (getPlainLength() > 0) {
      emitChunk(last);
    }
  }

  /** Declares that the next bytes of every partition begin a new serialization stream. */
  public void restartStreams() {
    startedStreams.clear();
  }

  private int getPlainLength() {
    return rows.plain.getLength() - START;
  }

  private void emitChunk(boolean last) throws IOException {
    int partition = getPartition();
    Layout layout = compressChunk();
    ByteArray stored = layout.smallest;
    int flags =
        (startedStreams.get(partition) ? 0 : ChunkFormat.STREAM_START)
            | (stored == layout.compressed ? ChunkFormat.COMPRESSED : 0)
            | (layout == columns ? ChunkFormat.COLUMNS : 0);
    startedStreams.set(partition);
    int savedBytes =
        layout == columns
            ? selector.estimateRowLayoutBytes(getPlainLength()) - (stored.getLength() - START)
            : 0;
    if (encryptor != null) {
      encrypted.setLength(START);
      try (OutputStream output = encryptor.wrapForEncryption(encrypted)) {
        stored.writeTo(output, START);
      }
      stored = encrypted;
    }
    header.setLength(0);
    header.writeVarint((stored.getLength() - START) << ChunkFormat.FLAG_BITS | flags);
    if ((flags & ChunkFormat.COMPRESSED) != 0) {
      header.writeVarint(layout.plain.getLength() - START);
    }
    ByteBuffer chunk = addHeaderAndChecksum(stored);
    rows.plain.setLength(START);
    sink.write(partition, chunk, Math.max(0, savedBytes), last);
  }

  private ByteBuffer addHeaderAndChecksum(ByteArray stored) {
    int start = START - header.getLength();
    int end = stored.extend(Integer.BYTES);
    byte[] bytes = stored.getBytes();
    System.arraycopy(header.getBytes(), 0, bytes, start, header.getLength());
    checksum.reset();
    checksum.update(bytes, start, end - start);
    ByteArray.setInt(bytes, end, (int) checksum.getValue());
    return ByteBuffer.wrap(bytes, start, stored.getLength() - start);
  }

  /** Returns the layout to store. */
  private Layout compressChunk() throws IOException {
    if (columnEncoder == null || !findRows(columnEncoder)) {
      rows.compress();
      return rows;
    }
    int plainBytes = getPlainLength();
    boolean isSample = selector.addChunk(plainBytes);
    if (!isSample && !selector.prefersColumns()) {
      rows.compress();
      return rows;
    }
    int columnBytes = compressColumns(columnEncoder);
    if (!isSample && selector.isClearlySmaller(plainBytes, columnBytes)) {
      return columns;
    }
    int rowBytes = rows.compress();
    selector.recordSample(plainBytes, rowBytes, columnBytes);
    return columnBytes < rowBytes ? columns : rows;
  }

  /** Returns whether the chunk has a whole row. */
  private boolean findRows(ColumnEncoder encoder) {
    int partition = getPartition();
    byte[] bytes = rows.plain.getBytes();
    int end = rows.plain.getLength();
    int tailOffset =
        encoder.findRows(rows.plain, boundaries.skipOpenRow(partition, bytes, START, end));
    boundaries.addTail(partition, bytes, tailOffset, end);
    return encoder.getRowCount() > 0;
  }

  private int compressColumns(ColumnEncoder encoder) throws IOException {
    columns.plain.setLength(START);
    encoder.writeColumns(START, rows.plain.getLength());
    // The decoder accepts no longer columns.
    return columns.plain.getLength() - START > MAX_CHUNK_BYTES
        ? Integer.MAX_VALUE
        : columns.compress();
  }
}
