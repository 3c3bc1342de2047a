package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.block.BlockIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CorruptionTest extends StoreFixture {
  private static final int RUN_COUNT = 4;
  private static final int RUN_BLOCKS = 150;

  private final List<Block> written = new ArrayList<>();
  private Path segment;

  @BeforeEach
  void writeOneSegment() throws IOException {
    directories = List.of(firstDisk);
    open();
    for (int attemptId = 0; attemptId < RUN_COUNT; attemptId++) {
      List<Block> blocks = Block.listOfAttempt(attemptId, RUN_BLOCKS, 16);
      append(SHUFFLE, getPlacement(SHUFFLE), blocks, true).synced().join();
      written.addAll(blocks);
    }
    segment = listSegments(firstDisk).get(0);
  }

  @Test
  void aStandbyLoadReportsACorruptBlockAndDoesNotCacheIt() throws IOException {
    restart();
    Block damaged = written.get(200);
    flipBit(findBlock(damaged) + 30);

    store.setStandbyGroups(
        2, List.of(new GroupKey(SHUFFLE.applicationId(), getPlacement(SHUFFLE))));

    waitUntil(() -> !lossReports.isEmpty());
    assertThat(readAll(SHUFFLE)).hasSize(written.size() - 1).doesNotContain(damaged);
  }

  @Test
  void aCorruptBlockCostsOnlyItselfAndIsServedAgainAfterARepair() throws IOException {
    restart();
    Block damaged = written.get(200);
    flipBit(findBlock(damaged) + 30);
    BlockIndex entries = locate(SHUFFLE).entries();
    store.checkBlocks(SHUFFLE, entries).join();

    assertThat(lossReports).singleElement().asString().contains("1 blocks", "application 7");
    restart();
    assertThat(locate(SHUFFLE).entries().size()).isEqualTo(written.size() - 1);
    assertThat(readAll(SHUFFLE)).hasSize(written.size() - 1).doesNotContain(damaged);

    append(SHUFFLE, List.of(damaged));
    assertBlocks(fetch(SHUFFLE, entries), written);
  }

  @Test
  void aCorruptBlockWithinALargeExtentCostsOnlyItself() throws IOException {
    List<Block> large = Block.listOfAttempt(RUN_COUNT, 5, 30_000);
    append(SHUFFLE, getPlacement(SHUFFLE), large, true).synced().join();
    restart();
    flipBit(findBlock(large.get(2)) + 5000);
    written.addAll(large);
    written.remove(large.get(2));

    assertBlocks(readAll(SHUFFLE), written);
    assertThat(lossReports).hasSize(1);
  }

  @Test
  void aCorruptIndexChunkCostsOnlyItsEntries() throws IOException {
    restart();
    flipBit(findBlock(written.get(0)) - 1);

    assertThat(readAll(SHUFFLE)).hasSize(written.size() - RUN_BLOCKS % 64);
    assertThat(lossReports).hasSize(1);
  }

  @Test
  void aCorruptHeaderHidesNoLaterRun() throws IOException {
    crash();
    flipBit(20);

    assertThat(open().problems()).singleElement().asString().contains("corrupt record");
    assertBlocks(readAll(SHUFFLE), written.subList(RUN_BLOCKS, written.size()));
  }

  @Test
  void aTornLastBatchListsOnlyItsIntactBlocks() throws IOException {
    crash();
    byte[] content = Files.readAllBytes(segment);
    int tornOffset = findBlock(written.get(written.size() - 10));
    Arrays.fill(content, tornOffset, content.length, (byte) 0);
    Files.write(segment, content);
    open();

    assertThat(locate(SHUFFLE).entries().size()).isEqualTo(written.size() - 10);
    assertBlocks(readAll(SHUFFLE), written.subList(0, written.size() - 10));
  }

  @Test
  void aPayloadThatHoldsASegmentIsNotTakenForRecords() throws IOException {
    crash();
    byte[] content = Files.readAllBytes(segment);
    Files.write(segment, ByteBuffer.allocate(content.length + 8).putLong(-1).put(content).array());
    open();

    assertThat(readAll(SHUFFLE)).isEmpty();
  }

  @Test
  void randomDamageYieldsOnlyWrittenBlocksAndCostsAtMostTwoRuns() throws IOException {
    Path afterCrash = root.resolve("after-crash");
    Path afterStop = root.resolve("after-stop");
    copyDirectory(firstDisk, afterCrash);
    stop(5);
    copyDirectory(firstDisk, afterStop);
    Set<Block> writtenSet = new HashSet<>(written);
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      copyDirectory(random.nextBoolean() ? afterCrash : afterStop, firstDisk);
      boolean segmentDamaged = random.nextInt(4) > 0;
      Path file = segmentDamaged ? segment : firstDisk.resolve("checkpoint");
      byte[] content = Files.readAllBytes(file);
      // Half of the damage goes to a run's header and index, at the start of its 8 KB.
      int start = random.nextInt(content.length) & (random.nextBoolean() ? -1 : ~0x1C00);
      int end = Math.min(content.length, start + (1 << random.nextInt(10)));
      for (int offset = start; offset < end; offset++) {
        content[offset] = (byte) random.nextInt();
      }
      Files.write(file, content);
      open();
      List<Block> blocks = readAll(SHUFFLE);

      assertThat(writtenSet.containsAll(blocks)).as("seed %d", seed).isTrue();
      assertThat(new HashSet<>(blocks).size())
          .as("seed %d", seed)
          .isEqualTo(blocks.size())
          .isEqualTo(locate(SHUFFLE).entries().size())
          .isGreaterThanOrEqualTo(written.size() - (segmentDamaged ? 2 * RUN_BLOCKS : 0));
      crash();
    }
  }

  private int findBlock(Block block) throws IOException {
    return Files.readString(segment, StandardCharsets.ISO_8859_1)
        .indexOf(
            StandardCharsets.ISO_8859_1.decode(Block.encode(SHUFFLE, List.of(block))).toString());
  }

  private void flipBit(int offset) throws IOException {
    byte[] content = Files.readAllBytes(segment);
    content[offset] ^= 4;
    Files.write(segment, content);
  }
}
