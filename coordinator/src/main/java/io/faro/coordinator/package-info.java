/** The coordinator process: it wires the Raft node, the leader logic, the metrics and the page. */
package io.faro.coordinator;
