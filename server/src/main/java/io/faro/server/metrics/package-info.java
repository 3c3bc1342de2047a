/** Counters and the status that a server reports. */
package io.faro.server.metrics;
