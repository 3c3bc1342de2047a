package io.faro.client;

import java.time.Duration;

/** The read's timeout expired while a server that may hold committed blocks did not answer. */
public final class DataUnavailableException extends MissingDataException {
  private static final long serialVersionUID = 1L;

  public DataUnavailableException(
      ShuffleHandle handle, int[] partitions, long[] attemptIds, Duration timeout, String reason) {
    super(
        handle,
        partitions,
        attemptIds,
        "are unavailable after a wait of " + timeout.toMillis() + " ms: " + reason);
  }
}
