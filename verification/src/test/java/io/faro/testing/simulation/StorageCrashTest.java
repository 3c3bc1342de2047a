package io.faro.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Durability;
import io.faro.core.ShuffleKey;
import io.faro.core.block.AttemptSet;
import io.faro.core.block.BlockFormat;
import io.faro.core.placement.GroupPlacement;
import io.faro.storage.BlockStore;
import io.faro.storage.LocalBlockStore;
import io.faro.storage.LocateQuery;
import io.faro.storage.LocateResult;
import io.faro.storage.PayloadSlice;
import io.faro.storage.StorageSettings;
import io.faro.testing.support.Scheduler;
import io.faro.testing.support.SimulatedDisks;
import io.faro.testing.support.SimulatedProcess;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Crashes a store before each disk operation of a workload with flushes, group commits, deletions,
 * compaction, checkpoints, a disk drain and a planned stop, and then again during its recovery.
 */
class StorageCrashTest {
  private static final int SHUFFLE_COUNT = 6;
  private static final int PARTITION_COUNT = 8;
  private static final int BLOCK_BYTES = 100;
  private static final long INCARNATION = 99;
  private static final StorageSettings SETTINGS =
      new StorageSettings(
          List.of(Path.of("/disk0"), Path.of("/disk1")),
          32 << 10,
          128,
          4 << 10,
          32 << 10,
          4 << 10,
          Duration.ofSeconds(2),
          Duration.ofSeconds(20),
          Duration.ofSeconds(1),
          Duration.ofSeconds(20),
          Duration.ofMillis(200),
          /* scrubDelay= */ Duration.ofSeconds(30),
          /* metadataBytes= */ 1L << 30);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keepsEveryDurableBlockWhereverItCrashes(long seed) {
    Trial complete = new Trial(seed);
    assertThat(complete.crashAndCheck(Integer.MAX_VALUE)).isEqualTo(INCARNATION);
    assertThat(complete.compactedBytes).isPositive();

    for (int step = 0; step < complete.workloadStepCount; step++) {
      try {
        new Trial(seed).crashAndCheck(step);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed + ", crash at step " + step, e);
      }
    }
  }

  private static final class Trial implements BlockStore.Listener {
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final SimulatedDisks disks;

    /** Blocks are numbered {@code attemptId * PARTITION_COUNT + partition}. */
    private final Set<Long> appended = new TreeSet<>();

    private final Set<Long> durable = new TreeSet<>();
    private final Set<Long> deleted = new TreeSet<>();
    private final List<String> lossReports = new ArrayList<>();
    private SimulatedProcess process;
    private BlockStore store;
    private int stepCount;
    private int workloadStepCount;
    private long compactedBytes;

    Trial(long seed) {
      scheduler = new Scheduler(seed);
      random = scheduler.getRandom();
      disks = new SimulatedDisks(random);
    }

    @Override
    public void onSpaceFreed() {}

    @Override
    public void onDataLost(String reason) {
      lossReports.add(reason);
    }

    /** Returns the incarnation that the first recovery reports, or 0. */
    long crashAndCheck(int crashStep) {
      try {
        open(crashStep);
        runWorkload();
      } catch (SimulatedProcess.KilledError e) {
        assertThat(stepCount).isGreaterThan(crashStep);
      }
      workloadStepCount = stepCount;
      crash();
      if (crashStep != Integer.MAX_VALUE) {
        try {
          open(random.nextInt(40));
        } catch (SimulatedProcess.KilledError e) {
          assertThat(process.isAlive()).isFalse();
        }
        crash();
      }
      open(Integer.MAX_VALUE);
      long incarnation = store.getRecoveryResult().recoveredIncarnation();
      Set<Long> recovered = readAll();
      assertThat(appended).containsAll(recovered);
      assertThat(difference(incarnation == 0 ? durable : appended, deleted, recovered)).isEmpty();
      if (incarnation != 0) {
        assertThat(recovered).noneMatch(deleted::contains);
      }

      // What one recovery has listed, repair counts on. It must survive a power loss.
      scheduler.runFor(Duration.ofSeconds(random.nextInt(2)));
      process.close();
      disks.losePower();
      open(Integer.MAX_VALUE);
      assertThat(readAll()).isEqualTo(recovered);
      assertThat(lossReports).isEmpty();
      return incarnation;
    }

    private void runWorkload() {
      for (long attemptId = 0; attemptId < 72; attemptId++) {
        append(attemptId, random.nextInt(4) == 0);
        if (attemptId % 12 == 11) {
          await(store.flushAll());
          durable.addAll(appended);
        }
        if (attemptId == 23 || attemptId == 47) {
          deleteAllButOneShuffle(attemptId + 1);
          sleep(Duration.ofSeconds(2));
          compactedBytes = store.getStatistics().relocatedBytes();
        }
        if (attemptId == 59) {
          await(store.stop(INCARNATION - 1));
          await(store.resume());
          await(store.drainDisk(SETTINGS.directories().get(0)));
        }
        sleep(Duration.ofMillis(random.nextInt(50)));
      }
      append(72, false);
      await(store.stop(INCARNATION));
    }

    private void deleteAllButOneShuffle(long belowAttemptId) {
      for (int shuffleId = 1; shuffleId < SHUFFLE_COUNT; shuffleId++) {
        store.deleteShuffle(new ShuffleKey(1, shuffleId), belowAttemptId);
      }
      appended.stream()
          .filter(block -> block / PARTITION_COUNT % SHUFFLE_COUNT != 0)
          .forEach(deleted::add);
    }

    private void append(long attemptId, boolean sync) {
      int shuffleId = (int) (attemptId % SHUFFLE_COUNT);
      ByteBuffer payload = ByteBuffer.allocate(PARTITION_COUNT * BLOCK_BYTES);
      random.nextBytes(payload.array());
      List<Long> blocks = new ArrayList<>();
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        int offset = partition * BLOCK_BYTES;
        BlockFormat.writeHeader(
            payload, offset, attemptId, partition, 0, BLOCK_BYTES - BlockFormat.HEADER_BYTES, true);
        new BlockFormat.Checksummer(new ShuffleKey(1, shuffleId), payload).seal(offset);
        blocks.add(attemptId * PARTITION_COUNT + partition);
      }
      GroupPlacement group =
          new GroupPlacement(shuffleId, 0, PARTITION_COUNT, 0, 0, List.of(), Durability.DISK);
      appended.addAll(blocks);
      store
          .append(1, List.of(new PayloadSlice(group, payload.limit())), payload, sync)
          .synced()
          .thenRun(() -> durable.addAll(sync ? blocks : List.of()));
    }

    private Set<Long> readAll() {
      Set<Long> blocks = new TreeSet<>();
      for (int shuffleId = 0; shuffleId < SHUFFLE_COUNT; shuffleId++) {
        ShuffleKey shuffle = new ShuffleKey(1, shuffleId);
        LocateResult result =
            await(
                store.locate(
                    new LocateQuery(
                        shuffle, List.of(0, PARTITION_COUNT), AttemptSet.ALL, 1 << 20, 0)));
        ByteBuffer bytes = ByteBuffer.wrap(ByteBufUtil.getBytes(result.inlineBlocks()));
        result.inlineBlocks().release();
        for (int offset = 0; offset < bytes.limit(); offset += BLOCK_BYTES) {
          assertThat(new BlockFormat.Checksummer(shuffle, bytes).isValid(offset, bytes.limit()))
              .isTrue();
          blocks.add(
              BlockFormat.getAttemptId(bytes, offset) * PARTITION_COUNT
                  + BlockFormat.getPartition(bytes, offset));
        }
      }
      return blocks;
    }

    private void open(int crashStep) {
      SimulatedProcess started = new SimulatedProcess(scheduler, "store");
      process = started;
      stepCount = 0;
      SimulatedDisks.StepListener stepListener =
          (operation, path) -> {
            if (stepCount++ >= crashStep) {
              started.close();
              throw new SimulatedProcess.KilledError();
            }
          };
      store =
          await(
              LocalBlockStore.open(
                  SETTINGS,
                  started,
                  disks.newFileAccess(stepListener),
                  ByteBufAllocator.DEFAULT,
                  this));
    }

    private void crash() {
      process.close();
      if (random.nextInt(3) > 0) {
        disks.losePower();
      }
    }

    private <T> T await(CompletableFuture<T> future) {
      assertThat(
              scheduler.runUntil(
                  () -> future.isDone() || !process.isAlive(), Duration.ofMinutes(1)))
          .isTrue();
      checkAlive();
      return future.join();
    }

    private void sleep(Duration duration) {
      scheduler.runUntil(() -> !process.isAlive(), duration);
      checkAlive();
    }

    private void checkAlive() {
      if (!process.isAlive()) {
        throw new SimulatedProcess.KilledError();
      }
    }

    private static Set<Long> difference(Set<Long> blocks, Set<Long> first, Set<Long> second) {
      Set<Long> remaining = new TreeSet<>(blocks);
      remaining.removeAll(first);
      remaining.removeAll(second);
      return remaining;
    }
  }
}
