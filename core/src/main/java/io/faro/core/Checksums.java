package io.faro.core;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The CRC32C of frames and files. */
public final class Checksums {
  private Checksums() {}

  /** Returns the checksum of the first {@code length} bytes. */
  public static int computeCrc32c(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }

  /** Returns the checksum of a range of {@code buffer}, whose position does not change. */
  public static int computeCrc32c(ByteBuffer buffer, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(buffer.slice(offset, length));
    return (int) crc.getValue();
  }
}
