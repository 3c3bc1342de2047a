/** Batching and replicated pushing of blocks. */
package io.faro.client.internal.write;
