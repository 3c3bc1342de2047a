/** The public API of the Java client. Start with {@link io.faro.client.FaroClient}. */
package io.faro.client;
