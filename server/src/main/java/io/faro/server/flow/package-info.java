/** Detection of hot groups. */
package io.faro.server.flow;
