package io.faro.testing.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.BlockBatch;
import io.faro.client.ClientSettings;
import io.faro.client.MapWriter;
import io.faro.client.ReadRequest;
import io.faro.client.ShuffleHandle;
import io.faro.client.ShuffleReader;
import io.faro.client.ShuffleSpec;
import io.faro.core.Durability;
import io.faro.transport.AdminMethods;
import io.faro.transport.proto.AcquireLockRequest;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.StartUpgradeRequest;
import io.faro.transport.proto.UpgradeState;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A read with disk durability that has waited for most of read.timeout, and stays open. */
class DelayedReadTest extends SimulationTestBase {
  private static final Duration OUTAGE = Duration.ofSeconds(100);
  private static final int BLOCK_COUNT = 200;
  private static final String PAYLOAD = "x".repeat(500);

  /** The read buffer holds a tenth of the shuffle. */
  private static final ClientSettings SETTINGS =
      new ClientSettings(
          /* writeBufferBytes= */ 10_000,
          /* readBufferBytes= */ 10_000,
          /* maxPushBytes= */ 2_048,
          ClientSettings.DEFAULTS.writeTimeout(),
          ClientSettings.DEFAULTS.readTimeout(),
          ClientSettings.DEFAULTS.requestTimeout(),
          ClientSettings.DEFAULTS.replication());

  private final SimulatedCluster cluster = startCluster(Topology.withoutRacks(5));
  private final SimulatedClient executor = new SimulatedClient(cluster, "executor", SETTINGS);
  private final StringBuilder text = new StringBuilder();
  private SimulatedServer holder;
  private ShuffleReader reader;

  @BeforeEach
  void delayRead() {
    ShuffleHandle handle =
        executor
            .registerApplication(cluster)
            .registerShuffle(new ShuffleSpec(0, 1, 0, Durability.DISK));
    MapWriter writer = executor.client.newWriter(handle, 0);
    for (int index = 0; index < BLOCK_COUNT; index++) {
      writer.write(0, UTF_8.encode(PAYLOAD));
    }
    int locationHint = cluster.await("the commit", writer.commit()).locationHint();
    assertThat(cluster.listHolders(handle.getKey())).hasSize(1);
    holder = cluster.listHolders(handle.getKey()).get(0);
    cluster.acquireLock(holder);
    holder.setRestartDelay(OUTAGE);
    cluster.stopServer(holder);

    reader =
        executor.client.newReader(
            handle, ReadRequest.newBuilder().addStream(0, locationHint, 0).build());
    CompletableFuture<Optional<BlockBatch>> firstBatch = reader.readBatch();
    try (BlockBatch batch = cluster.await("the first batch", firstBatch).orElseThrow()) {
      while (batch.nextBlock()) {
        text.append(UTF_8.decode(batch.getPayload()));
      }
    }
    cluster.releaseLock(holder);
    cluster.scheduler.runFor(Duration.ofSeconds(10));
  }

  @Test
  void lockIsAdmittedAfterATimeoutAndTheReadContinuesFromACopy() {
    AcquireLockRequest request =
        AcquireLockRequest.newBuilder().addServers(holder.getName()).build();
    cluster.scheduler.runFor(Duration.ofMinutes(15));
    assertThat(cluster.call(AdminMethods.ACQUIRE_LOCK, request).getWaitingReason())
        .startsWith("a read of application");

    cluster.acquireLock(holder);
    holder.suspendRestarts();
    cluster.stopServer(holder);

    assertReadEndsInTime();
  }

  @Test
  void upgradeWithoutAnOverlapEndsAndTheReadContinuesFromACopy() {
    holder.suspendRestarts();
    cluster.call(
        AdminMethods.START_UPGRADE,
        StartUpgradeRequest.newBuilder().setRequestId("2").setTargetVersion("2").build());
    cluster.waitUntil("the exit of the holder", () -> !holder.isRunning());

    assertReadEndsInTime();

    holder.resumeRestarts();
    cluster.pollUntilClear(
        () -> {
          UpgradeState state =
              cluster
                  .call(AdminMethods.GET_STATUS, Empty.getDefaultInstance())
                  .getUpgrade()
                  .getState();
          return state == UpgradeState.UPGRADE_STATE_COMPLETED ? "" : state.name();
        });
  }

  private void assertReadEndsInTime() {
    assertThat(cluster.await("the read", SimulatedClient.readBatches(reader, text)))
        .hasSize(BLOCK_COUNT * PAYLOAD.length());
    assertThat(holder.isRunning()).isFalse();
    assertThat(executor.client.getStatistics().maxReadWait())
        .isBetween(OUTAGE.minusSeconds(5), OUTAGE.plusSeconds(5));
  }
}
