package io.faro.spark.codec;

import java.io.IOException;
import java.io.InputStream;
import org.apache.spark.serializer.SerializerManager;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a concatenation of outputs in the {@link ChunkFormat}. Call {@link #nextStream} before
 * reading each serialization stream. Not thread-safe.
 *
 * <p>It never throws {@link java.io.EOFException}, which Spark takes for the end of the records.
 */
public final class ChunkDecoder extends InputStream {
  /** No codec or cipher expands a chunk this much. */
  private static final int MAX_STORED_BYTES = 2 * ChunkFormat.MAX_CHUNK_BYTES;

  private static final int END_OF_INPUT = -1;
  private static final int NO_HEADER = -2;

  private final @Nullable Compressor compressor;
  private final @Nullable SerializerManager encryptor;
  private final InputStream source;
  private final boolean mergesStreams;
  private final ByteArray stored = new ByteArray();
  private final ByteArray decrypted = new ByteArray();
  private final ByteArray decompressed = new ByteArray();
  private ByteArray current = stored;
  private int position;
  private int nextHeader = NO_HEADER;

  /**
   * Creates a decoder of {@code source}.
   *
   * @param mergesStreams whether to present all serialization streams as one
   */
  public ChunkDecoder(ChunkFormat format, InputStream source, boolean mergesStreams) {
    this.compressor = format.getCompressor();
    this.encryptor = format.getEncryptor();
    this.source = source;
    this.mergesStreams = mergesStreams;
  }

  /** Moves to the next serialization stream, or returns false if there is none. */
  public boolean nextStream() throws IOException {
    if (hasRemaining()) {
      throw new IOException("the deserializer stopped before the end of its shuffle stream");
    }
    if (peekHeader() == END_OF_INPUT) {
      return false;
    }
    decodeChunk();
    return true;
  }

  @Override
  public int read() throws IOException {
    return hasRemaining() ? current.getBytes()[position++] & 0xFF : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    if (!hasRemaining()) {
      return -1;
    }
    int count = Math.min(length, current.getLength() - position);
    System.arraycopy(current.getBytes(), position, target, offset, count);
    position += count;
    return count;
  }

  private boolean hasRemaining() throws IOException {
    while (position == current.getLength()) {
      int header = peekHeader();
      boolean startsStream = (header & ChunkFormat.STREAM_START) != 0;
      // Nothing has been decoded before the first call of nextStream.
      if (header == END_OF_INPUT || (startsStream && (!mergesStreams || position == 0))) {
        return false;
      }
      decodeChunk();
    }
    return true;
  }

  private int peekHeader() throws IOException {
    if (nextHeader == NO_HEADER) {
      int firstByte = source.read();
      nextHeader = firstByte < 0 ? END_OF_INPUT : readVarint(firstByte);
    }
    return nextHeader;
  }

  private void decodeChunk() throws IOException {
    int header = nextHeader;
    nextHeader = NO_HEADER;
    boolean isCompressed = (header & ChunkFormat.COMPRESSED) != 0;
    int plainLength = isCompressed ? readVarint(source.read()) : 0;
    int storedLength = header >>> ChunkFormat.FLAG_BITS;
    checkChunk(storedLength <= MAX_STORED_BYTES && plainLength <= ChunkFormat.MAX_CHUNK_BYTES);
    stored.setLength(storedLength);
    checkChunk(source.readNBytes(stored.getBytes(), 0, storedLength) == storedLength);
    current = stored;
    if (encryptor != null) {
      decrypted.setLength(storedLength);
      try (InputStream input = encryptor.wrapForEncryption(stored.openInput())) {
        decrypted.setLength(input.readNBytes(decrypted.getBytes(), 0, storedLength));
      }
      current = decrypted;
    }
    if (isCompressed) {
      decompressed.setLength(plainLength);
      checkChunk(compressor != null && compressor.decompress(current, decompressed) == plainLength);
      current = decompressed;
    }
    position = 0;
  }

  private int readVarint(int firstByte) throws IOException {
    int value = 0;
    for (int next = firstByte, shift = 0; ; next = source.read(), shift += 7) {
      checkChunk(next >= 0 && shift <= 21);
      value |= (next & 0x7F) << shift;
      if (next <= 0x7F) {
        return value;
      }
    }
  }

  private static void checkChunk(boolean valid) throws IOException {
    if (!valid) {
      throw new IOException("a shuffle chunk is truncated or has an invalid header");
    }
  }
}
