/** Rolling upgrades and rollbacks, which take one maintenance lock per wave. */
package io.faro.coordinator.upgrade;
