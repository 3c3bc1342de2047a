package io.faro.storage;

import io.faro.core.Limits;
import io.faro.core.ShuffleKey;
import io.faro.core.block.AttemptSet;
import java.util.List;

/**
 * Selects blocks of one shuffle.
 *
 * @param partitionRanges ascending pairs of start (inclusive) and end (exclusive)
 * @param maxInlineBytes up to this many bytes of blocks are returned in place of their entries
 * @param cursor 0, or {@link LocateResult#nextCursor} of the previous page
 */
public record LocateQuery(
    ShuffleKey shuffle,
    List<Integer> partitionRanges,
    AttemptSet attempts,
    int maxInlineBytes,
    long cursor) {
  public LocateQuery {
    partitionRanges = List.copyOf(partitionRanges);
    if (partitionRanges.size() % 2 != 0) {
      throw new IllegalArgumentException(
          "partitionRanges has an odd length: " + partitionRanges.size());
    }
    int previous = 0;
    for (int boundary : partitionRanges) {
      if (boundary < previous) {
        throw new IllegalArgumentException(
            "partitionRanges is not ascending: " + boundary + " follows " + previous);
      }
      previous = boundary;
    }
    if (maxInlineBytes < 0 || cursor < 0) {
      throw new IllegalArgumentException(
          "maxInlineBytes " + maxInlineBytes + " or cursor " + cursor + " is negative");
    }
    maxInlineBytes = Math.min(maxInlineBytes, Limits.MAX_FETCH_BYTES);
  }
}
