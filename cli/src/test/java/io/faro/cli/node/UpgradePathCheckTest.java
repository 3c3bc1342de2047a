package io.faro.cli.node;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.transport.proto.ClusterStatus;
import org.junit.jupiter.api.Test;

class UpgradePathCheckTest {
  @Test
  void refusesOnlyRunningProcessesBefore021() {
    ClusterStatus.Builder cluster = ClusterStatus.newBuilder();
    cluster.addCoordinatorsBuilder().setAddress("c:1").setVersion("0.2.1");
    cluster.addServersBuilder().setName("old").setVersion("0.2.0");
    assertThatCode(() -> UpgradePathCheck.checkVersions(cluster.build()))
        .doesNotThrowAnyException();

    cluster.getServersBuilder(0).setLive(true);
    assertThatThrownBy(() -> UpgradePathCheck.checkVersions(cluster.build()))
        .hasMessageContainingAll("server 'old'", "upgrade to 0.2.1 first");

    cluster.getCoordinatorsBuilder(0).setVersion("0.2.0");
    assertThatThrownBy(() -> UpgradePathCheck.checkVersions(cluster.build()))
        .hasMessageContaining("coordinator c:1");
  }
}
