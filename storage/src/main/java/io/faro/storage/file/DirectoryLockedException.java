package io.faro.storage.file;

import java.io.IOException;
import java.nio.file.Path;

/** Another store uses a data directory. */
public final class DirectoryLockedException extends IOException {
  private static final long serialVersionUID = 1;

  public DirectoryLockedException(Path directory) {
    super(
        "data directory "
            + directory
            + " is locked by another server, or is in use under another path");
  }
}
