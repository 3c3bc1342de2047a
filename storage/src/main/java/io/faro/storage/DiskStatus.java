package io.faro.storage;

import java.nio.file.Path;

/**
 * A snapshot of one data directory.
 *
 * @param storedBytes the blocks that are not deleted
 * @param occupiedBytes what the segments take from {@code freeBytes}, deleted blocks included
 */
public record DiskStatus(
    Path directory,
    State state,
    long capacityBytes,
    long freeBytes,
    long storedBytes,
    long occupiedBytes) {
  /** Only a healthy disk counts toward reservations. */
  public enum State {
    HEALTHY,
    /** Its free space is below the reserve, or the disks together have no room for more pushes. */
    FULL,
    /** An operation failed. The disk is read if possible, and is healthy once a probe passes. */
    FAILED,
    /** An operation exceeded the timeout and has not returned. The disk is not read. */
    HUNG,
    /** Its data is moving to the other disks. */
    DRAINING,
    /** It is not in use, and can be unmounted. */
    DRAINED,
    /** The directory lacks the disk's identity, as when its file system is not mounted. */
    MISSING
  }
}
