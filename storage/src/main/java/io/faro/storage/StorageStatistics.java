package io.faro.storage;

/**
 * A snapshot of a store's gauges, and of its counters since it opened.
 *
 * @param bufferUsedBytes dirty bytes and cached bytes
 * @param dirtyBytes buffer bytes that are not on disk yet
 * @param availableBytes the largest reservation that would succeed
 * @param diskBytesPerSecond the measured write bandwidth of all writable disks
 */
public record StorageStatistics(
    long bufferCapacityBytes,
    long bufferUsedBytes,
    long dirtyBytes,
    long reservedBytes,
    long availableBytes,
    long storedBytes,
    long diskBytesPerSecond,
    long appendedBlockCount,
    long flushedBytes,
    long relocatedBytes,
    long memoryReadBytes,
    long diskReadBytes,
    long dataLossCount) {}
