/** The Raft group on Apache Ratis: storage, transport, elections and membership changes. */
package io.faro.coordinator.raft;
