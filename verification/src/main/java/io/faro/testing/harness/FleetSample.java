package io.faro.testing.harness;

/**
 * The state of all servers at one time, from their last heartbeats.
 *
 * @param pushedBytes the total of all copies since sampling began, across restarts
 * @param fetchedBytes likewise
 * @param meanDirtyFraction the share of the buffer that is not yet on disk
 */
public record FleetSample(
    long epochMillis,
    long pushedBytes,
    long fetchedBytes,
    double meanDirtyFraction,
    double maxDirtyFraction,
    int serverCount,
    int servingCount,
    int applicationCount) {}
