/** The server process, its options, and the wiring of its components. */
package io.faro.server;
