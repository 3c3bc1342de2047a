package io.faro.cli.support;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.faro.cli.local.BackgroundLauncher;

/** External programs that some tests need. .ci/run installs them. */
public final class Programs {
  private Programs() {}

  /** Skips the calling test unless {@code name} is on PATH. */
  public static void assumeInstalled(String name) {
    assumeTrue(BackgroundLauncher.isOnPath(name), name + " is not on PATH");
  }
}
