package io.faro.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.transport.proto.RegisterServerRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StopTokenTest {
  private final FakeCluster cluster = new FakeCluster(3);

  /** Offset 0 is the exit, 1 a drain before the loss, and 2 a drain after it. */
  @ParameterizedTest
  @CsvSource({"0, false", "1, true", "2, false"})
  void onlyTheTokenOfADrainBeforeALossStartsARepair(int tokenOffset, boolean expectedRepair) {
    FakeServer server = cluster.servers.get(0);
    server.lossCount = 1;
    cluster.runSeconds(2);
    server.terminate();
    cluster.runSeconds(1);
    long repairEpoch = cluster.getStatus(server).getRepairEpoch();
    RegisterServerRequest request =
        server
            .newRegistration()
            .setIncarnation(7)
            .setRecoveredIncarnation(server.incarnation + tokenOffset)
            .build();

    cluster.call(leader -> leader.registerServer(request));

    assertThat(cluster.getStatus(server).getRepairEpoch() > repairEpoch).isEqualTo(expectedRepair);
  }
}
