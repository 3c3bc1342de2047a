/** Connections to servers, and their availability. */
package io.faro.client.internal.connection;
