/** The state machine of a planned stop. */
package io.faro.server.drain;
