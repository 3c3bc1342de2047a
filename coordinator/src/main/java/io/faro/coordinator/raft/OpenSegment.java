package io.faro.coordinator.raft;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last segment of a Ratis log, which Ratis refuses to read after a torn write. A segment is an
 * 8-byte header, entries (varint length, message, CRC32C of both), and zeros.
 */
final class OpenSegment {
  private static final Logger LOG = LoggerFactory.getLogger(OpenSegment.class);
  private static final int HEADER_BYTES = 8;
  private static final int SECTOR_BYTES = 512;

  private final Path file;
  private final byte[] content;
  private int dataEnd;
  private int validEnd = HEADER_BYTES;
  private int validEntryCount;

  OpenSegment(Path file) throws IOException {
    this.file = file;
    this.content = Files.readAllBytes(file);
    dataEnd = content.length;
    while (dataEnd > 0 && content[dataEnd - 1] == 0) {
      dataEnd--;
    }
    while (validEnd < dataEnd && isValidEntry(content, validEnd)) {
      validEnd = (int) findEntryEnd(content, validEnd);
      validEntryCount++;
    }
  }

  int getValidEntryCount() {
    return validEntryCount;
  }

  /**
   * Throws unless a crash explains the invalid entry, if there is one. A power loss can keep any
   * sectors of the last write, and leaves zeros in the others. That write has several entries only
   * in a group with peers, which also restore what is dropped.
   */
  void checkTailIsTorn(boolean hasPeers) throws IOException {
    if (validEnd >= dataEnd) {
      return;
    }
    int nextEntry = validEnd + 1;
    while (nextEntry < dataEnd && !isValidEntry(content, nextEntry)) {
      nextEntry++;
    }
    boolean torn =
        nextEntry < dataEnd
            ? hasPeers && hasUnwrittenSector(nextEntry)
            : findEntryEnd(content, validEnd) >= dataEnd || hasUnwrittenSector(dataEnd);
    if (!torn) {
      throw new IOException(
          "the entry at byte %d of %s fails its checksum, and other data follows it"
              .formatted(validEnd, file));
    }
  }

  void truncateInvalidTail() throws IOException {
    if (validEnd >= dataEnd) {
      return;
    }
    LOG.warn(
        "Dropping {} bytes from an invalid entry at byte {} of {}",
        dataEnd - validEnd,
        validEnd,
        file);
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.truncate(validEnd).force(true);
    }
  }

  /** Returns whether a sector that ends by {@code end} has only zeros after the valid entries. */
  private boolean hasUnwrittenSector(int end) {
    boolean zeros = true;
    for (int offset = validEnd; offset < end; offset++) {
      zeros &= content[offset] == 0;
      if ((offset + 1) % SECTOR_BYTES == 0) {
        if (zeros) {
          return true;
        }
        zeros = true;
      }
    }
    return false;
  }

  private static boolean isValidEntry(byte[] content, int offset) {
    long end = findEntryEnd(content, offset);
    if (end > content.length) {
      return false;
    }
    int checksumOffset = (int) end - Integer.BYTES;
    CRC32C checksum = new CRC32C();
    checksum.update(content, offset, checksumOffset - offset);
    return (int) checksum.getValue() == ByteBuffer.wrap(content).getInt(checksumOffset);
  }

  /** Returns the end that the entry's length declares, which may be beyond {@code content}. */
  private static long findEntryEnd(byte[] content, int offset) {
    CodedInputStream input = CodedInputStream.newInstance(content, offset, content.length - offset);
    try {
      long messageBytes = Integer.toUnsignedLong(input.readRawVarint32());
      return offset + messageBytes + input.getTotalBytesRead() + Integer.BYTES;
    } catch (IOException e) {
      return Long.MAX_VALUE;
    }
  }
}
