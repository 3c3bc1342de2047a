package io.faro.storage;

import io.faro.core.ShuffleKey;
import io.faro.core.placement.GroupPlacement;

/**
 * A snapshot of one partition group in a store.
 *
 * @param singleCopy the group has blocks that were acknowledged without a second copy
 * @param version increases with each append to the group; valid until the store closes
 */
public record StoredGroup(
    long applicationId,
    GroupPlacement placement,
    long storedBytes,
    boolean singleCopy,
    long version) {
  public ShuffleKey getShuffle() {
    return new ShuffleKey(applicationId, placement.shuffleId());
  }

  public GroupKey getKey() {
    return new GroupKey(applicationId, placement);
  }
}
