package io.faro.cli;

import static io.faro.cli.support.CommandResult.runAdmin;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalNode;
import io.faro.cli.support.Clusters;
import io.faro.cli.support.TestApplication;
import io.faro.testing.support.Processes;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an application stores and waits for, as the commands and logs of real processes show it. */
class TenantIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;

  @Test
  void massDeletionFreesEveryShuffleAndTheEndIsLogged() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.start(Clusters.createSpec(directory).serverCount(2).build());
        TestApplication application = new TestApplication(cluster.getClientProperties(), "job")) {
      int firstId = application.writeTinyShuffles(20_000);
      waitForStoredBytes(cluster, storedBytes -> storedBytes >= 2 * 20_000);

      application.deleteShuffles(firstId, 20_000);
      waitForStoredBytes(cluster, storedBytes -> storedBytes == 0);

      application.end();
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(cluster.getCoordinators().get(0).getLogFile())
                      .content()
                      .containsPattern(
                          "engine id 'engine-id-7', user 'alice'\\) ended .* Peak stored"));
    }
  }

  @Test
  void crashDoesNotExceedTheQuotaButFurtherWritesDo() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.start(
                Clusters.createSpec(directory)
                    .serverCount(3)
                    .coordinatorOption("dead-timeout", "3s")
                    .coordinatorOption("application-quota", "13m")
                    .build());
        TestApplication application = new TestApplication(cluster.getClientProperties(), "job")) {
      // Each shuffle stores 1.13 MiB.
      for (int count = 0; count < 10; count++) {
        application.writeShuffle();
      }
      waitForStoredBytes(cluster, storedBytes -> storedBytes > 11 << 20);

      cluster.getNode("server-2").hold();
      cluster.getNode("server-2").findProcess().ifPresent(Processes::kill);
      await().atMost(TIMEOUT).until(() -> runAdmin(cluster, "status").output().contains("dead: 1"));
      // The two other servers now each hold every block.
      await()
          .atMost(TIMEOUT)
          .during(Duration.ofSeconds(3))
          .until(() -> showApplication(cluster).get("stored_bytes").longValue() >> 20 == 11);
      application.verifyShuffle(application.writeShuffle());

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThatThrownBy(application::writeShuffle)
                      .hasMessageContainingAll(
                          "server 'server-", "MiB, more than its quota of 13.0 MiB"));
      assertThat(runAdmin(cluster, "status").output()).contains("1 over the quota of 13.0 MiB");
      assertThat(runAdmin(cluster, "app show engine-id-7").output())
          .contains("over_quota", "13.0 MiB");
    }
  }

  @Test
  void showsTheShuffleAndThePausedServerThatTasksWaitedFor() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.start(Clusters.createSpec(directory).serverCount(3).build());
        TestApplication application = new TestApplication(cluster.getClientProperties(), "job")) {
      application.writeShuffle();
      LocalNode server = cluster.getNode("server-2");
      Processes.sendSignal(server.findProcess().orElseThrow(), "STOP");
      try {
        application.writeShuffle();
      } finally {
        Processes.sendSignal(server.findProcess().orElseThrow(), "CONT");
      }

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(runAdmin(cluster, "app show engine-id-7").output())
                      .containsPattern("by shuffle .*shuffle 1 \\(")
                      .containsPattern("by server +server-2 \\("));
    }
  }

  private static void waitForStoredBytes(LocalCluster cluster, LongPredicate condition) {
    await()
        .atMost(TIMEOUT)
        .until(() -> showApplication(cluster).get("stored_bytes").longValue(), condition::test);
  }

  private static JsonNode showApplication(LocalCluster cluster) {
    return runAdmin(cluster, "app show engine-id-7 --json").assertSuccess().parseJson();
  }
}
