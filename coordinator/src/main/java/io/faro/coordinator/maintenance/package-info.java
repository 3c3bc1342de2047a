/** Maintenance locks, which admit, drain and verify restarts, and the removal of servers. */
package io.faro.coordinator.maintenance;
