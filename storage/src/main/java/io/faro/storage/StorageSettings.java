package io.faro.storage;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The sizes and intervals of a store.
 *
 * @param directories one for each disk
 * @param pageBytes the buffer's allocation unit, a power of two
 * @param runBytes a group's dirty data is flushed at this size; a shuffle of this size gets its own
 *     segments
 * @param segmentBytes a segment of this size takes no more runs
 * @param indexCacheBytes heap for cached block indexes, and as much again for read-ahead
 * @param maxDirtyAge dirty data is flushed at this age
 * @param maxFlushDuration dirty data is flushed when writing all of it would take longer
 * @param diskTimeout a disk is hung when one operation takes longer
 * @param maintenanceInterval the period of age, timeout, free space and compaction checks
 * @param scrubDelay the age at which a segment is first verified
 * @param metadataBytes heap for the runs, groups and shuffles of all applications
 */
public record StorageSettings(
    List<Path> directories,
    long bufferBytes,
    int pageBytes,
    int runBytes,
    long segmentBytes,
    long indexCacheBytes,
    Duration maxDirtyAge,
    Duration maxFlushDuration,
    Duration checkpointInterval,
    Duration diskTimeout,
    Duration maintenanceInterval,
    Duration scrubDelay,
    long metadataBytes) {
  private static final int MAX_RUN_BYTES = 128 << 20;
  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory();

  public StorageSettings {
    directories = directories.stream().map(path -> path.toAbsolutePath().normalize()).toList();
    if (directories.isEmpty() || directories.stream().distinct().count() < directories.size()) {
      throw new IllegalArgumentException(
          "expected one or more distinct data directories, got " + directories);
    }
    if (pageBytes < 64 || Integer.bitCount(pageBytes) != 1 || bufferBytes < pageBytes) {
      throw new IllegalArgumentException(
          "pageBytes " + pageBytes + " is not a power of two from 64 to " + bufferBytes);
    }
    if (runBytes < 1 || runBytes > MAX_RUN_BYTES) {
      throw new IllegalArgumentException(
          "runBytes " + runBytes + " is not from 1 to " + MAX_RUN_BYTES);
    }
  }

  /** Returns the production settings for a buffer of {@code bufferBytes}. */
  public static StorageSettings of(List<Path> directories, long bufferBytes) {
    // A run's memory is freed at once, so writers at a full buffer wait for a whole run's flush.
    long minRunBytes = clamp(bufferBytes / 16, 64 << 10, 1 << 20);
    int runBytes = (int) clamp(bufferBytes / 64, minRunBytes, MAX_RUN_BYTES);
    long indexCacheBytes = clamp(bufferBytes / 16, 1 << 20, 256 << 20);
    // The metadata gets half of the heap that the two caches leave, and at least an eighth.
    long metadataBytes = Math.max(MAX_HEAP_BYTES / 8, MAX_HEAP_BYTES / 2 - indexCacheBytes);
    return new StorageSettings(
        directories,
        bufferBytes,
        (int) Long.highestOneBit(clamp(bufferBytes >> 15, 4 << 10, 64 << 10)),
        runBytes,
        clamp(bufferBytes / 2, 512 << 10, 1 << 30),
        indexCacheBytes,
        Duration.ofSeconds(60),
        Duration.ofSeconds(20),
        Duration.ofSeconds(30),
        Duration.ofSeconds(20),
        Duration.ofMillis(500),
        Duration.ofSeconds(30),
        metadataBytes);
  }

  public StorageSettings withMetadataBytes(long byteCount) {
    return new StorageSettings(
        directories,
        bufferBytes,
        pageBytes,
        runBytes,
        segmentBytes,
        indexCacheBytes,
        maxDirtyAge,
        maxFlushDuration,
        checkpointInterval,
        diskTimeout,
        maintenanceInterval,
        scrubDelay,
        byteCount);
  }

  private static long clamp(long value, long min, long max) {
    return Math.max(min, Math.min(max, value));
  }
}
