package io.faro.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.coordinator.proto.ApplicationRecord;
import io.faro.coordinator.proto.Change;
import io.faro.transport.proto.ApplicationRequest;
import io.faro.transport.proto.ApplicationStatus;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.RegisterApplicationRequest;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Request ids and engine ids, which clients choose. */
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

  private static RegisterApplicationRequest.Builder newRequest(String requestId) {
    return RegisterApplicationRequest.newBuilder().setRequestId(requestId);
  }

  private static Function<Leader, ApplicationStatus> newEviction(String id) {
    return leader ->
        leader.applications.evictApplication(
            ApplicationRequest.newBuilder().setApplication(id).build());
  }
}
