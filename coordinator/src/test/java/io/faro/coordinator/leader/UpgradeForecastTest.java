package io.faro.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.transport.Display;
import io.faro.transport.proto.PlannedWave;
import io.faro.transport.proto.StartUpgradeRequest;
import io.faro.transport.proto.UpgradePlan;
import io.faro.transport.proto.UpgradeStatus;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

class UpgradeForecastTest {
  private final FakeCluster cluster = new FakeCluster(10);
  private final StartUpgradeRequest.Builder request =
      StartUpgradeRequest.newBuilder().setRequestId("r").setTargetVersion("2");

  @Test
  void dryRunListsTheRestartsAndChangesNothing() {
    cluster.servers.get(9).crash();
    cluster.runSeconds(30);
    long sequence = cluster.log.getCommittedState().getSequence();

    UpgradePlan plan = planUpgrade();
    cluster.runSeconds(5);

    assertThat(plan.getRefusal()).isEmpty();
    assertThat(plan.getWavesList()).hasSize(9).allMatch(wave -> wave.getBlockingReason().isEmpty());
    assertThat(plan.getSkippedServerNamesList()).containsExactly("s10");
    assertThat(plan.getCoordinatorAddressesList()).hasSize(3);
    assertThat(cluster.log.getCommittedState().getSequence()).isEqualTo(sequence);
    assertThat(cluster.servers).noneMatch(server -> server.flushedAhead);

    request.setMaxWaves(1);
    assertThat(planUpgrade().getWavesList()).hasSize(1);
    assertThat(planUpgrade().getCoordinatorAddressesList()).isEmpty();
  }

  @Test
  void dryRunNamesTheRefusalAndWhatEachWaveWouldWaitFor() {
    cluster.servers.get(1).installedVersions = Set.of("1");
    cluster.servers.get(2).underReplicatedBytes = 7;
    cluster.runSeconds(2);

    UpgradePlan plan = planUpgrade();

    assertThat(plan.getRefusal()).contains("'s2': not installed");
    assertThat(plan.getWavesList())
        .extracting(PlannedWave::getBlockingReason)
        .startsWith("", "", "server 's3' has 7 under-replicated bytes", "");
  }

  @Test
  void estimatesFollowTheMeasuredWaves() {
    cluster.servers.forEach(server -> server.restartDelay = Duration.ofSeconds(20));
    request.clearTargetVersion();
    cluster.runUpgradeCommand(commands -> commands.startUpgrade(request.build()));
    cluster.runSeconds(50);

    UpgradeStatus running = cluster.getStatus().getUpgrade();
    assertThat(running.getRemainingMillis()).isBetween(149_000L, 152_000L);
    assertThat(Display.formatUpgrade(running)).endsWith("about 2m31s remaining");

    assertThat(cluster.waitWhileUpgradeRuns().getRemainingMillis()).isZero();
    assertThat(planUpgrade().getEstimatedMillis()).isBetween(200_000L, 202_000L);
  }

  private UpgradePlan planUpgrade() {
    return cluster.call(leader -> leader.planUpgrade(request.build()));
  }
}
