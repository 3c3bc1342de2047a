/** Copying of under-replicated blocks to peers. */
package io.faro.server.repair;
