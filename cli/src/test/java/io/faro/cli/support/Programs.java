package io.faro.cli.support;

import static org.junit.jupiter.api.Assumptions.abort;

import io.faro.cli.local.BackgroundLauncher;
import java.nio.file.Path;

/** External programs that some tests need. .ci/run installs them. */
public final class Programs {
  private Programs() {}

  /** Returns the executable {@code name} of PATH. Without one, it skips the calling test. */
  public static Path findOrSkip(String name) {
    return BackgroundLauncher.findOnPath(name).orElseGet(() -> abort(name + " is not on PATH"));
  }
}
