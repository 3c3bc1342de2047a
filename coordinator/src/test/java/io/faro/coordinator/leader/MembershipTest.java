package io.faro.coordinator.leader;

import static io.faro.transport.proto.ErrorCode.ERROR_CODE_FAILED_PRECONDITION;
import static io.faro.transport.proto.ErrorCode.ERROR_CODE_INVALID_ARGUMENT;
import static io.faro.transport.proto.ErrorCode.ERROR_CODE_SERVER_REMOVED;
import static io.faro.transport.proto.ErrorCode.ERROR_CODE_UNAVAILABLE;
import static io.faro.transport.proto.MemberStatus.MEMBER_STATUS_ACTIVE;
import static io.faro.transport.proto.MemberStatus.MEMBER_STATUS_DEAD;
import static io.faro.transport.proto.MemberStatus.MEMBER_STATUS_DECOMMISSIONING;
import static io.faro.transport.proto.MemberStatus.MEMBER_STATUS_MAINTENANCE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.faro.core.Address;
import io.faro.core.placement.Member;
import io.faro.transport.ProtoConversions;
import io.faro.transport.proto.DecommissionServerRequest;
import io.faro.transport.proto.DiskReport;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.MemberEntry;
import io.faro.transport.proto.MemberList;
import io.faro.transport.proto.RegisterApplicationRequest;
import io.faro.transport.proto.RegisterServerRequest;
import io.faro.transport.proto.RemoveServerRequest;
import io.faro.transport.proto.ServerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class MembershipTest {
  private final FakeCluster cluster = new FakeCluster(4);
  private final FakeServer server = cluster.servers.get(1);

  /** Otherwise the first status of a new group would have one coordinator, and be healthy. */
  @Test
  void newLeaderRequestsTheIntendedCoordinatorsBeforeItsFirstAnswer() {
    cluster.failOver();
    cluster.group.requestedAddresses = List.of();

    List<String> addresses = cluster.call(leader -> cluster.group.requestedAddresses);

    assertThat(addresses).containsExactly("c1:1", "c2:1", "c3:1");
  }

  @Test
  void silentServerIsDeadAfterTheTimeoutAndActiveWhenItReturns() {
    server.silent = true;
    cluster.runSeconds(8);
    assertThat(cluster.getStatus(server).getStatus()).isEqualTo(MEMBER_STATUS_ACTIVE);
    cluster.runSeconds(3);
    assertThat(cluster.getStatus(server).getStatus()).isEqualTo(MEMBER_STATUS_DEAD);

    server.silent = false;
    cluster.runSeconds(2);
    assertThat(cluster.getStatus(server).getStatus()).isEqualTo(MEMBER_STATUS_ACTIVE);
    assertThat(cluster.getStatus(server).getRepairEpoch()).isZero();
  }

  @Test
  void otherServersAreToldOfASilentServerUntilItReturns() {
    FakeServer observer = cluster.servers.get(0);
    server.silent = true;
    cluster.runSeconds(1);
    assertThat(observer.lastResponse.getSilentServerIdsList()).isEmpty();
    cluster.runSeconds(2);
    assertThat(observer.lastResponse.getSilentServerIdsList()).containsExactly(server.serverId);
    cluster.runSeconds(20);
    assertThat(observer.lastResponse.getSilentServerIdsList()).containsExactly(server.serverId);

    server.silent = false;
    cluster.runSeconds(3);
    assertThat(observer.lastResponse.getSilentServerIdsList()).isEmpty();
  }

  @Test
  void serverWithEmptyDirectoriesIsRefusedUntilItsDisksAreMounted() {
    int serverId = server.serverId;
    server.crash();
    server.serverId = 0;
    server.mountPoint = "/";
    server.start();
    cluster.runSeconds(2);
    assertThat(server.serverId).isZero();
    assertThat(server.refusal).hasMessageContaining("/mnt/disk is not mounted");
    assertThat(cluster.getStatus(server).getServerId()).isEqualTo(serverId);

    server.mountPoint = "/mnt/disk";
    server.start();
    cluster.runSeconds(2);
    assertThat(cluster.getStatus(server).getServerId())
        .isEqualTo(server.serverId)
        .isNotEqualTo(serverId);
  }

  @Test
  void mapCarriesTheIpAddressOfTheCurrentIncarnation() {
    for (String ipAddress : List.of("127.0.0.2", "127.0.0.3", "")) {
      server.ipAddress = ipAddress;
      restart(server);
      assertThat(findMember(server).address()).isEqualTo(new Address(server.name, 1, ipAddress));
    }
  }

  @Test
  void mapCarriesRacksWhileAtLeastTwoAreDeclared() {
    for (FakeServer restarted : cluster.servers) {
      restarted.rack = "a";
      restart(restarted);
    }
    assertThat(server.clusterMap.getMembers()).allMatch(member -> member.rackHash() == 0);

    server.rack = "b";
    restart(server);
    Member first = findMember(cluster.servers.get(0));
    assertThat(server.clusterMap.getMembers())
        .filteredOn(first::isIndependentOf)
        .containsExactly(findMember(server));
  }

  @Test
  void stoppedServerCountsAsUnderReplicatedAfterALossElsewhere() {
    server.dirtyBytes = 70;
    server.terminate();
    cluster.runSeconds(2);
    assertThat(cluster.getStatus(server).getUnderReplicatedBytes()).isZero();

    cluster.servers.get(0).crash();
    cluster.servers.get(0).start();
    cluster.runSeconds(3);
    assertThat(cluster.getStatus(server).getUnderReplicatedBytes()).isEqualTo(70);
    assertThat(cluster.getStatus().getServersList())
        .filteredOn(ServerStatus::getRepairCheckPending)
        .map(ServerStatus::getName)
        .containsExactly(server.name);
  }

  @Test
  void failoverPauseAndIsolationOfTheLeaderChangeNoStatus() {
    long mapVersion = cluster.getStatus().getMapVersion();
    server.silent = true;
    cluster.time.pauseFor(Duration.ofMinutes(30));
    cluster.runSeconds(8);
    cluster.failOver();
    cluster.runSeconds(8);
    server.silent = false;
    cluster.runSeconds(2);

    cluster.servers.forEach(each -> each.silent = true);
    cluster.runSeconds(60);
    for (FakeServer reconnected : cluster.servers) {
      reconnected.silent = false;
      cluster.runSeconds(1);
    }
    cluster.runSeconds(20);
    assertThat(cluster.getStatus().getMapVersion()).isEqualTo(mapVersion);
  }

  @Test
  void newLeaderCountsTheTimeoutFromTheLastReconnection() {
    FakeServer lateServer = cluster.servers.get(0);
    lateServer.silent = true;
    server.silent = true;
    cluster.failOver();
    cluster.runSeconds(7);
    lateServer.silent = false;

    cluster.runSeconds(9);
    assertThat(cluster.getStatus(server).getStatus()).isEqualTo(MEMBER_STATUS_ACTIVE);
    cluster.runSeconds(3);
    assertThat(cluster.getStatus(server).getStatus()).isEqualTo(MEMBER_STATUS_DEAD);
  }

  @Test
  void plannedStopStartsNoRepairUntilTheRestartTimeout() {
    server.terminate();
    cluster.runSeconds(90);
    cluster.failOver();
    cluster.runSeconds(90);
    assertThat(cluster.getStatus(server).getStatus()).isEqualTo(MEMBER_STATUS_MAINTENANCE);
    server.start();
    cluster.runSeconds(1);
    assertThat(cluster.getStatus(server).getStatus()).isEqualTo(MEMBER_STATUS_ACTIVE);
    assertThat(cluster.getStatus(server).getRepairEpoch()).isZero();

    server.terminate();
    cluster.runSeconds(301);
    assertThat(cluster.getStatus(server).getStatus()).isEqualTo(MEMBER_STATUS_DEAD);
  }

  @Test
  void repairEpochRisesAfterCrashLostBlocksAndEmptyDisks() {
    ServerStatus original = cluster.getStatus(server);
    List<Long> epochs = new ArrayList<>(List.of(original.getRepairEpoch()));
    List<Runnable> faults =
        List.of(
            server::start,
            () -> server.lossCount++,
            () -> {
              server.crash();
              cluster.runSeconds(11);
              server.serverId = 0;
              server.address = "elsewhere:2";
              server.start();
            });
    for (Runnable fault : faults) {
      fault.run();
      cluster.runSeconds(2);
      epochs.add(cluster.getStatus(server).getRepairEpoch());
    }
    cluster.failOver();
    cluster.runSeconds(2);

    assertThat(epochs)
        .isSorted()
        .doesNotHaveDuplicates()
        .endsWith(cluster.getStatus(server).getRepairEpoch());
    assertThat(server.serverId).isNotEqualTo(original.getServerId());
    assertThat(cluster.getStatus(server).getDomain()).isEqualTo(original.getDomain());
    assertThat(cluster.getStatus(server).getAddress()).isEqualTo("elsewhere:2");
  }

  @Test
  void conflictingIdentitiesAreRefused() {
    assertRegistrationRefused(
        server.newRegistration().setClusterId("other"),
        ERROR_CODE_FAILED_PRECONDITION,
        "cluster other");
    assertRegistrationRefused(
        server.newRegistration().setName("s3"),
        ERROR_CODE_FAILED_PRECONDITION,
        "belong to server id " + server.serverId);
    assertRegistrationRefused(
        server.newRegistration().setName("a\nb"), ERROR_CODE_INVALID_ARGUMENT, "control character");
    assertRegistrationRefused(
        server.newRegistration().setServerId(0).setIncarnation(7).setAddress("twin:1"),
        ERROR_CODE_UNAVAILABLE,
        "unique");

    RegisterServerRequest.Builder delayedRequest = server.newRegistration();
    server.start();
    cluster.runSeconds(1);
    assertRegistrationRefused(delayedRequest, ERROR_CODE_SERVER_REMOVED, "a later process");
  }

  @Test
  void serverWithAMissingDiskIsNotDecommissioned() {
    Function<Leader, ServerStatus> decommission =
        leader ->
            leader.serverAdministration.decommissionServer(
                DecommissionServerRequest.newBuilder()
                    .setServer(Integer.toString(server.serverId))
                    .build());
    DiskReport missing = server.disk.toBuilder().setState("missing").build();
    server.disk = missing;
    cluster.runSeconds(2);
    cluster.assertRefused(decommission, ERROR_CODE_FAILED_PRECONDITION, "missing disks");

    server.disk = missing.toBuilder().setState("drained").build();
    cluster.runSeconds(2);
    cluster.call(decommission);
    cluster.runSeconds(3);
    assertThat(cluster.call(decommission).getDecommissioned()).isTrue();

    server.disk = missing;
    cluster.runSeconds(2);
    assertThat(cluster.call(decommission).getDecommissioned()).isFalse();
  }

  @Test
  void serverIsRemovedOnlyAfterItsDecommissionAndItsIdIsNotReused() {
    DecommissionServerRequest decommission =
        DecommissionServerRequest.newBuilder().setServer(Integer.toString(server.serverId)).build();
    Function<Leader, Empty> removal =
        leader ->
            leader.serverAdministration.removeServer(
                RemoveServerRequest.newBuilder().setServer("s2").build());
    ServerStatus started =
        cluster.call(leader -> leader.serverAdministration.decommissionServer(decommission));
    assertThat(started.getStatus()).isEqualTo(MEMBER_STATUS_DECOMMISSIONING);
    assertThat(started.getDecommissioned()).isFalse();
    server.underReplicatedBytes = 5;
    cluster.runSeconds(3);
    cluster.assertRefused(
        removal, ERROR_CODE_FAILED_PRECONDITION, "neither dead nor decommissioned");

    server.underReplicatedBytes = 0;
    cluster.runSeconds(2);
    cluster.call(removal);
    cluster.runSeconds(2);
    assertRegistrationRefused(server.newRegistration(), ERROR_CODE_SERVER_REMOVED, "was removed");
    assertRegistrationRefused(
        server.newRegistration().setClusterId("other"),
        ERROR_CODE_FAILED_PRECONDITION,
        "cluster other");
    assertThat(server.refusal).hasMessageContaining("was removed");
    int removedId = server.serverId;
    server.erase();
    server.start();
    cluster.runSeconds(1);
    assertThat(server.serverId).isNotIn(0, removedId);
  }

  @Test
  void deltaHasOnlyTheChangedMembersAndGoesOnlyToPeersThatAcceptIt() throws IOException {
    long baseVersion = server.clusterMap.getVersion();
    cluster.servers.get(2).start();
    cluster.runSeconds(2);

    assertThat(MemberList.parseFrom(encodeUpdate(baseVersion, true)).getMembersList())
        .extracting(MemberEntry::getServerId)
        .containsExactly(cluster.servers.get(2).serverId);
    assertThat(encodeUpdate(baseVersion, false)).isEqualTo(encodeUpdate(0, true));
  }

  @Test
  void updatesKeepAServersMapEqualToTheLeadersAcrossRemovalAndFailover() {
    RemoveServerRequest removal =
        RemoveServerRequest.newBuilder().setServer("s4").setForce(true).build();
    List<Runnable> changes =
        List.of(
            cluster.servers.get(2)::start,
            cluster.servers.get(3)::terminate,
            () -> cluster.call(leader -> leader.serverAdministration.removeServer(removal)),
            () -> {
              cluster.servers.get(0).start();
              cluster.failOver();
            });
    for (Runnable change : changes) {
      long previousVersion = server.clusterMap.getVersion();
      change.run();
      cluster.runSeconds(15);

      assertThat(server.clusterMap.getVersion()).isGreaterThan(previousVersion);
      assertThat(ProtoConversions.encodeClusterMap(server.clusterMap))
          .isEqualTo(encodeUpdate(0, false));
    }
  }

  @Test
  void serverLoadsRankBusyAndStoppedServers() {
    server.dirtyBytes = 80;
    cluster.servers.get(2).terminate();
    long applicationId =
        cluster.registerApplication(RegisterApplicationRequest.newBuilder().setRequestId("r"));
    cluster.runSeconds(2);
    assertThat(cluster.getServerLoads(applicationId)).containsExactly(0, 101, 255, 0);
  }

  @Test
  void withFillingBuffersAWriteBacklogOrAFullerCacheCountsAsFull() {
    cluster.servers.forEach(other -> other.retainedBytes = 70);
    cluster.servers.get(0).dirtyBytes = 40;
    cluster.servers.get(0).retainedBytes = 30;
    cluster.servers.get(2).retainedBytes = 90;
    long applicationId =
        cluster.registerApplication(RegisterApplicationRequest.newBuilder().setRequestId("r"));
    cluster.runSeconds(2);
    assertThat(cluster.getServerLoads(applicationId)).containsExactly(254, 50, 254, 50);
  }

  private ByteString encodeUpdate(long knownVersion, boolean acceptsDelta) {
    return cluster.call(
        leader -> leader.membership.mapEncoder.encodeUpdate(knownVersion, acceptsDelta));
  }

  private void assertRegistrationRefused(
      RegisterServerRequest.Builder request, ErrorCode expectedCode, String expectedText) {
    cluster.assertRefused(
        leader -> leader.registerServer(request.build()), expectedCode, expectedText);
  }

  private void restart(FakeServer restarted) {
    restarted.terminate();
    cluster.runSeconds(1);
    restarted.start();
    cluster.runSeconds(3);
  }

  private Member findMember(FakeServer listed) {
    return server.clusterMap.findMember(listed.serverId);
  }
}
