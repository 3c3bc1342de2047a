package io.faro.storage;

import java.nio.file.Path;

/**
 * Where a disk was last found.
 *
 * @param mountPoint empty if it is unknown
 * @param added the disk may have blocks, and only the other disks' lists lead a start to it
 */
public record DiskMount(Path directory, String mountPoint, boolean added) {}
