package io.faro.testing.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.faro.cli.local.LocalNode;
import io.faro.client.DataLossException;
import io.faro.core.Durability;
import io.faro.testing.harness.Nodes;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.load.JobOutcome;
import io.faro.testing.load.JobSpec;
import io.faro.testing.load.ShuffleJob;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** SIGKILL and erased disks. */
class ServerLossIT extends EndToEndTestBase {
  @Test
  void killedServerFailsNoWriteOrRead() {
    try (FaroEngine engine = openEngine(Durability.REPLICATED)) {
      JobSpec unreadSpec = createJob(1, 20_000_000);
      JobSpec runningSpec = createJob(2, 20_000_000).withPacing(new JobSpec.Pacing(2000, 0, 0));
      ShuffleJob unreadJob = engine.registerPinnedJob(unreadSpec, pinServers(0, 1, 2));
      ShuffleJob runningJob = engine.registerPinnedJob(runningSpec, pinServers(0, 1, 2));
      unreadJob.writeMaps().join();
      CompletableFuture<JobOutcome> run = runningJob.runStages();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> engine.getRecorder().getServerIds(runningJob.getHandle().getKey()).size() >= 2);

      Nodes.killAndHold(getServers().get(0));

      assertCorrect(unreadSpec, unreadJob.readPartitions());
      assertCorrect(runningSpec, run);
    }
  }

  @Test
  void oneErasedCopyLosesNothing() throws Exception {
    try (FaroEngine engine = openEngine(Durability.REPLICATED)) {
      JobSpec spec = createJob(3, 10_000_000);
      ShuffleJob job = engine.registerPinnedJob(spec, pinServers(0, 1, 2));
      job.writeMaps().join();

      eraseServers(getServers().subList(0, 1));

      assertCorrect(spec, job.readPartitions());
    }
  }

  @Test
  void erasingEveryCopyFailsReadBeforeAnyByte() throws Exception {
    try (FaroEngine engine = openEngine(Durability.REPLICATED)) {
      JobSpec spec = createJob(4, 10_000_000);
      ShuffleJob job = engine.registerJob(spec);
      job.writeMaps().join();

      eraseServers(getServers());

      assertThatThrownBy(() -> job.readMapRange(5, 0, spec.mapCount()).join())
          .cause()
          .hasMessageContaining("partition 5")
          .isInstanceOfSatisfying(
              DataLossException.class,
              loss -> assertThat(loss.getAttemptIds()).hasSize(spec.mapCount()));
      assertThat(job.getOutcome().byteCount()).isZero();
    }
  }

  /** Returns one partition group whose candidates are the servers with these indexes. */
  private List<List<Integer>> pinServers(Integer... indexes) {
    return List.of(
        List.of(indexes).stream().map(getServers()::get).map(cluster::getServerId).toList());
  }

  private void eraseServers(List<LocalNode> servers) throws IOException, InterruptedException {
    for (LocalNode server : servers) {
      Nodes.killAndHold(server);
      Nodes.eraseDataDirectories(server);
    }
    releaseServers();
  }
}
