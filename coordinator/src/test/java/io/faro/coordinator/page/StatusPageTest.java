package io.faro.coordinator.page;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.transport.proto.ApplicationStatus;
import io.faro.transport.proto.ClusterStatus;
import io.faro.transport.proto.CoordinatorStatus;
import io.faro.transport.proto.DiskReport;
import io.faro.transport.proto.MaintenanceLockStatus;
import io.faro.transport.proto.MemberStatus;
import io.faro.transport.proto.ServerLoad;
import io.faro.transport.proto.ServerStatus;
import io.faro.transport.proto.StepState;
import io.faro.transport.proto.UpgradeState;
import io.faro.transport.proto.UpgradeStatus;
import io.faro.transport.proto.UpgradeStep;
import io.faro.transport.proto.UpgradeWave;
import io.faro.transport.proto.WaitTimes;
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
  void listsFailedDisksAndUnreachableNodesFirst() {
    ServerStatus server = ServerStatus.newBuilder().setName("host-a").setLive(true).build();
    ClusterStatus healthy =
        ClusterStatus.newBuilder()
            .addServers(server)
            .addServers(ServerStatus.newBuilder().setStatus(MemberStatus.MEMBER_STATUS_MAINTENANCE))
            .build();
    DiskReport.Builder disk = DiskReport.newBuilder().setPath("/ssd1").setState("failed");
    ClusterStatus faulty =
        healthy.toBuilder()
            .setServers(0, server.toBuilder().setLoad(ServerLoad.newBuilder().addDisks(disk)))
            .addServers(ServerStatus.newBuilder().setName("host-b"))
            .addCoordinators(CoordinatorStatus.newBuilder().setAddress("host-c:9700"))
            .build();

    assertThat(StatusPage.render(healthy)).contains("<h2>Healthy</h2>");
    assertThat(StatusPage.render(faulty))
        .containsSubsequence(
            "<h2>3 problems</h2>",
            "Coordinator host-c:9700 is unreachable.",
            "host-a: disk /ssd1 is failed",
            "Server host-b is unreachable.",
            "servers serving",
            "class=\"server faulty\"");
  }

  @Test
  void showsEveryWaitTime() {
    WaitTimes waits =
        WaitTimes.newBuilder()
            .setFlowControlMillis(11_000)
            .setPushMillis(12_000)
            .setWriteRedirectMillis(13_000)
            .setFetchMillis(14_000)
            .setReadUnavailableMillis(15_000)
            .build();
    ClusterStatus status =
        ClusterStatus.newBuilder()
            .addLargestApplications(ApplicationStatus.newBuilder().setWaitTimes(waits))
            .build();

    assertThat(StatusPage.render(status))
        .containsSubsequence("11.0s", "12.0s", "13.0s", "14.0s", "15.0s");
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
        .containsOnlyOnce("<script")
        .doesNotContain("\"'");
  }
}
