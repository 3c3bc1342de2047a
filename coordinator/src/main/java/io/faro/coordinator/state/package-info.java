/** The replicated state, and the leader's means to change it: writer, clock and request checks. */
package io.faro.coordinator.state;
