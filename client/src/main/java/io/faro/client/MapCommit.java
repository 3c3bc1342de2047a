package io.faro.client;

/**
 * The result of a map attempt whose blocks are all saved.
 *
 * @param locationHint the commit record, which tells readers where to look first; see {@link
 *     LocationHint}
 * @param bytesPerPartition payload bytes without retries and replicas; 0 only if no block exists
 */
@SuppressWarnings("ArrayRecordComponent") // One element per partition: too large to box or copy.
public record MapCommit(long attemptId, int locationHint, long[] bytesPerPartition) {}
