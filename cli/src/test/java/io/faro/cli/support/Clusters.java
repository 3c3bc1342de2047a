package io.faro.cli.support;

import io.faro.cli.local.LocalClusterSpec;
import java.nio.file.Path;

/** The clusters of the integration tests. */
public final class Clusters {
  /** These nodes are short-lived, so optimizing compilation would be most of their CPU time. */
  public static final String JVM_OPTION = "-XX:TieredStopAtLevel=1";

  private Clusters() {}

  public static LocalClusterSpec.Builder createSpec(Path directory) {
    return LocalClusterSpec.builder(directory)
        .serverJvmOptions(JVM_OPTION)
        .coordinatorJvmOptions(JVM_OPTION);
  }
}
