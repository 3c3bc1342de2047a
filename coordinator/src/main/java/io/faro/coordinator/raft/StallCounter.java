package io.faro.coordinator.raft;

import java.util.OptionalLong;

/** Counts the consecutive polls in which a position that had to advance did not. */
final class StallCounter {
  private OptionalLong lastPosition = OptionalLong.empty();
  private int stalledPollCount;

  /** Returns the count after this poll. {@code position} is empty while no work is pending. */
  int recordPoll(OptionalLong position) {
    stalledPollCount =
        position.isPresent() && position.equals(lastPosition) ? stalledPollCount + 1 : 0;
    lastPosition = position;
    return stalledPollCount;
  }
}
