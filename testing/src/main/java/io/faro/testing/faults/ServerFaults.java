package io.faro.testing.faults;

import io.faro.testing.bench.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** The current faults of one server. The harness stores them beside its configuration file. */
record ServerFaults(NetworkFault network, DiskFault disk) {
  static final ServerFaults NONE = new ServerFaults(NetworkFault.NONE, DiskFault.NONE);

  private static final String FILE_NAME = "faults.json";

  static ServerFaults load(Path configurationFile) throws IOException {
    Path file = configurationFile.resolveSibling(FILE_NAME);
    return Files.exists(file) ? Json.MAPPER.readValue(file.toFile(), ServerFaults.class) : NONE;
  }

  void store(Path configurationFile) throws IOException {
    Path temporaryFile = configurationFile.resolveSibling(FILE_NAME + ".tmp");
    Json.MAPPER.writeValue(temporaryFile.toFile(), this);
    Files.move(
        temporaryFile, configurationFile.resolveSibling(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
  }
}
