package io.faro.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.coordinator.proto.ApplicationRecord;
import io.faro.coordinator.proto.Change;
import io.faro.transport.proto.ApplicationRequest;
import io.faro.transport.proto.ApplicationStatus;
import io.faro.transport.proto.ApplicationUsage;
import io.faro.transport.proto.CoordinatorRequest;
import io.faro.transport.proto.EndApplicationRequest;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.Inventory;
import io.faro.transport.proto.RegisterApplicationRequest;
import io.faro.transport.proto.RenewLeaseRequest;
import io.faro.transport.proto.WaitTimes;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** What a client chooses or claims, and what it is told. */
class ApplicationIdentityTest {
  private final FakeCluster cluster = new FakeCluster(2);

  @Test
  void engineIdOfSeveralRunningApplicationsEvictsNone() {
    long firstId = cluster.registerApplication(newRequest("first").setExternalId("engine"));
    long secondId = cluster.registerApplication(newRequest("second").setExternalId("engine"));

    cluster.assertRefused(
        newEviction("engine"),
        ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
        "[%d, %d]".formatted(firstId, secondId));
    assertThat(cluster.getStatus().getApplicationCount()).isEqualTo(2);

    cluster.call(newEviction(Long.toString(firstId)));
    assertThat(cluster.call(newEviction("engine")).getApplicationId()).isEqualTo(secondId);
  }

  @Test
  void nextLeaderTellsAnEvictionFromAnEnd() {
    long evictedId = cluster.registerApplication(newRequest("evicted"));
    long endedId = cluster.registerApplication(newRequest("ended"));
    cluster.call(newEviction(Long.toString(evictedId)));
    cluster.call(
        leader ->
            leader.applications.endApplication(
                EndApplicationRequest.newBuilder().setApplicationId(endedId).build()));
    cluster.failOver();

    Map.of(evictedId, evictedId + " was evicted", endedId, endedId + " has ended")
        .forEach(
            (applicationId, message) ->
                cluster.assertRefused(
                    leader ->
                        leader.renewLease(
                            RenewLeaseRequest.newBuilder().setApplicationId(applicationId).build()),
                    ErrorCode.ERROR_CODE_APPLICATION_ENDED,
                    message));
  }

  @Test
  void logDoesNotHoldTheRequestIdThatReturnsTheToken() {
    cluster.registerApplication(newRequest("secret-request"));

    assertThat(cluster.log.getCommittedState().toString()).doesNotContain("secret-request");
  }

  @Test
  void retryFindsAnApplicationThatVersion020Registered() {
    ApplicationRecord.Builder record =
        ApplicationRecord.newBuilder().setApplicationId(7).setRegistration(newRequest("request"));
    cluster.log.restore(
        cluster.log.getCommittedState().toBuilder()
            .addChanges(Change.newBuilder().setPutApplication(record))
            .build());
    cluster.failOver();

    assertThat(cluster.registerApplication(newRequest("request"))).isEqualTo(7);
  }

  @Test
  void leaseNamesNoCoordinatorThatHasNotJoined() {
    long applicationId = cluster.registerApplication(newRequest("request"));
    CoordinatorRequest addition = CoordinatorRequest.newBuilder().setAddress("c4:1").build();
    cluster.assertRefused(
        leader -> leader.groupAdministration.addCoordinator(addition),
        ErrorCode.ERROR_CODE_UNAVAILABLE,
        "has not joined");
    cluster.runSeconds(2);
    RenewLeaseRequest renewal =
        RenewLeaseRequest.newBuilder().setApplicationId(applicationId).build();

    assertThat(cluster.call(leader -> leader.renewLease(renewal)).getCoordinatorAddressesList())
        .isEqualTo(cluster.servers.get(0).lastResponse.getCoordinatorAddressesList())
        .containsExactly("c1:1", "c2:1", "c3:1");
  }

  @Test
  void waitReportOfAnApplicationWithoutDataDelaysNoLock() {
    ApplicationUsage.Builder usage =
        ApplicationUsage.newBuilder()
            .setApplicationId(cluster.registerApplication(newRequest("request")))
            .setWaitTimes(WaitTimes.newBuilder().setMinRemainingReadMillis(0));
    cluster.servers.get(0).inventory = Inventory.newBuilder().addApplications(usage).build();
    cluster.runSeconds(3);
    assertThat(
            cluster.<Optional<String>>call(
                leader -> leader.applications.findDelayedReadBlockingReason()))
        .isEmpty();

    cluster.servers.get(0).inventory =
        Inventory.newBuilder().addApplications(usage.setStoredBytes(1)).build();
    cluster.runSeconds(3);
    assertThat(
            cluster.<Optional<String>>call(
                leader -> leader.applications.findDelayedReadBlockingReason()))
        .isPresent();
  }

  @Test
  void newLeaderWaitsForTheReportsOfALateServerAndOfEveryKindOfApplication() {
    cluster.registerApplication(newRequest("request").setDiskDurability(false));
    cluster.servers.get(0).silent = true;
    cluster.failOver();
    cluster.runSeconds(8);
    cluster.servers.get(0).silent = false;
    cluster.runSeconds(2);
    assertThat(
            cluster.<Optional<String>>call(
                leader -> leader.applications.findDelayedReadBlockingReason()))
        .isPresent();

    cluster.runSeconds(8);
    assertThat(
            cluster.<Optional<String>>call(
                leader -> leader.applications.findDelayedReadBlockingReason()))
        .isEmpty();
  }

  @Test
  void waitReportsOfAnApplicationWithDataDoNotDelayLocksForever() {
    ApplicationUsage.Builder usage =
        ApplicationUsage.newBuilder()
            .setApplicationId(cluster.registerApplication(newRequest("request")))
            .setActive(true)
            .setStoredBytes(1)
            .setWaitTimes(WaitTimes.newBuilder().setMinRemainingReadMillis(0));
    cluster.servers.get(0).inventory = Inventory.newBuilder().addApplications(usage).build();
    cluster.runSeconds(7_200);

    assertThat(
            cluster.<Optional<String>>call(
                leader -> leader.applications.findDelayedReadBlockingReason()))
        .isEmpty();
  }

  private static RegisterApplicationRequest.Builder newRequest(String requestId) {
    return RegisterApplicationRequest.newBuilder().setRequestId(requestId);
  }

  private static Function<Leader, ApplicationStatus> newEviction(String id) {
    return leader ->
        leader.applications.evictApplication(
            ApplicationRequest.newBuilder().setApplication(id).build());
  }
}
