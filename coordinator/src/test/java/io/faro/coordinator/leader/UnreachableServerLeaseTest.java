package io.faro.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.transport.proto.ApplicationUsage;
import io.faro.transport.proto.Inventory;
import io.faro.transport.proto.RegisterApplicationRequest;
import io.faro.transport.proto.RemoveServerRequest;
import io.faro.transport.proto.RenewLeaseRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A silent driver's tasks may be using a server that the leader does not hear. */
class UnreachableServerLeaseTest {
  private final FakeCluster cluster = new FakeCluster(3);
  private final FakeServer server = cluster.servers.get(0);
  private final long applicationId =
      cluster.registerApplication(RegisterApplicationRequest.newBuilder().setRequestId("request"));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaseLastsUntilOneTimeoutAfterAHolderHasReturned(boolean leaderChanges) {
    storeData();
    cluster.runSeconds(300);
    server.silent = true;
    cluster.runSeconds(100);
    if (leaderChanges) {
      cluster.failOver();
    }
    cluster.runSeconds(2_000);
    server.silent = false;

    cluster.runSeconds(590);
    assertThat(cluster.getStatus().getApplicationCount()).isOne();
    cluster.runSeconds(20);
    assertThat(cluster.getStatus().getApplicationCount()).isZero();
  }

  @Test
  void serverThatWasCutOffWithTheDriverKeepsTheLeaseUntilItsRemoval() {
    cluster.runSeconds(100);
    renewLease();
    server.silent = true;
    cluster.runSeconds(2_000);
    assertThat(cluster.getStatus().getApplicationCount()).isOne();

    cluster.call(
        leader ->
            leader.serverAdministration.removeServer(
                RemoveServerRequest.newBuilder().setServer(server.name).setForce(true).build()));
    cluster.runSeconds(2);
    assertThat(cluster.getStatus().getApplicationCount()).isZero();
  }

  @Test
  void serverThatDiedEarlierWithoutItsDataKeepsNoLease() {
    server.crash();
    cluster.runSeconds(20);
    renewLease();
    cluster.runSeconds(605);

    assertThat(cluster.getStatus().getApplicationCount()).isZero();
  }

  @Test
  void plannedStopKeepsNoLease() {
    storeData();
    cluster.runSeconds(400);
    server.terminate();
    cluster.runSeconds(100);
    server.start();
    cluster.runSeconds(50);
    server.terminate();
    cluster.runSeconds(55);

    assertThat(cluster.getStatus().getApplicationCount()).isZero();
  }

  private void storeData() {
    ApplicationUsage.Builder usage =
        ApplicationUsage.newBuilder().setApplicationId(applicationId).setStoredBytes(1);
    server.inventory = Inventory.newBuilder().addApplications(usage).build();
    cluster.runSeconds(3);
  }

  private void renewLease() {
    RenewLeaseRequest request =
        RenewLeaseRequest.newBuilder().setApplicationId(applicationId).build();
    cluster.call(leader -> leader.renewLease(request));
  }
}
