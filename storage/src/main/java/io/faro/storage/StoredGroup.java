package io.faro.storage;

import io.faro.core.ShuffleKey;
import io.faro.core.placement.GroupPlacement;
import java.util.List;

/**
 * A snapshot of one partition group in a store.
 *
 * @param singleCopy the group has blocks that were acknowledged without a second copy
 * @param version increases with each change of the group; valid until the store closes
 * @param peerIds the servers that have the other copies, as in the {@link RepairTable}
 */
public record StoredGroup(
    long applicationId,
    GroupPlacement placement,
    long storedBytes,
    boolean singleCopy,
    long version,
    List<Integer> peerIds) {
  public ShuffleKey getShuffle() {
    return new ShuffleKey(applicationId, placement.shuffleId());
  }

  public GroupKey getKey() {
    return new GroupKey(applicationId, placement);
  }
}
