package io.faro.storage.tier;

import io.faro.storage.catalog.Run;
import io.faro.storage.disk.Disk;
import io.faro.storage.disk.DiskSet;
import io.faro.storage.disk.WriteKind;
import io.faro.storage.read.ObjectReader;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes the cached indexes of objects to the next process, as lines of the {@link ReferenceFile}.
 * Each would otherwise cost a request after every restart. Call it with the store lock held.
 */
final class SavedIndexes {
  private static final String LINE_PREFIX = "index ";

  /** It bounds the time that a planned stop spends on them. */
  private static final int MAX_TOTAL_BYTES = 4 << 20;

  /** A larger index is worth its request. */
  private static final int MAX_INDEX_BYTES = 64 << 10;

  private final DiskSet disks;
  private final ObjectReader reader;

  SavedIndexes(DiskSet disks, ObjectReader reader) {
    this.disks = disks;
    this.reader = reader;
  }

  static boolean isIndexLine(String line) {
    return line.startsWith(LINE_PREFIX);
  }

  /** Returns a line for each of {@code runs} whose index is cached and fits. */
  List<String> encodeLines(Collection<Run> runs) {
    long remainingBytes = computeMaxBytes();
    List<String> lines = new ArrayList<>();
    for (Run run : runs) {
      byte[] index = run.getIndexBytes() > MAX_INDEX_BYTES ? null : reader.findCachedIndex(run);
      if (index != null) {
        String line =
            LINE_PREFIX + run.getObjectKey() + " " + Base64.getEncoder().encodeToString(index);
        remainingBytes -= line.length() + 1;
        if (remainingBytes < 0) {
          break;
        }
        lines.add(line);
      }
    }
    return lines;
  }

  /** Caches the indexes that match the checksums in their keys. */
  void restoreLines(List<String> lines, Function<String, @Nullable Run> findRun) {
    for (String line : lines) {
      String[] fields = line.split(" ", 3);
      Run run = fields.length == 3 ? findRun.apply(fields[1]) : null;
      if (run != null && reader.findCachedIndex(run) == null) {
        byte[] index = decodeIndex(fields[2]);
        if (ObjectReader.isIntactIndex(run, index)) {
          reader.cacheIndex(run, index);
        }
      }
    }
  }

  /** Returns no bytes for a corrupt {@code text}. */
  private static byte[] decodeIndex(String text) {
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      return new byte[0];
    }
  }

  /** The stop's flush and checkpoint need the space more. */
  private long computeMaxBytes() {
    return disks.getDisks().stream()
        .filter(Disk::isWritable)
        .mapToLong(disk -> disk.getWritableBytes(WriteKind.RELOCATION, false) / 4)
        .reduce(MAX_TOTAL_BYTES, Math::min);
  }
}
