package io.faro.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.coordinator.proto.StateSnapshot;
import io.faro.coordinator.upgrade.UpgradeCommands;
import io.faro.core.FeatureLevel;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.MemberStatus;
import io.faro.transport.proto.RemoveServerRequest;
import io.faro.transport.proto.StartUpgradeRequest;
import io.faro.transport.proto.TargetVersionRequest;
import io.faro.transport.proto.UpgradeState;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Version "1" supports only the lowest level, and version "2" the latest. */
class FeatureLevelTest {
  private final FakeCluster cluster = new FakeCluster(5, 1, FeatureLevel.V0_2_1);
  private final FakeServer server = cluster.servers.get(0);

  @Test
  void newClusterStartsAtTheLatestLevel() {
    assertThat(new FakeCluster(1).servers.get(0).featureLevel).isEqualTo(FeatureLevel.LATEST);
  }

  @Test
  void onlyFinalizeRaisesTheLevelAndItEndsRollback() {
    upgradeCluster();
    assertLevel(FeatureLevel.V0_2_1);

    runCommand(UpgradeCommands::finalizeUpgrade);

    assertLevel(FeatureLevel.LATEST);
    assertRollbackRefused();
  }

  @Test
  void finalizedRollbackKeepsTheLevel() {
    upgradeCluster();
    runCommand(UpgradeCommands::rollBackUpgrade);
    runCommand(UpgradeCommands::finalizeUpgrade);

    assertThat(server.version).isEqualTo("1");
    assertLevel(FeatureLevel.V0_2_1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverThatWasDeadAtFinalizeReturnsOnlyWithTheNewVersion(boolean restarts) {
    server.silent = true;
    cluster.runSeconds(20);
    upgradeCluster();
    runCommand(UpgradeCommands::finalizeUpgrade);
    server.silent = false;
    if (restarts) {
      server.start();
    }
    cluster.runSeconds(3);

    assertThat(server.refusal).hasMessageContainingAll("runs version 1", "0.3.0 or later");
    assertThat(cluster.getStatus(server).getStatus()).isEqualTo(MemberStatus.MEMBER_STATUS_DEAD);
    TargetVersionRequest request = TargetVersionRequest.newBuilder().setName(server.name).build();
    server.version =
        cluster.call(leader -> leader.upgradeCommands.getTargetVersion(request)).getTargetVersion();
    server.start();
    cluster.runSeconds(3);
    assertThat(cluster.getStatus(server).getStatus()).isEqualTo(MemberStatus.MEMBER_STATUS_ACTIVE);
    assertLevel(FeatureLevel.LATEST);
  }

  /** Any other refusal keeps it running, and readers wait for a former member that runs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerMemberWithAnExcludedVersionIsToldOfItsRemoval(boolean replaced) {
    server.crash();
    cluster.runSeconds(20);
    upgradeCluster();
    runCommand(UpgradeCommands::finalizeUpgrade);
    if (replaced) {
      FakeServer successor = new FakeServer(cluster, server.name);
      successor.address = "successor:1";
      successor.version = "2";
      successor.start();
    } else {
      RemoveServerRequest removal = RemoveServerRequest.newBuilder().setServer(server.name).build();
      cluster.call(leader -> leader.serverAdministration.removeServer(removal));
    }
    cluster.runSeconds(3);

    server.start();
    cluster.runSeconds(3);

    assertThat(server.refusal.getCode()).isEqualTo(ErrorCode.ERROR_CODE_SERVER_REMOVED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryFromAnOlderBackupTakesTheLevelFromTheServers(boolean backupHasUpgrade) {
    StateSnapshot initialState = cluster.log.getCommittedState();
    upgradeCluster();
    StateSnapshot backup = backupHasUpgrade ? cluster.log.getCommittedState() : initialState;
    runCommand(UpgradeCommands::finalizeUpgrade);

    cluster.log.recoverFrom(backup);
    cluster.failOver();
    cluster.runSeconds(5);

    assertLevel(FeatureLevel.LATEST);
    assertThat(cluster.getStatus().getUpgrade().getFinalizedVersion()).isEqualTo("2");
    assertRollbackRefused();
  }

  @Test
  void serverOfAnotherClusterDoesNotRaiseTheLevel() {
    var request =
        server
            .newRegistration()
            .setClusterId("other")
            .setFeatureLevel(FeatureLevel.LATEST.getNumber())
            .build();

    assertThatThrownBy(() -> cluster.call(leader -> leader.registerServer(request)))
        .hasMessageContaining("other");
    assertLevel(FeatureLevel.V0_2_1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0"})
  void serverBefore021IsRefusedAtEveryLevel(String version) {
    server.version = version;
    server.start();
    cluster.runSeconds(1);

    assertThat(server.refusal).hasMessageContainingAll(version, "0.2.1 or later");
  }

  @Test
  void upgradeToAVersionBelowTheLevelIsRefused() {
    upgradeCluster();
    runCommand(UpgradeCommands::finalizeUpgrade);
    StartUpgradeRequest request =
        StartUpgradeRequest.newBuilder().setRequestId("back").setTargetVersion("0.2.1").build();

    assertThatThrownBy(() -> runCommand(commands -> commands.startUpgrade(request)))
        .hasMessageContaining("requires 0.3.0 or later");
  }

  private void upgradeCluster() {
    StartUpgradeRequest request =
        StartUpgradeRequest.newBuilder().setRequestId("request").setTargetVersion("2").build();
    runCommand(commands -> commands.startUpgrade(request));
    assertThat(cluster.getStatus().getUpgrade().getState())
        .isEqualTo(UpgradeState.UPGRADE_STATE_COMPLETED);
  }

  private void runCommand(Consumer<UpgradeCommands> command) {
    cluster.call(leader -> leader.runUpgradeCommand(command));
    cluster.runSeconds(60);
  }

  private void assertLevel(FeatureLevel expected) {
    assertThat(cluster.getStatus().getFeatureLevel()).isEqualTo(expected.getNumber());
    assertThat(cluster.servers).allMatch(each -> each.clusterMap.getFeatureLevel() == expected);
  }

  private void assertRollbackRefused() {
    assertThatThrownBy(() -> runCommand(UpgradeCommands::rollBackUpgrade))
        .hasMessageContaining("finalized");
  }
}
