/** Locating, fetching and verifying blocks. */
package io.faro.client.internal.read;
