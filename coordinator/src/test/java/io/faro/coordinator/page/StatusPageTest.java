package io.faro.coordinator.page;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.transport.proto.ApplicationStatus;
import io.faro.transport.proto.ClusterStatus;
import io.faro.transport.proto.CoordinatorStatus;
import io.faro.transport.proto.DiskReport;
import io.faro.transport.proto.MaintenanceLockStatus;
import io.faro.transport.proto.ServerLoad;
import io.faro.transport.proto.ServerStatus;
import io.faro.transport.proto.StepState;
import io.faro.transport.proto.UpgradeState;
import io.faro.transport.proto.UpgradeStatus;
import io.faro.transport.proto.UpgradeStep;
import io.faro.transport.proto.UpgradeWave;
import org.junit.jupiter.api.Test;

class StatusPageTest {
  @Test
  void showsServersByDomainWithUsageAndUpgradeProgress() {
    ServerLoad.Builder load =
        ServerLoad.newBuilder()
            .setBufferCapacityBytes(100L << 30)
            .setDirtyBytes(25L << 30)
            .addDisks(DiskReport.newBuilder().setCapacityBytes(1000).setFreeBytes(400));
    ClusterStatus status =
        ClusterStatus.newBuilder()
            .addServers(ServerStatus.newBuilder().setName("host-b").setDomain(10))
            .addServers(
                ServerStatus.newBuilder()
                    .setName("host-a")
                    .setDomain(2)
                    .setLive(true)
                    .setLoad(load))
            .setUpgrade(
                UpgradeStatus.newBuilder()
                    .setState(UpgradeState.UPGRADE_STATE_RUNNING)
                    .setTargetVersion("2.0")
                    .setPlannedWaveCount(2)
                    .addWaves(UpgradeWave.getDefaultInstance())
                    .addSteps(UpgradeStep.newBuilder().setState(StepState.STEP_STATE_DONE))
                    .addSteps(UpgradeStep.getDefaultInstance()))
            .build();

    assertThat(StatusPage.render(status))
        .contains("1 of 2</b>servers serving", "25.0 GiB")
        .contains("Upgrade to 2.0 running: wave 1 of 2, 1 of 2 processes done")
        .containsSubsequence("Domain 2", "host-a", "25%", "60%", "Domain 10", "unreachable");
  }

  @Test
  void escapesEveryText() {
    String text = "\"'><script>%s</script>";
    ClusterStatus status =
        ClusterStatus.newBuilder()
            .setClusterId(text)
            .addServers(
                ServerStatus.newBuilder()
                    .setName(text)
                    .setAddress(text)
                    .setVersion(text)
                    .setFailure(text))
            .addCoordinators(CoordinatorStatus.newBuilder().setAddress(text).setDetail(text))
            .addLocks(MaintenanceLockStatus.newBuilder().setLockId(text).setReason(text))
            .addLargestApplications(
                ApplicationStatus.newBuilder().setName(text).setUser(text).setExternalId(text))
            .setUpgrade(
                UpgradeStatus.newBuilder()
                    .setState(UpgradeState.UPGRADE_STATE_PAUSED)
                    .setTargetVersion(text)
                    .setPauseReason(text)
                    .addSteps(
                        UpgradeStep.newBuilder()
                            .setState(StepState.STEP_STATE_FAILED)
                            .setName(text)
                            .setDetail(text)))
            .build();

    assertThat(StatusPage.render(status))
        .contains("&quot;&#39;&gt;&lt;script&gt;%s&lt;/script&gt;")
        .doesNotContain("<script", "\"'");
  }
}
