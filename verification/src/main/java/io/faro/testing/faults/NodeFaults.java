package io.faro.testing.faults;

import io.faro.core.runtime.EventLoop;
import io.faro.testing.scenario.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;

/** The current faults of one node. The harness stores them beside its configuration file. */
record NodeFaults(NetworkFault network, DiskFault disk) {
  static final NodeFaults NONE = new NodeFaults(NetworkFault.NONE, DiskFault.NONE);

  private static final String FILE_NAME = "faults.json";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  interface FaultConsumer {
    void accept(NodeFaults faults) throws IOException;
  }

  /** Passes the stored faults to {@code consumer} repeatedly, on {@code loop}. */
  static void followFaults(Path configurationFile, EventLoop loop, FaultConsumer consumer) {
    loop.scheduleRepeating(
        POLL_INTERVAL,
        () -> {
          try {
            consumer.accept(load(configurationFile));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private static NodeFaults load(Path configurationFile) throws IOException {
    Path file = configurationFile.resolveSibling(FILE_NAME);
    return Files.exists(file) ? Json.MAPPER.readValue(file.toFile(), NodeFaults.class) : NONE;
  }

  void store(Path configurationFile) throws IOException {
    Path temporaryFile = configurationFile.resolveSibling(FILE_NAME + ".tmp");
    Json.MAPPER.writeValue(temporaryFile.toFile(), this);
    Files.move(
        temporaryFile, configurationFile.resolveSibling(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
  }
}
