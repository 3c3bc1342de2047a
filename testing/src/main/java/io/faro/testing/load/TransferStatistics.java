package io.faro.testing.load;

import java.io.Serializable;

/**
 * What the shuffle client reported about one or more jobs.
 *
 * @param maxServersPerGroup the most servers that acknowledged blocks of one partition group's
 *     first candidate list; the further lists of hot groups are not counted
 */
public record TransferStatistics(
    double maxWriteRedirectSeconds, double maxReadWaitSeconds, int maxServersPerGroup)
    implements Serializable {
  public TransferStatistics merge(TransferStatistics other) {
    return new TransferStatistics(
        Math.max(maxWriteRedirectSeconds, other.maxWriteRedirectSeconds),
        Math.max(maxReadWaitSeconds, other.maxReadWaitSeconds),
        Math.max(maxServersPerGroup, other.maxServersPerGroup));
  }
}
