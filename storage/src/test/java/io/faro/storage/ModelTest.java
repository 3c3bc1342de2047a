package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Durability;
import io.faro.core.ShuffleKey;
import io.faro.core.block.AttemptSet;
import io.faro.core.placement.GroupPlacement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Threads apply seeded random operations to one store, and compare each read with a list. */
class ModelTest extends StoreFixture {
  private static final int PARTITION_COUNT = 120;
  private static final int GROUP_PARTITIONS = 40;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void readsMatchTheModel(int seed) {
    bufferBytes = 256 << 10;
    runBytes = 4096 << seed;
    maxDirtyAge = Duration.ofMillis(30);
    checkpointInterval = Duration.ofMillis(20);
    List<Model> models = IntStream.range(0, 4).mapToObj(id -> new Model(id, seed)).toList();
    ExecutorService threads = Executors.newFixedThreadPool(models.size());
    try {
      open();
      for (int round = 0; round < 3; round++) {
        models.stream()
            .map(model -> CompletableFuture.runAsync(model::applyOperations, threads))
            .toList()
            .forEach(CompletableFuture::join);
        restart();
        models.forEach(model -> assertBlocks(readAll(model.shuffle), model.blocks));
      }
    } finally {
      threads.shutdown();
    }
    assertThat(lossReports).isEmpty();
    store.deleteApplication(1);
    waitUntil(() -> getSegmentBytes() == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReadDuringConcurrentAppendsToOneGroupSeesEveryAcknowledgedBlock(boolean sync) {
    open();
    ExecutorService threads = Executors.newFixedThreadPool(6);
    try {
      IntStream.range(0, 600)
          .mapToObj(
              attemptId ->
                  CompletableFuture.runAsync(
                      () -> {
                        List<Block> blocks = Block.listOfAttempt(attemptId, 5, 2000);
                        append(SHUFFLE, getPlacement(SHUFFLE), blocks, sync);
                        assertBlocks(
                            read(SHUFFLE, ALL_PARTITIONS, AttemptSet.of(attemptId), 5000), blocks);
                      },
                      threads))
          .toList()
          .forEach(CompletableFuture::join);
    } finally {
      threads.shutdown();
    }
    restart();
    assertThat(readAll(SHUFFLE)).hasSize(3000);
  }

  private final class Model {
    final ShuffleKey shuffle;
    final List<Block> blocks = new ArrayList<>();
    private final Random random;
    private long minAttemptId;

    Model(int shuffleId, int seed) {
      shuffle = new ShuffleKey(1, shuffleId);
      random = new Random(seed * 100L + shuffleId);
    }

    void applyOperations() {
      for (int step = 0; step < 300; step++) {
        int choice = random.nextInt(100);
        if (choice < 75) {
          appendRandomBlocks();
        } else if (choice < 94) {
          checkRandomRead();
        } else if (choice < 97) {
          store.flush(shuffle).join();
        } else {
          minAttemptId += random.nextInt(40);
          store.deleteShuffle(shuffle, minAttemptId);
          blocks.removeIf(block -> block.attemptId() < minAttemptId);
        }
      }
    }

    private void appendRandomBlocks() {
      int start = random.nextInt(PARTITION_COUNT / GROUP_PARTITIONS) * GROUP_PARTITIONS;
      GroupPlacement group =
          new GroupPlacement(
              shuffle.shuffleId(),
              start,
              start + GROUP_PARTITIONS,
              1,
              random.nextInt(2),
              List.of(),
              Durability.DISK);
      List<Block> added = new ArrayList<>();
      for (int count = 1 + random.nextInt(100); count > 0; count--) {
        long attemptId = minAttemptId + random.nextInt(30);
        int partition = start + random.nextInt(1 + random.nextInt(GROUP_PARTITIONS));
        int sequence = random.nextInt(3);
        // A repeated id is a duplicate, so the rest of the block follows from the id.
        int payloadLength = (int) (attemptId * 31 + partition * 17L) % (sequence == 2 ? 600 : 30);
        added.add(new Block(attemptId, partition, sequence, payloadLength, sequence == 2));
      }
      append(shuffle, group, added, random.nextInt(10) == 0).synced().join();
      blocks.addAll(added);
    }

    private void checkRandomRead() {
      List<Integer> ranges =
          random.ints(2L * random.nextInt(6), 0, PARTITION_COUNT + 1).sorted().boxed().toList();
      AttemptSet attempts =
          random.nextBoolean()
              ? AttemptSet.ALL
              : AttemptSet.of(random.longs(random.nextInt(40), 0, minAttemptId + 30).toArray());
      List<Block> expected =
          blocks.stream()
              .filter(block -> attempts.contains(block.attemptId()))
              .filter(
                  block ->
                      ranges.stream().filter(bound -> bound <= block.partition()).count() % 2 == 1)
              .toList();
      assertBlocks(
          read(shuffle, ranges, attempts, random.nextInt(1 << random.nextInt(20))), expected);
    }
  }
}
