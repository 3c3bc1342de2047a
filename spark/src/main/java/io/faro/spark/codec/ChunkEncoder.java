package io.faro.spark.codec;

import java.io.IOException;
import java.io.OutputStream;
import java.util.BitSet;
import org.apache.spark.serializer.SerializerManager;
import org.jspecify.annotations.Nullable;

/** Encodes the output of one map attempt in the {@link ChunkFormat}. Not thread-safe. */
public final class ChunkEncoder {
  /** Receives each partition's encoded bytes in order. */
  public interface Sink {
    /** If {@code last}, the partition gets no further bytes. */
    void write(int partition, byte[] bytes, int length, boolean last) throws IOException;

    /** Announces the uncompressed size of the next pass over the partitions. */
    default void expectBytes(long byteCount, boolean last) {}
  }

  private final @Nullable Compressor compressor;
  private final @Nullable SerializerManager encryptor;
  private final Sink sink;
  private final ByteArray plain = new ByteArray();
  private final ByteArray compressed = new ByteArray();
  private final ByteArray encrypted = new ByteArray();
  private final ByteArray chunk = new ByteArray();
  private final BitSet startedStreams = new BitSet();
  private int partition;

  public ChunkEncoder(ChunkFormat format, Sink sink) {
    this.compressor = format.getCompressor();
    this.encryptor = format.getEncryptor();
    this.sink = sink;
  }

  /** See {@link Sink#expectBytes}. */
  public void expectBytes(long byteCount, boolean last) {
    sink.expectBytes(byteCount, last);
  }

  public void startPartition(int newPartition) {
    partition = newPartition;
  }

  public void append(byte[] source, int offset, int length) throws IOException {
    if (plain.getLength() + length > ChunkFormat.MAX_CHUNK_BYTES) {
      emitChunk(false);
    }
    plain.write(source, offset, length);
  }

  /** Emits the rest of what was appended. If {@code last}, the partition is not started again. */
  public void finishPartition(boolean last) throws IOException {
    emitChunk(last);
  }

  /** Declares that the next bytes of every partition begin a new serialization stream. */
  public void restartStreams() {
    startedStreams.clear();
  }

  private void emitChunk(boolean last) throws IOException {
    int flags = startedStreams.get(partition) ? 0 : ChunkFormat.STREAM_START;
    startedStreams.set(partition);
    ByteArray stored = plain;
    if (compressor != null) {
      compressor.compress(plain, compressed);
      if (compressed.getLength() < plain.getLength()) {
        stored = compressed;
        flags |= ChunkFormat.COMPRESSED;
      }
    }
    if (encryptor != null) {
      encrypted.setLength(0);
      try (OutputStream output = encryptor.wrapForEncryption(encrypted)) {
        stored.writeTo(output);
      }
      stored = encrypted;
    }
    chunk.setLength(0);
    writeVarint(stored.getLength() << ChunkFormat.FLAG_BITS | flags);
    if ((flags & ChunkFormat.COMPRESSED) != 0) {
      writeVarint(plain.getLength());
    }
    stored.writeTo(chunk);
    plain.setLength(0);
    sink.write(partition, chunk.getBytes(), chunk.getLength(), last);
  }

  private void writeVarint(int value) {
    for (; value > 0x7F; value >>>= 7) {
      chunk.write(value | 0x80);
    }
    chunk.write(value);
  }
}
