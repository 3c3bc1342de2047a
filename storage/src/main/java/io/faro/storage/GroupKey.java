package io.faro.storage;

import io.faro.core.ShuffleKey;
import io.faro.core.placement.GroupPlacement;

/** Identifies a group on every server. */
public record GroupKey(long applicationId, GroupPlacement placement) {
  public ShuffleKey getShuffle() {
    return new ShuffleKey(applicationId, placement.shuffleId());
  }
}
