package io.faro.client;

import java.time.Duration;
import java.util.Map;

/**
 * Totals since a client was created.
 *
 * @param waitTimes summed over tasks, with an entry for each cause
 * @param maxWriteRedirect the longest time from a push that failed or had no server until its
 *     blocks were saved
 * @param maxReadWait the largest total {@link WaitCause#READ_UNAVAILABLE} time of one read
 * @param pushedBytes block bytes sent, with replicas and retries
 * @param fetchedBytes block and index bytes received
 * @param redirectedSliceCount buffers of blocks that moved to another server or waited for one
 * @param singleCopySliceCount buffers of replicated shuffles that were saved on one server's disk,
 *     because only one domain or rack was available
 * @param duplicateBlockCount copies of blocks that readers were offered and discarded
 * @param corruptBlockCount blocks that readers received with an invalid checksum
 * @param coordinatorRequestCount registrations, lease renewals and ends, with retries
 */
public record ClientStatistics(
    Map<WaitCause, Duration> waitTimes,
    Duration maxWriteRedirect,
    Duration maxReadWait,
    long pushedBytes,
    long fetchedBytes,
    long redirectedSliceCount,
    long singleCopySliceCount,
    long duplicateBlockCount,
    long corruptBlockCount,
    long coordinatorRequestCount) {}
