package io.faro.client;

/** Every server of the cluster has answered, and none has a valid copy of some committed blocks. */
public final class DataLossException extends MissingDataException {
  private static final long serialVersionUID = 1L;

  public DataLossException(ShuffleHandle handle, int[] partitions, long[] attemptIds) {
    super(handle, partitions, attemptIds, "are lost: no server has a valid copy");
  }
}
