package io.faro.storage;

/**
 * A snapshot of a store's gauges, and of its counters since it opened.
 *
 * @param bufferUsedBytes dirty bytes and cached bytes
 * @param dirtyBytes buffer bytes that are not on disk yet
 * @param availableBytes the largest reservation that would succeed
 * @param diskBytesPerSecond the measured write bandwidth of all writable disks
 * @param writable whether a disk is healthy; if none is, the server should send the split signal
 */
public record StorageStatistics(
    long bufferCapacityBytes,
    long bufferUsedBytes,
    long dirtyBytes,
    long reservedBytes,
    long availableBytes,
    long storedBytes,
    long diskBytesPerSecond,
    boolean writable,
    long appendedBlockCount,
    long flushedBytes,
    long relocatedBytes,
    long memoryReadBytes,
    long diskReadBytes,
    long dataLossCount) {}
