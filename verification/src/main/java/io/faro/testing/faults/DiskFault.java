package io.faro.testing.faults;

import java.nio.file.Path;
import java.util.List;

/** What a {@link FaultyFileAccess} does to the files in {@code directories}. */
record DiskFault(Type type, List<String> directories) {
  static final DiskFault NONE = new DiskFault(Type.NONE, List.of());

  enum Type {
    NONE,
    /** Writes fail, and no free space is reported. */
    FULL,
    /** Every operation fails. */
    FAILED,
    /** Every operation blocks until the fault ends. */
    HUNG,
    /** Writes are limited to {@link FaultyFileAccess#SLOW_BYTES_PER_SECOND} in total. */
    SLOW,
    /** In all directories, unsynced appends are lost. The process halts. */
    POWER_LOSS
  }

  Type getType(Path path) {
    return directories.stream().anyMatch(path::startsWith) ? type : Type.NONE;
  }
}
