package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.faro.core.ShuffleKey;
import io.faro.storage.FaultyFileAccess.Fault;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The real buffer file and its reaper, in a temporary directory. */
class BufferHandoffTest extends StoreFixture {
  private long incarnation;
  private Path bufferDirectory;
  private final List<Block> expected = new ArrayList<>();

  @BeforeEach
  void fillStore() throws IOException {
    bufferDirectory = Files.createDirectory(root.resolve("shm"));
    files.bufferDirectory = bufferDirectory;
    open();
    expected.addAll(appendAttempts(SHUFFLE, 0, 40));
  }

  @AfterEach
  void checkNoFileRemains() throws IOException {
    exitProcess();
    waitUntil(() -> listBufferFiles().isEmpty());
    assertThat(lossReports).isEmpty();
  }

  @Test
  void servesEveryCachedBlockFromMemoryThroughSeveralRestarts() throws IOException {
    for (int restart = 1; restart <= 3; restart++) {
      handOverAndExit();
      assertThat(open().restoredBuffer()).isTrue();
      waitUntil(() -> store.getStatistics().restoredBytes() == store.getStatistics().storedBytes());
      expected.addAll(appendAttempts(SHUFFLE, 100L * restart, 5));

      assertBlocks(readAll(SHUFFLE), expected);
      assertThat(store.getStatistics().diskReadBytes()).isZero();
      assertThat(listBufferFiles()).hasSize(1);
    }
  }

  @Test
  void reusesTheInheritedPagesForNewBlocks() throws IOException {
    handOverAndExit();
    open();
    ShuffleKey other = new ShuffleKey(8, 0);
    List<Block> otherBlocks = new ArrayList<>();
    // A backlog of flushes would hold further pages, by an amount that depends on the scheduler.
    for (int attemptId = 0; attemptId < 300; attemptId += 2) {
      otherBlocks.addAll(appendAttempts(other, attemptId, 2));
      store.flushAll().join();
    }

    assertBlocks(readAll(SHUFFLE), expected);
    assertBlocks(readAll(other), otherBlocks);
    assertThat(Files.size(listBufferFiles().get(0))).isLessThan(bufferBytes * 5 / 4);
    store.deleteApplication(SHUFFLE.applicationId());
    store.deleteApplication(other.applicationId());
    waitUntil(() -> store.getStatistics().bufferUsedBytes() == 0);
  }

  @Test
  void reusesTheInheritedPagesDuringAFlushBacklog() throws IOException {
    handOverAndExit();
    open();
    directories.forEach(directory -> files.setFault(directory, Fault.FLUSH_BLOCKED));
    ShuffleKey other = new ShuffleKey(8, 0);
    List<Block> otherBlocks = new ArrayList<>();
    // Indexing changes the dirty bytes, so an attempt that fits exactly could be refused later.
    int marginBytes = 48 << 10;
    for (int attemptId = 0; store.tryReserve(marginBytes); attemptId++) {
      store.release(marginBytes);
      otherBlocks.addAll(appendAttempts(other, attemptId, 1));
    }

    assertThat(store.getStatistics().dirtyBytes()).isGreaterThan(bufferBytes * 9 / 10);
    assertBlocks(readAll(other), otherBlocks);
    assertThat(Files.size(listBufferFiles().get(0))).isLessThan(bufferBytes * 5 / 4);

    files.clearFaults();
    assertBlocks(readAll(SHUFFLE), expected);
    store.deleteApplication(SHUFFLE.applicationId());
    store.deleteApplication(other.applicationId());
    waitUntil(() -> store.getStatistics().bufferUsedBytes() == 0);
  }

  @Test
  void damageToTheFileCostsOnlyCacheMisses() throws IOException {
    int partlyRestoredCount = 0;
    for (int seed = 0; seed < 60; seed++) {
      store.deleteShuffle(SHUFFLE, 1000L * (seed + 1));
      expected.clear();
      expected.addAll(appendAttempts(SHUFFLE, 1000L * (seed + 1), 40));
      handOverAndExit();
      damageFile(findHandoffFile(), new Random(seed));
      open();
      waitUntil(() -> store.getStatistics().unverifiedRunCount() == 0);
      assertBlocks(readAll(SHUFFLE), expected);
      StorageStatistics statistics = store.getStatistics();
      partlyRestoredCount +=
          statistics.diskReadBytes() > 0 && statistics.memoryReadBytes() > 0 ? 1 : 0;
    }
    assertThat(partlyRestoredCount).isPositive();
  }

  @Test
  void ignoresTheBufferOfAnotherStop() throws IOException {
    handOverAndExit();
    Path handoffFile = findHandoffFile();
    byte[] content = Files.readAllBytes(handoffFile);
    open();
    store.stop(++incarnation).join();
    exitProcess();
    Files.write(handoffFile, content);

    assertThat(open().restoredBuffer()).isFalse();
    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void ignoresTheBufferOfAnotherSize() throws IOException {
    handOverAndExit();
    bufferBytes /= 2;

    assertThat(open().restoredBuffer()).isFalse();
    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void ignoresABufferWhoseProcessStillRuns() throws IOException {
    store.stop(++incarnation).join();
    store.handOverBuffer(incarnation).join();
    crash();
    waitForLaterFileTime();

    try (var unused = files.sharedMemory) {
      assertThat(open().restoredBuffer()).isFalse();
      assertBlocks(readAll(SHUFFLE), expected);
    }
  }

  @Test
  void reaperDeletesTheFileOfAKilledProcess() throws IOException {
    assertThat(listBufferFiles()).hasSize(1);

    files.sharedMemory.close();

    waitUntil(() -> listBufferFiles().isEmpty());
  }

  @Test
  void reaperDeletesTheFileWhenAVersionWithoutHandoffStarts() throws IOException {
    handOverAndExit();
    waitForLaterFileTime();
    files.bufferDirectory = null;

    open();

    waitForReaper();
    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void reaperDeletesTheFileWhenTheDisksAreErased() throws IOException {
    handOverAndExit();
    assertThat(findHandoffFile()).exists();

    erase(firstDisk);
    erase(secondDisk);

    waitForReaper();
  }

  /** The reaper compares file times, and no real process starts within their kernel tick. */
  private void waitForLaterFileTime() throws IOException {
    Path handoffFile = findHandoffFile();
    waitUntil(
        () ->
            Files.getLastModifiedTime(Files.writeString(root.resolve("now"), "x"))
                    .compareTo(Files.getLastModifiedTime(handoffFile))
                > 0);
  }

  /** Waits for much less than the timeout after which the reaper deletes the file anyway. */
  private void waitForReaper() {
    await().atMost(Duration.ofSeconds(30)).until(() -> listBufferFiles().isEmpty());
  }

  private void handOverAndExit() throws IOException {
    store.stop(++incarnation).join();
    store.handOverBuffer(incarnation).join();
    exitProcess();
  }

  private void exitProcess() throws IOException {
    crash();
    files.sharedMemory.close();
  }

  private Path findHandoffFile() throws IOException {
    return listBufferFiles().stream()
        .filter(file -> file.toString().endsWith(".handoff"))
        .findAny()
        .orElseThrow();
  }

  private List<Path> listBufferFiles() throws IOException {
    try (Stream<Path> paths = Files.list(bufferDirectory)) {
      return paths.toList();
    }
  }

  /** Truncates the file, or overwrites ranges with random bytes, zeros or other pages. */
  private static void damageFile(Path path, Random random) throws IOException {
    try (FileChannel file =
        FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      int kind = random.nextInt(8);
      if (kind == 0) {
        file.truncate(random.nextLong(file.size()));
        return;
      }
      for (int count = 1 + random.nextInt(10); count > 0; count--) {
        ByteBuffer content = ByteBuffer.allocate(kind < 3 ? 256 : 1 << random.nextInt(6));
        long position = random.nextLong(file.size() - content.capacity());
        if (kind < 3) {
          position &= -256;
          file.read(content, random.nextLong(file.size()) & -256);
        } else if (kind > 3) {
          random.nextBytes(content.array());
        }
        file.write(content.clear(), position);
      }
    }
  }
}
