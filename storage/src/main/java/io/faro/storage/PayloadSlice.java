package io.faro.storage;

import io.faro.core.placement.GroupPlacement;

/**
 * Consecutive blocks of a push payload that belong to one group.
 *
 * @param cached whether this is the copy that stays in memory until it is read
 */
public record PayloadSlice(GroupPlacement placement, int byteCount, boolean cached) {
  /** Creates a slice of the cached copy. */
  public PayloadSlice(GroupPlacement placement, int byteCount) {
    this(placement, byteCount, true);
  }
}
