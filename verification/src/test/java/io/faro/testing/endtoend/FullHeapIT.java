package io.faro.testing.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.faro.cli.local.LocalNode;
import io.faro.core.Durability;
import io.faro.core.ShuffleKey;
import io.faro.core.block.BlockFormat;
import io.faro.core.placement.GroupPlacement;
import io.faro.core.runtime.SystemPlatform;
import io.faro.storage.BlockStore;
import io.faro.storage.LocalBlockStore;
import io.faro.storage.PayloadSlice;
import io.faro.storage.StorageSettings;
import io.faro.storage.file.LocalFileAccess;
import io.faro.testing.harness.NodeMetrics;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.load.JobSpec;
import io.faro.testing.load.ShuffleJob;
import io.faro.transport.proto.ServerStatus;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Versions before 0.2.1 had no heap budget, so their data directories can exceed it. */
class FullHeapIT extends EndToEndTestBase {
  /** They fit in the heap of 96 MiB, but not together with an object for each. */
  private static final int GROUP_COUNT = 160_000;

  private static final int GROUPS_PER_SHUFFLE = 1_000;
  private static final int BLOCK_BYTES = BlockFormat.HEADER_BYTES + 1;

  @Override
  int getServerCount() {
    return 1;
  }

  @Test
  void serverStartsWithGroupsThatFillItsHeap() throws Exception {
    LocalNode server = getServers().get(0);
    int serverId = cluster.getServerId(server);
    try (FaroEngine engine = openEngine(Durability.DISK)) {
      JobSpec spec = createJob(1, 1_000_000);
      ShuffleJob job = engine.registerJob(spec);
      job.writeMaps().join();
      try (FaroEngine largeEngine = openEngine(Durability.DISK)) {
        long applicationId = largeEngine.registerJob(spec).getHandle().getKey().applicationId();
        terminateAndHoldServers();
        addGroups(server, serverId, applicationId);

        releaseServers();

        waitForRepairStatus(/* finished= */ false);
        await()
            .atMost(Duration.ofMinutes(2))
            .until(
                () ->
                    NodeMetrics.fetchValue(
                            cluster.getLocalCluster(), server, "faro_server_checked_groups_total")
                        >= GROUP_COUNT);
        assertCorrect(spec, job.readPartitions());
      }

      waitForRepairStatus(/* finished= */ true);
    }
    assertThat(Files.readString(server.getLogFile())).doesNotContain("OutOfMemoryError");
  }

  private void waitForRepairStatus(boolean finished) {
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () -> {
              ServerStatus status = cluster.getStatus().getServers(0);
              return !status.getRepairCheckPending()
                  && (status.getUnderReplicatedBytes() == 0) == finished;
            });
  }

  /** Uses the larger heap of this JVM. */
  private static void addGroups(LocalNode server, int serverId, long applicationId) {
    StorageSettings settings =
        StorageSettings.of(server.getDataDirectories(), 64 << 20).withMetadataBytes(1L << 40);
    try (SystemPlatform platform = new SystemPlatform();
        BlockStore store =
            LocalBlockStore.open(
                    settings,
                    platform,
                    new LocalFileAccess(false),
                    ByteBufAllocator.DEFAULT,
                    BlockStore.Listener.NONE)
                .join()) {
      for (int shuffleId = 1; shuffleId <= GROUP_COUNT / GROUPS_PER_SHUFFLE; shuffleId++) {
        addShuffle(store, new ShuffleKey(applicationId, shuffleId), serverId);
      }
      store.stop(0).join();
    }
  }

  private static void addShuffle(BlockStore store, ShuffleKey shuffle, int serverId) {
    ByteBuffer blocks = ByteBuffer.allocate(GROUPS_PER_SHUFFLE * BLOCK_BYTES);
    List<PayloadSlice> slices = new ArrayList<>();
    for (int partition = 0; partition < GROUPS_PER_SHUFFLE; partition++) {
      BlockFormat.writeHeader(blocks, partition * BLOCK_BYTES, 0, partition, 0, 1, true);
      new BlockFormat.Checksummer(shuffle, blocks).seal(partition * BLOCK_BYTES);
      GroupPlacement placement =
          new GroupPlacement(
              shuffle.shuffleId(),
              partition,
              partition + 1,
              0,
              0,
              List.of(serverId),
              Durability.REPLICATED);
      slices.add(new PayloadSlice(placement, BLOCK_BYTES));
    }
    assertThat(store.tryReserve(blocks.limit())).isTrue();
    store.append(shuffle.applicationId(), slices, blocks, /* sync= */ true).synced().join();
    store.release(blocks.limit());
  }
}
