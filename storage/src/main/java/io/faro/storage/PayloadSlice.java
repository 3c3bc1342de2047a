package io.faro.storage;

import io.faro.core.placement.GroupPlacement;
import java.util.List;

/**
 * Consecutive blocks of a push payload that belong to one group.
 *
 * @param cached whether this is the copy that stays in memory until it is read
 * @param peerIds the servers to add to the group's peers in the {@link RepairTable}
 */
public record PayloadSlice(
    GroupPlacement placement, int byteCount, boolean cached, List<Integer> peerIds) {
  /** Creates a slice without peers. */
  public PayloadSlice(GroupPlacement placement, int byteCount, boolean cached) {
    this(placement, byteCount, cached, List.of());
  }

  /** Creates a slice of the cached copy. */
  public PayloadSlice(GroupPlacement placement, int byteCount) {
    this(placement, byteCount, true);
  }
}
