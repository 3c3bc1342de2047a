package io.faro.testing.history;

import io.faro.core.ShuffleKey;
import java.util.Collections;
import java.util.Map;
import java.util.OptionalLong;

/**
 * When a block was sent and saved, as an {@link AcknowledgementTap} observed it.
 *
 * @param firstSendNanosByServerId includes refused pushes, and the targets of forwards
 * @param savedNanos when the block first had a disk copy or two memory copies. If it was pushed
 *     again after that, the next acknowledgement, if there is one, replaces this time.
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
