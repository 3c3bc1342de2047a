package io.faro.coordinator.leader;

import static io.faro.transport.proto.ErrorCode.ERROR_CODE_FAILED_PRECONDITION;
import static io.faro.transport.proto.ErrorCode.ERROR_CODE_NOT_FOUND;
import static io.faro.transport.proto.ErrorCode.ERROR_CODE_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.transport.proto.DecommissionServerRequest;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.RegisterServerRequest;
import io.faro.transport.proto.RemoveServerRequest;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ServerRemovalTest {
  private final FakeCluster cluster = new FakeCluster(4);

  @Test
  void removalWaitsForTheCheckThatAnotherRemovalHasStarted() {
    for (FakeServer server : cluster.servers.subList(0, 2)) {
      cluster.call(
          leader ->
              leader.serverAdministration.decommissionServer(
                  DecommissionServerRequest.newBuilder().setServer(server.name).build()));
    }
    cluster.runSeconds(3);
    FakeServer second = cluster.servers.get(1);
    second.underReplicatedBytes = 5;
    cluster.call(newRemoval("s1", false));
    cluster.runSeconds(3);

    cluster.assertRefused(newRemoval("s2", false), ERROR_CODE_UNAVAILABLE, "checks its copies");

    second.underReplicatedBytes = 0;
    cluster.runSeconds(2);
    cluster.call(newRemoval("s2", false));
    assertThat(cluster.getStatus().getServersCount()).isEqualTo(2);
  }

  @Test
  void repeatedRemovalOfANumericNameDoesNotRemoveTheServerWithThatId() {
    FakeServer numbered = new FakeServer(cluster, "2");
    numbered.address = "numbered:1";
    numbered.start();
    cluster.runSeconds(5);
    cluster.call(newRemoval("2", true));
    cluster.failOver();

    cluster.assertRefused(newRemoval("2", true), ERROR_CODE_NOT_FOUND, "no server");
    assertThat(cluster.getStatus().getServersCount()).isEqualTo(4);
  }

  @Test
  void repeatedRemovalOfANumericNameDoesNotRemoveALaterServerWithThatId() {
    FakeServer numbered = new FakeServer(cluster, "6");
    numbered.start();
    cluster.runSeconds(5);
    cluster.call(newRemoval("6", true));
    FakeServer later = new FakeServer(cluster, "later");
    later.start();
    cluster.runSeconds(5);
    assertThat(cluster.getStatus(later).getServerId()).isEqualTo(6);

    cluster.assertRefused(newRemoval("6", true), ERROR_CODE_NOT_FOUND, "no server");
  }

  @Test
  void successorWithoutASavedMapMovesToTheAddressOfTheReplacedHost() {
    FakeServer replaced = cluster.servers.get(1);
    replaced.silent = true;
    cluster.runSeconds(15);
    RegisterServerRequest.Builder request =
        replaced.newRegistration().clearConfirmedMapVersion().clearConfirmedIncarnation();
    RegisterServerRequest first =
        request.clone().clearServerId().setAddress("temporary:1").setIncarnation(7).build();
    cluster.call(leader -> leader.membership.registerServer(first));

    RegisterServerRequest moved = request.setIncarnation(8).setRecoveredIncarnation(7).build();
    cluster.call(leader -> leader.membership.registerServer(moved));

    assertThat(cluster.getStatus(replaced).getIncarnation()).isEqualTo(8);
  }

  @Test
  void serverWhoseNewIdTheLogHasLostJoinsAfterTheRemovalOfItsOldOne() {
    FakeServer server = cluster.servers.get(1);
    server.serverId = 9;
    server.start();
    cluster.runSeconds(2);
    cluster.assertRefused(
        leader -> leader.membership.registerServer(server.newRegistration().build()),
        ERROR_CODE_FAILED_PRECONDITION,
        "faro server remove --force s2");

    cluster.call(newRemoval("s2", true));
    cluster.runSeconds(2);

    assertThat(cluster.getStatus(server).getServerId()).isEqualTo(9);
  }

  @Test
  void newServerGetsNoIdAboveTheMaximum() {
    FakeServer last = new FakeServer(cluster, "last");
    last.serverId = 1_000_000;
    last.start();
    cluster.runSeconds(15);
    RegisterServerRequest request = new FakeServer(cluster, "new").newRegistration().build();

    cluster.assertRefused(
        leader -> leader.membership.registerServer(request),
        ERROR_CODE_FAILED_PRECONDITION,
        "exceeds the maximum of 1000000");
  }

  @Test
  void delayedRegistrationOfACrashedProcessDoesNotEndTheRunningOne() {
    FakeServer server = cluster.servers.get(1);
    RegisterServerRequest delayed = server.newRegistration().setIncarnation(7).build();
    RegisterServerRequest repeated =
        server
            .newRegistration()
            .setConfirmedIncarnation(true)
            .setConfirmedMapVersion(server.clusterMap.getVersion())
            .build();
    server.silent = true;
    cluster.call(leader -> leader.membership.registerServer(delayed));

    cluster.call(leader -> leader.membership.registerServer(repeated));

    assertThat(cluster.getStatus(server).getIncarnation()).isEqualTo(server.incarnation);
  }

  private static Function<Leader, Empty> newRemoval(String name, boolean force) {
    return leader ->
        leader.serverAdministration.removeServer(
            RemoveServerRequest.newBuilder().setServer(name).setForce(force).build());
  }
}
