package io.faro.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.faro.cli.supervisor.Supervisor;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Waits for nodes to start, and explains a failure with the end of the node's log. */
final class StartupWait {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final long POLL_INTERVAL_MILLIS = 20;
  private static final int MAX_FAILED_STARTS = 3;
  private static final int LOG_TAIL_BYTES = 3_000;

  private StartupWait() {}

  /** Waits for {@code condition}, unless one of {@code nodes} repeatedly fails to start. */
  static void awaitNodes(List<LocalNode> nodes, BooleanSupplier condition)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      boolean timedOut = System.nanoTime() - startNanos > TIMEOUT.toNanos();
      for (LocalNode node : nodes) {
        Supervisor supervisor = node.getSupervisor();
        if (supervisor.getFailedStartCount() >= MAX_FAILED_STARTS
            || (supervisor.isStopping() && !supervisor.isRemoved())
            || (timedOut && !node.isReady())) {
          throw new IOException(
              "%s did not start; %s ends with:%n%s"
                  .formatted(node, node.getLogFile(), readTail(node.getLogFile())));
        }
      }
      if (timedOut) {
        throw new IOException(nodes + " did not form a cluster within " + TIMEOUT);
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  static String readTail(Path file) throws IOException {
    try (InputStream stream = Files.newInputStream(file)) {
      stream.skipNBytes(Math.max(0, Files.size(file) - LOG_TAIL_BYTES));
      return new String(stream.readAllBytes(), UTF_8);
    }
  }
}
