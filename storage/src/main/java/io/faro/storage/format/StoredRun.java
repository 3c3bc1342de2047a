package io.faro.storage.format;

import java.util.BitSet;

/**
 * A run in a segment.
 *
 * @param offset of its record
 * @param corruptEntries the index entries whose blocks are known to be corrupt; never modified
 */
public record StoredRun(long offset, RunDescriptor descriptor, BitSet corruptEntries) {
  /** Shared by the runs without a corrupt block. */
  static final BitSet NO_ENTRIES = new BitSet(0);
}
