/** An application's lease, and the placement of its shuffles. */
package io.faro.client.internal.driver;
