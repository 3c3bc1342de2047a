package io.faro.testing.harness;

import io.faro.cli.node.NodeRunner;
import io.faro.cli.supervisor.NodeKind;
import io.faro.core.config.Values;
import io.faro.server.ServerProcess;
import io.faro.storage.file.FileAccess;
import io.faro.transport.net.NettyNetwork;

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
    System.exit(
        NodeRunner.runNode(
            NodeKind.SERVER,
            arguments,
            (configuration, lifecycle) -> {
              FileAccess files = ServerProcess.openFiles(configuration);
              NettyNetwork network = ServerProcess.openNetwork(configuration);
              return ServerProcess.run(
                  configuration,
                  lifecycle,
                  new ThrottledFileAccess(files, bytesPerSecond),
                  network,
                  network);
            }));
  }

  static String createJvmOption(long bytesPerSecond) {
    return "-D" + BANDWIDTH_PROPERTY + "=" + bytesPerSecond;
  }
}
