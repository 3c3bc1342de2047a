package io.faro.testing.harness;

import io.faro.cli.node.ServerMain;
import io.faro.core.config.Values;
import java.util.function.UnaryOperator;

/**
 * The production server on a throttled disk. The system property {@code faro.disk-bandwidth} gives
 * the bytes per second, by default {@code 5m}.
 */
public final class ThrottledServerMain {
  private static final String BANDWIDTH_PROPERTY = "faro.disk-bandwidth";

  private ThrottledServerMain() {}

  /** Takes the configuration file as its only argument. */
  public static void main(String[] arguments) {
    long bytesPerSecond = Values.parseSize(System.getProperty(BANDWIDTH_PROPERTY, "5m"));
    ServerMain.run(
        arguments,
        files -> new ThrottledFileAccess(files, bytesPerSecond),
        UnaryOperator.identity());
  }

  static String createJvmOption(long bytesPerSecond) {
    return "-D" + BANDWIDTH_PROPERTY + "=" + bytesPerSecond;
  }
}
