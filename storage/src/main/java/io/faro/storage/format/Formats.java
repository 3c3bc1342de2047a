package io.faro.storage.format;

import io.faro.core.Checksums;
import io.faro.core.FeatureLevel;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * What the disk formats share. Each structure starts with an int32 magic number, an int32 CRC32C of
 * its remaining bytes, and an int8 format version: the feature level that is needed to read it.
 *
 * <p>Integers are big-endian. A list is an int32 count followed by its elements, and a string is a
 * list of UTF-8 bytes. A valid checksum with an unknown version refuses the start. The identity
 * files and the checkpoint are replaced by syncing {@code NAME.tmp}, renaming it and syncing the
 * directory.
 */
final class Formats {
  static final int PREFIX_BYTES = 9;
  static final int CHECKSUM_OFFSET = 4;
  static final int VERSION_OFFSET = 8;

  private Formats() {}

  /** Returns a buffer that is positioned after the prefix. */
  static ByteBuffer allocate(int magic, int maxBodyBytes) {
    return allocate(magic, FeatureLevel.V0_2_1, maxBodyBytes);
  }

  /** As the other method, for a structure that a release before {@code level} must refuse. */
  static ByteBuffer allocate(int magic, FeatureLevel level, int maxBodyBytes) {
    return ByteBuffer.allocate(PREFIX_BYTES + maxBodyBytes)
        .putInt(magic)
        .putInt(0)
        .put((byte) level.getNumber());
  }

  /** Flips {@code buffer} and stores its checksum. */
  static ByteBuffer seal(ByteBuffer buffer, int salt) {
    buffer.flip();
    return buffer.putInt(CHECKSUM_OFFSET, computeSealChecksum(buffer) ^ salt);
  }

  /** Checks the prefix of {@code buffer} and applies {@code decoder} to the body. */
  static <T> T decode(ByteBuffer buffer, int magic, int salt, Function<ByteBuffer, T> decoder)
      throws CorruptDataException {
    checkMagic(buffer, magic);
    checkSeal(buffer, computeSealChecksum(buffer) ^ salt);
    try {
      return decoder.apply(buffer.slice(PREFIX_BYTES, buffer.limit() - PREFIX_BYTES));
    } catch (BufferUnderflowException | IllegalArgumentException e) {
      throw newMalformedException(e);
    }
  }

  static void checkMagic(ByteBuffer prefix, int magic) throws CorruptDataException {
    if (prefix.limit() < PREFIX_BYTES || prefix.getInt(0) != magic) {
      throw new CorruptDataException("wrong magic number");
    }
  }

  /** Checks the checksum and then the version, which only a valid checksum makes credible. */
  static void checkSeal(ByteBuffer prefix, int actualChecksum) throws CorruptDataException {
    if (prefix.getInt(CHECKSUM_OFFSET) != actualChecksum) {
      throw new CorruptDataException("checksum mismatch");
    }
    if (prefix.get(VERSION_OFFSET) != getFeatureLevel(prefix).getNumber()) {
      throw new UnsupportedFormatException(prefix.get(VERSION_OFFSET));
    }
  }

  static FeatureLevel getFeatureLevel(ByteBuffer prefix) {
    return FeatureLevel.fromNumber(prefix.get(VERSION_OFFSET));
  }

  static CorruptDataException newMalformedException(RuntimeException cause) {
    return new CorruptDataException("malformed content: " + cause, cause);
  }

  static <T> List<T> getList(ByteBuffer buffer, Function<ByteBuffer, T> elementDecoder) {
    List<T> elements = new ArrayList<>();
    for (int count = getLength(buffer); count > 0; count--) {
      elements.add(elementDecoder.apply(buffer));
    }
    return elements;
  }

  static byte[] getBytes(ByteBuffer buffer) {
    byte[] bytes = new byte[getLength(buffer)];
    buffer.get(bytes);
    return bytes;
  }

  static void putBytes(ByteBuffer buffer, byte[] bytes) {
    buffer.putInt(bytes.length).put(bytes);
  }

  static String getString(ByteBuffer buffer) {
    return new String(getBytes(buffer), StandardCharsets.UTF_8);
  }

  static void putString(ByteBuffer buffer, String text) {
    putBytes(buffer, text.getBytes(StandardCharsets.UTF_8));
  }

  static void putBoolean(ByteBuffer buffer, boolean value) {
    buffer.put((byte) (value ? 1 : 0));
  }

  private static int getLength(ByteBuffer buffer) {
    int length = buffer.getInt();
    if (length < 0 || length > buffer.remaining()) {
      throw new IllegalArgumentException(
          "length " + length + " is outside the remaining " + buffer.remaining() + " bytes");
    }
    return length;
  }

  private static int computeSealChecksum(ByteBuffer buffer) {
    return Checksums.computeCrc32c(buffer, VERSION_OFFSET, buffer.limit() - VERSION_OFFSET);
  }
}
