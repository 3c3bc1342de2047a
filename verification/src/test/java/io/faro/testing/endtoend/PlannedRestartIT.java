package io.faro.testing.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.BlockingReader;
import io.faro.client.BlockingWriter;
import io.faro.client.ClientOptions;
import io.faro.client.CommitRegistry;
import io.faro.client.FaroClient;
import io.faro.client.ShuffleHandle;
import io.faro.core.Durability;
import io.faro.core.config.Configuration;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.load.JobOutcome;
import io.faro.testing.load.JobSpec;
import io.faro.testing.load.ShuffleJob;
import io.faro.transport.proto.ServerLoad;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** SIGTERM to every server at once. */
class PlannedRestartIT extends EndToEndTestBase {
  @ParameterizedTest
  @EnumSource
  void readersAndWritersWaitForRestartOfAllServers(Durability durability) throws Exception {
    try (FaroEngine engine = openEngine(durability)) {
      JobSpec unreadSpec = createJob(1, 40_000_000);
      JobSpec laterSpec = createJob(2, 10_000_000);
      ShuffleJob unreadJob = engine.registerJob(unreadSpec);
      ShuffleJob laterJob = engine.registerJob(laterSpec);
      unreadJob.writeMaps().join();

      terminateAndHoldServers();
      CompletableFuture<JobOutcome> read = unreadJob.readPartitions();
      CompletableFuture<JobOutcome> writeAndRead = laterJob.runStages();
      releaseServers();

      assertCorrect(unreadSpec, read);
      assertCorrect(laterSpec, writeAndRead);
    }
  }

  @Test
  void idleWriterCommitsBlocksSavedBeforeRestart() throws Exception {
    try (FaroEngine engine = openEngine(Durability.REPLICATED);
        FaroClient client = openClient()) {
      ShuffleHandle handle = engine.registerJob(JobSpec.ofUniform(1, 1, 1, 100, 1)).getHandle();
      CommitRegistry commits = new CommitRegistry(1, 1);
      try (BlockingWriter writer = new BlockingWriter(client.newWriter(handle, 0))) {
        writer.write(0, UTF_8.encode("before,"));
        writer.flush();

        restartDirtyServers();
        writer.write(0, UTF_8.encode("after"));
        commits.commit(0, writer.commit());
      }

      assertThat(readPartition(client, handle, commits)).isEqualTo("before,after");
    }
  }

  @Test
  void restartDoesNotDependOnDeadDriver() throws Exception {
    try (FaroEngine driver = openEngine(Durability.REPLICATED);
        FaroClient executor = openClient()) {
      ShuffleHandle handle = driver.registerJob(JobSpec.ofUniform(1, 1, 1, 100, 1)).getHandle();
      CommitRegistry commits = new CommitRegistry(1, 1);
      try (BlockingWriter committed = new BlockingWriter(executor.newWriter(handle, 0));
          BlockingWriter uncommitted = new BlockingWriter(executor.newWriter(handle, 1))) {
        committed.write(0, UTF_8.encode("committed"));
        commits.commit(0, committed.commit());
        uncommitted.write(0, UTF_8.encode("uncommitted"));
        uncommitted.flush();
        driver.abandonApplications();

        restartDirtyServers();
      }

      assertThat(readPartition(executor, handle, commits)).isEqualTo("committed");
    }
  }

  private void restartDirtyServers() throws IOException, InterruptedException {
    assertThat(cluster.getServerLoads())
        .extracting(ServerLoad::getDirtyBytes)
        .anyMatch(bytes -> bytes > 0);
    terminateAndHoldServers();
    releaseServers();
  }

  private FaroClient openClient() {
    return FaroClient.open(Configuration.parse(cluster.getClientProperties(), ClientOptions.ALL));
  }

  private static String readPartition(
      FaroClient client, ShuffleHandle handle, CommitRegistry commits) throws IOException {
    try (BlockingReader reader =
        new BlockingReader(client.newReader(handle, commits.takeSnapshot().newReadRequest(0, 1)))) {
      return new String(reader.openConcatenatedStreams().readAllBytes(), UTF_8);
    }
  }
}
