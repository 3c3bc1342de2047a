/** Deterministic replacements for time, threads, sockets and files. */
package io.faro.testing.support;
