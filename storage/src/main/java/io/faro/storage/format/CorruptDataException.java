package io.faro.storage.format;

import java.io.IOException;

/** Stored bytes fail their checksum or are malformed. */
public final class CorruptDataException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptDataException(String message) {
    super(message);
  }

  public CorruptDataException(String message, Throwable cause) {
    super(message, cause);
  }
}
