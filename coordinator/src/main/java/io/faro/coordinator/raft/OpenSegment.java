package io.faro.coordinator.raft;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs the last segment of a Ratis log, which Ratis refuses to read after a torn write. A
 * segment is an 8-byte header, entries (varint length, message, CRC32C of both), and zeros.
 */
final class OpenSegment {
  private static final Logger LOG = LoggerFactory.getLogger(OpenSegment.class);
  private static final int HEADER_BYTES = 8;

  private OpenSegment() {}

  /**
   * Truncates the open segment under {@code raftDirectory} at an invalid entry that only zeros
   * follow, or with {@code dropLaterEntries} at any invalid entry.
   *
   * @throws IOException if an invalid entry remains
   */
  static void truncateInvalidTail(Path raftDirectory, boolean dropLaterEntries) throws IOException {
    if (Files.notExists(raftDirectory)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(raftDirectory)) {
      for (Path file : paths.toList()) {
        if (file.getFileName().toString().matches("log_inprogress_\\d+")) {
          truncateFile(file, dropLaterEntries);
        }
      }
    }
  }

  private static void truncateFile(Path file, boolean dropLaterEntries) throws IOException {
    byte[] content = Files.readAllBytes(file);
    int dataEnd = content.length;
    while (dataEnd > 0 && content[dataEnd - 1] == 0) {
      dataEnd--;
    }
    int offset = HEADER_BYTES;
    while (offset < dataEnd && isValidEntry(content, offset)) {
      offset = (int) findEntryEnd(content, offset);
    }
    if (offset >= dataEnd) {
      return;
    }
    if (findEntryEnd(content, offset) < dataEnd && !dropLaterEntries) {
      throw new IOException(
          "the entry at byte %d of %s fails its checksum, and other data follows it"
              .formatted(offset, file));
    }
    LOG.warn(
        "Dropping {} bytes from an invalid entry at byte {} of {}", dataEnd - offset, offset, file);
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.truncate(offset).force(true);
    }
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
