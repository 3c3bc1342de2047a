package io.faro.storage;

import io.faro.core.ShuffleKey;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An append-only file of runs. Guarded by the store lock. */
final class Segment {
  private static final String SUFFIX = ".segment";
  private static final Pattern NAME = Pattern.compile("[0-9a-f]{16}" + Pattern.quote(SUFFIX));

  final Disk disk;
  final long id;
  final Path file;

  /** The large shuffle that has this segment to itself, or null. */
  final @Nullable ShuffleKey owner;

  final Set<Run> runs = new LinkedHashSet<>();

  /** The end of the last completed write. It may be read without the lock. */
  volatile long length;

  long liveBytes;
  long deadBytes;

  /** The maintenance ticks for which the segment has been mostly dead. */
  long mostlyDeadTickCount;

  /** Reads and writes in progress. The file is not deleted while there are any. */
  int referenceCount;

  Segment(Disk disk, long id, @Nullable ShuffleKey owner) {
    this.disk = disk;
    this.id = id;
    this.file = disk.directory.resolve(HexFormat.of().toHexDigits(id) + SUFFIX);
    this.owner = owner;
  }

  /** Returns the id of the segment named {@code fileName}, or nothing for any other file. */
  static OptionalLong parseId(String fileName) {
    return NAME.matcher(fileName).matches()
        ? OptionalLong.of(HexFormat.fromHexDigitsToLong(fileName, 0, 16))
        : OptionalLong.empty();
  }

  /** Records that {@code run} is now at {@code offset} of this segment. */
  void add(Run run, long offset) {
    if (run.segment != null) {
      run.segment.remove(run);
    }
    run.segment = this;
    run.segmentOffset = offset;
    runs.add(run);
    liveBytes += run.getRecordBytes();
    disk.storedBytes += run.summary.dataBytes();
  }

  void remove(Run run) {
    run.segment = null;
    runs.remove(run);
    liveBytes -= run.getRecordBytes();
    deadBytes += run.getRecordBytes();
    disk.storedBytes -= run.summary.dataBytes();
  }
}
