package io.faro.testing.load;

import java.io.Serializable;
import java.util.Collection;
import java.util.Objects;
import java.util.Optional;

/**
 * What Faro's client reported about one or more jobs. The two waits are the longest of any job that
 * the client had run by then.
 *
 * @param maxServersPerGroup the most servers that acknowledged blocks of one partition group, among
 *     the groups that are not hot
 * @param hotGroupCount the number of groups that reached a higher split level
 */
public record TransferStatistics(
    double maxWriteRedirectSeconds,
    double maxReadWaitSeconds,
    int maxServersPerGroup,
    int groupCount,
    int hotGroupCount)
    implements Serializable {
  /** Combines the statistics of those of {@code jobs} that have any. */
  public static Optional<TransferStatistics> mergeAll(Collection<JobRecord> jobs) {
    return jobs.stream()
        .map(JobRecord::outcome)
        .filter(Objects::nonNull)
        .map(JobOutcome::statistics)
        .filter(Objects::nonNull)
        .reduce(TransferStatistics::merge);
  }

  private TransferStatistics merge(TransferStatistics other) {
    return new TransferStatistics(
        Math.max(maxWriteRedirectSeconds, other.maxWriteRedirectSeconds),
        Math.max(maxReadWaitSeconds, other.maxReadWaitSeconds),
        Math.max(maxServersPerGroup, other.maxServersPerGroup),
        groupCount + other.groupCount,
        hotGroupCount + other.hotGroupCount);
  }
}
