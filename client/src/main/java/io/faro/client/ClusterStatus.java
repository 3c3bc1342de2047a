package io.faro.client;

import java.time.Duration;

/**
 * What an application's last lease renewal has reported.
 *
 * @param renewalDelay for how long the next renewal has been overdue, or zero
 * @param storedBytes the application's usage of its quota, with both copies
 * @param quotaBytes 0 if the coordinators do not report it
 */
public record ClusterStatus(
    Duration renewalDelay,
    boolean hasServingServer,
    boolean disksFull,
    long storedBytes,
    long quotaBytes) {
  public boolean isOverQuota() {
    return quotaBytes > 0 && storedBytes > quotaBytes;
  }
}
