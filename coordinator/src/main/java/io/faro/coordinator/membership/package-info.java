/** The servers and coordinators of the cluster: registration, liveness, load and cluster map. */
package io.faro.coordinator.membership;
