package io.faro.coordinator.leader;

import static io.faro.coordinator.leader.UpgradeTest.newDelayedReadReport;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.FeatureLevel;
import io.faro.transport.proto.AcquireLockRequest;
import io.faro.transport.proto.AcquireLockResponse;
import io.faro.transport.proto.Inventory;
import io.faro.transport.proto.RegisterApplicationRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Locks under reports of delayed reads that do not end. */
class DelayedReadsTest {
  private static final int TIMED_OUT_SECONDS = 1_300;

  private FakeCluster cluster = new FakeCluster(2);

  @Test
  void serverMayStopOnlyAfterItsCopiesAlsoUnderTheNextLeader() {
    long applicationId = reportDelayedRead("request", TIMED_OUT_SECONDS);
    FakeServer server = cluster.servers.get(0);
    assertThat(acquireLock().hasLock()).isTrue();
    cluster.failOver();
    cluster.runSeconds(3);

    assertThat(server.lastResponse.getDrainOrder().getCopiedApplicationIdsList())
        .containsExactly(applicationId);
    assertThat(acquireLock().getWaitingReason()).contains("has not yet copied");

    server.copiedApplicationIds = List.of(applicationId);
    server.underReplicatedBytes = 1;
    cluster.runSeconds(2);
    assertThat(acquireLock().getDrained()).isFalse();

    server.underReplicatedBytes = 0;
    cluster.runSeconds(2);
    assertThat(acquireLock().getDrained()).isTrue();
  }

  @Test
  void applicationsThatAlternateShareTheTimeout() {
    reportDelayedRead("first", TIMED_OUT_SECONDS / 2);
    cluster.servers.get(0).inventory = Inventory.getDefaultInstance();
    cluster.runSeconds(30);
    reportDelayedRead("second", TIMED_OUT_SECONDS / 2);

    assertThat(acquireLock().hasLock()).isTrue();
  }

  @Test
  void laterReadGetsANewTimeout() {
    reportDelayedRead("first", TIMED_OUT_SECONDS);
    cluster.servers.get(0).inventory = Inventory.getDefaultInstance();
    cluster.runSeconds(120);
    reportDelayedRead("second", 10);

    assertThat(acquireLock().getWaitingReason()).startsWith("a read of application");
  }

  @Test
  void lockKeepsWaitingWhileServersMayIgnoreTheOrderToCopy() {
    cluster = new FakeCluster(2, 1, FeatureLevel.V0_2_1);
    reportDelayedRead("request", TIMED_OUT_SECONDS);

    assertThat(acquireLock().getWaitingReason()).startsWith("a read of application");
  }

  @Test
  void lockKeepsWaitingWithoutAServerForTheCopy() {
    cluster = new FakeCluster(1);
    reportDelayedRead("request", TIMED_OUT_SECONDS);

    assertThat(acquireLock().getWaitingReason()).contains("no other domain can take a copy");
  }

  /** Returns the id of a new application, which has reported for {@code seconds}. */
  private long reportDelayedRead(String requestId, int seconds) {
    long applicationId =
        cluster.registerApplication(
            RegisterApplicationRequest.newBuilder().setRequestId(requestId));
    cluster.servers.get(0).inventory = newDelayedReadReport(applicationId, 1_000);
    cluster.runSeconds(seconds);
    return applicationId;
  }

  private AcquireLockResponse acquireLock() {
    AcquireLockRequest request = AcquireLockRequest.newBuilder().addServers("s1").build();
    return cluster.call(leader -> leader.locks.acquireLock(request));
  }
}
