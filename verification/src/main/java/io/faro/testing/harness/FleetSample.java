package io.faro.testing.harness;

/**
 * The state of all servers at one time, from their last heartbeats.
 *
 * @param pushedBytes the total of all copies since sampling began, across restarts
 * @param busiestServerPushedBytes the largest share of one server in that total
 * @param fetchedBytes likewise
 * @param memoryReadBytes likewise; 0 for servers that do not report it
 * @param diskReadBytes likewise
 * @param diskWrittenBytes flushed and relocated bytes, likewise
 * @param meanDirtyFraction the share of the buffer that is not yet on disk
 */
public record FleetSample(
    long epochMillis,
    long pushedBytes,
    long busiestServerPushedBytes,
    long fetchedBytes,
    long memoryReadBytes,
    long diskReadBytes,
    long diskWrittenBytes,
    double meanDirtyFraction,
    double maxDirtyFraction,
    long underReplicatedBytes,
    int serverCount,
    int servingCount,
    int applicationCount) {}
