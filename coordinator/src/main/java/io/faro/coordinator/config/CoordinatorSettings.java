package io.faro.coordinator.config;

import io.faro.core.config.Configuration;
import java.time.Duration;

/**
 * The limits of the coordinator logic; see {@link CoordinatorOptions}.
 *
 * @param applicationQuotaBytes 0 for half of the space that the fleet's disks can hold
 */
public record CoordinatorSettings(
    Duration deadTimeout,
    Duration restartTimeout,
    Duration leaseTimeout,
    long applicationQuotaBytes) {
  public static CoordinatorSettings from(Configuration configuration) {
    return new CoordinatorSettings(
        configuration.get(CoordinatorOptions.DEAD_TIMEOUT),
        configuration.get(CoordinatorOptions.RESTART_TIMEOUT),
        configuration.get(CoordinatorOptions.LEASE_TIMEOUT),
        configuration.find(CoordinatorOptions.APPLICATION_QUOTA).orElse(0L));
  }
}
