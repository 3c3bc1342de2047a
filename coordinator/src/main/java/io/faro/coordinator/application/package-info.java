/** The applications: ids, leases, deletions, quotas and wait times. */
package io.faro.coordinator.application;
