/** Rebuilds the catalog from checkpoints and segments, at startup or when a disk is added. */
package io.faro.storage.recovery;
