/** Flow control and detection of hot groups. */
package io.faro.server.flow;
