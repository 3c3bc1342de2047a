package io.faro.testing.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.faro.cli.local.LocalNode;
import io.faro.core.Durability;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.load.JobSpec;
import io.faro.testing.load.ShuffleJob;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class MissingMountIT extends EndToEndTestBase {
  @Override
  int getServerCount() {
    return 1;
  }

  @Test
  void serverRefusesToStartUntilItsDirectoriesReturn() throws Exception {
    LocalNode server = getServers().get(0);
    try (FaroEngine engine = openEngine(Durability.DISK)) {
      JobSpec spec = createJob(1, 1_000_000);
      ShuffleJob job = engine.registerJob(spec);
      job.writeMaps().join();
      terminateAndHoldServers();
      for (Path directory : server.getDataDirectories()) {
        Files.move(directory, Path.of(directory + ".unmounted"));
      }

      server.release();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> Files.readString(server.getLogFile()).contains("mount its disk"));
      assertThat(server.isReady()).isFalse();

      for (Path directory : server.getDataDirectories()) {
        Files.move(Path.of(directory + ".unmounted"), directory);
      }
      assertCorrect(spec, job.readPartitions());
    }
  }
}
