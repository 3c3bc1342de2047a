package io.faro.cli;

import static io.faro.cli.support.CommandResult.runAdmin;
import static io.faro.cli.support.Waits.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.cli.local.LocalCluster;
import io.faro.cli.support.Clusters;
import io.faro.transport.proto.CoordinatorState;
import io.faro.transport.proto.CoordinatorStatus;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LeadershipTransferIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void transferToAnyFollowerEndsWithThatFollowerAsLeader() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(
            Clusters.createSpec(directory).serverCount(0).coordinatorCount(2).build())) {
      await().until(() -> listFollowers(cluster).size() == 1);
      String followerAddress = listFollowers(cluster).get(0);

      String output = runAdmin(cluster, "coordinator transfer-leader").assertSuccess().output();

      assertThat(output.lines().filter(line -> line.contains(followerAddress)))
          .singleElement()
          .asString()
          .contains("leader");
    }
  }

  private static List<String> listFollowers(LocalCluster cluster) {
    return cluster.getAdminClient().getStatus().getCoordinatorsList().stream()
        .filter(member -> member.getState() == CoordinatorState.COORDINATOR_STATE_FOLLOWER)
        .map(CoordinatorStatus::getAddress)
        .toList();
  }
}
