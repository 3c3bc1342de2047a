/** Appends, and all writes to the disks: flushes, compaction and checkpoints. */
package io.faro.storage.write;
