package io.faro.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.transport.proto.RegisterApplicationRequest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each outage starts 3 s before the end of a lease of 600 s, and must not use those 3 s. */
class LeaseExpiryTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void timeWithoutTheServersDoesNotCount(int serverCount) {
    FakeCluster cluster = startNearlyExpiredLease(serverCount);
    cluster.servers.forEach(server -> server.silent = true);
    cluster.runSeconds(1_000);
    cluster.servers.forEach(server -> server.silent = false);

    assertLeaseResumes(cluster);
  }

  @Test
  void timeWithoutCommitsDoesNotCount() {
    FakeCluster cluster = startNearlyExpiredLease(2);
    cluster.log.hasLease = false;
    cluster.log.quorum = new CompletableFuture<>();
    cluster.runSeconds(100);
    cluster.log.hasLease = true;
    cluster.log.quorum.complete(null);

    assertLeaseResumes(cluster);
  }

  @Test
  void timeWithoutHalfOfTheServersCounts() {
    FakeCluster cluster = startNearlyExpiredLease(4);
    cluster.servers.subList(0, 2).forEach(FakeServer::crash);
    cluster.runSeconds(6);

    assertThat(cluster.getStatus().getApplicationCount()).isZero();
  }

  private static FakeCluster startNearlyExpiredLease(int serverCount) {
    FakeCluster cluster = new FakeCluster(serverCount);
    cluster.registerApplication(RegisterApplicationRequest.newBuilder().setRequestId("request"));
    cluster.runSeconds(597);
    return cluster;
  }

  private static void assertLeaseResumes(FakeCluster cluster) {
    cluster.runSeconds(2);
    assertThat(cluster.getStatus().getApplicationCount()).isOne();
    cluster.runSeconds(6);
    assertThat(cluster.getStatus().getApplicationCount()).isZero();
  }
}
