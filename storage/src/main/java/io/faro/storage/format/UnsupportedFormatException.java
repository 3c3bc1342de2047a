package io.faro.storage.format;

import io.faro.core.FeatureLevel;

/** An intact file has a format that this version cannot read. The store must not modify it. */
public final class UnsupportedFormatException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnsupportedFormatException(int version) {
    super(
        "found disk format "
            + version
            + ", but this version reads only formats up to "
            + FeatureLevel.LATEST.getNumber()
            + "; start the version that wrote the data");
  }
}
