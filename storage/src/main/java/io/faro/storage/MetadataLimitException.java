package io.faro.storage;

/** An application has more runs, groups and shuffles than its share of the heap holds. */
public final class MetadataLimitException extends StorageException {
  private static final long serialVersionUID = 1;

  public MetadataLimitException(String message) {
    super(message);
  }
}
