/** Deterministic replacements for time, threads, sockets and files, and signals to processes. */
package io.faro.testing.support;
