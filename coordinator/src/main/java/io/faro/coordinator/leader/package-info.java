/** The RPC service, and the leader that runs the other packages on one event loop. */
package io.faro.coordinator.leader;
