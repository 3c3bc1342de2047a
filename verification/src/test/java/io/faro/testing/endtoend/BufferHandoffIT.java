package io.faro.testing.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.faro.cli.local.LocalNode;
import io.faro.core.Durability;
import io.faro.testing.faults.BufferFiles;
import io.faro.testing.harness.Nodes;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.load.JobSpec;
import io.faro.testing.load.ShuffleJob;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BufferHandoffIT extends EndToEndTestBase {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Override
  int getServerCount() {
    return 1;
  }

  @Test
  void bufferSurvivesARestartAndIsFreedAfterAKillAndAFinalStop() throws Exception {
    assumeTrue(Path.of("/dev/shm").toFile().getUsableSpace() > 300 << 20, "/dev/shm is too small");
    LocalNode server = getServers().get(0);
    BufferFiles buffer = BufferFiles.of(server);
    try (FaroEngine engine = openEngine(Durability.DISK)) {
      JobSpec spec = createJob(1, 10_000_000);
      ShuffleJob job = engine.registerJob(spec);
      job.writeMaps().join();

      // With its segments zeroed, the server can answer only from the inherited buffer.
      terminateAndHoldServers();
      zeroSegments(server);
      releaseServers();
      await()
          .atMost(TIMEOUT)
          .until(() -> Files.readString(server.getLogFile()).contains("dropped 0 corrupt runs"));
      assertCorrect(spec, job.readPartitions());

      JobSpec secondSpec = createJob(2, 10_000_000);
      ShuffleJob secondJob = engine.registerJob(secondSpec);
      secondJob.writeMaps().join();
      terminateAndHoldServers();
      assertThat(buffer.list()).hasSize(1);
      buffer.flipBits(new Random(1));
      releaseServers();
      assertCorrect(secondSpec, secondJob.readPartitions());

      Nodes.killAndHold(server);
      await().atMost(TIMEOUT).until(() -> buffer.list().isEmpty());
      releaseServers();
      engine.registerJob(createJob(3, 1_000_000)).writeMaps().join();
    }

    assertThat(buffer.list()).hasSize(1);
    cluster.getLocalCluster().stop();
    assertThat(buffer.list()).isEmpty();
  }

  private static void zeroSegments(LocalNode server) throws IOException {
    for (Path directory : server.getDataDirectories()) {
      try (var segments = Files.newDirectoryStream(directory, "*.segment")) {
        for (Path segment : segments) {
          Files.write(segment, new byte[(int) Files.size(segment)]);
        }
      }
    }
  }
}
