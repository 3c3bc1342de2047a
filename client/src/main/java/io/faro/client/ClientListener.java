package io.faro.client;

import io.faro.core.ShuffleKey;
import io.faro.core.placement.GroupPlacement;
import java.time.Duration;

/**
 * Receives the events behind {@link ClientStatistics}, on the client's event loop. It must not
 * block.
 */
public interface ClientListener {
  /** Called for each server that acknowledges {@code byteCount} bytes of blocks of one list. */
  default void onBlocksAcknowledged(
      long applicationId, GroupPlacement placement, int serverId, int byteCount) {}

  /** Called when blocks are saved, {@code duration} after their push failed or had no server. */
  default void onWriteRedirected(Duration duration) {}

  /** Called once for each read that completes, fails or is closed. */
  default void onReadEnded(
      ShuffleKey shuffle, Duration unavailableWait, long fetchedBytes, long duplicateBlockCount) {}
}
