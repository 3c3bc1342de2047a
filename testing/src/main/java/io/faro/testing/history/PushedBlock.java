package io.faro.testing.history;

import io.faro.core.ShuffleKey;
import java.util.Collections;
import java.util.Map;
import java.util.OptionalLong;

/**
 * When a block was sent and saved, as an {@link AcknowledgementTap} observed it.
 *
 * @param firstSendNanosByServerId includes refused pushes, and the targets of forwards
 * @param savedNanos the first acknowledgement after the last push with which the block had a disk
 *     copy or two memory copies
 */
public record PushedBlock(
    ShuffleKey shuffle,
    long attemptId,
    int byteCount,
    Map<Integer, Long> firstSendNanosByServerId,
    OptionalLong savedNanos) {
  long getFirstSendNanos() {
    return Collections.min(firstSendNanosByServerId.values());
  }
}
