package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.core.ShuffleKey;
import io.faro.storage.DiskStatus.State;
import io.faro.storage.FaultyFileAccess.Fault;
import io.faro.storage.file.FileAccess.Space;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A disk's failure affects only that disk, and never prevents freeing space. */
class DiskIsolationTest extends StoreFixture {
  @Test
  void startsWithoutADirectoryThatCannotBeListed() {
    open();
    stop(5);
    files.setFault(firstDisk, Fault.LISTING_FAILS);

    assertThat(open().problems()).singleElement().asString().contains("Bad message");

    assertThat(getState(firstDisk)).isEqualTo(State.MISSING);
    assertThat(getState(secondDisk)).isEqualTo(State.HEALTHY);
  }

  @Test
  void deletesSegmentsOfADiskWithoutInodes() {
    directories = List.of(firstDisk);
    open();
    appendAttempts(SHUFFLE, 0, 20);
    store.flushAll().join();
    files.setFault(firstDisk, Fault.NO_INODES);
    assertThatThrownBy(() -> store.verifyDisks().join()).hasMessageContaining("No space");

    store.deleteApplication(SHUFFLE.applicationId());

    waitUntil(() -> listSegments(firstDisk).isEmpty());
  }

  @Test
  void aFullDiskThatCannotDeleteIsFailed() {
    directories = List.of(firstDisk);
    open();
    appendAttempts(SHUFFLE, 0, 20);
    store.flushAll().join();
    files.capacityBytes = 1000;
    files.setFault(firstDisk, Fault.WRITES_FAIL);

    store.deleteApplication(SHUFFLE.applicationId());

    waitUntil(() -> getState(firstDisk) == State.FAILED);
  }

  @Test
  void compactsADiskThatWasFilledUnderASmallerReserve() {
    directories = List.of(firstDisk);
    // Segments of 1 GiB make a reserve of 4 GiB. Small ones had left half of 1 GiB.
    runsPerSegment = (1L << 30) / runBytes;
    open();
    appendAttempts(SHUFFLE, 0, 2);
    appendAttempts(new ShuffleKey(8, 1), 0, 2);
    store.flushAll().join();
    files.fixedSpace = new Space(1L << 40, 512 << 20);

    store.deleteApplication(8);

    waitUntil(() -> store.getStatistics().relocatedBytes() > 0);
  }

  @Test
  void aFullDiskCompactsRunsThatOnceFailedARead() {
    directories = List.of(firstDisk);
    open();
    appendAttempts(SHUFFLE, 0, 2);
    appendAttempts(new ShuffleKey(8, 1), 0, 2);
    restart();
    files.setFault(firstDisk, Fault.SEGMENT_READS_FAIL);
    assertThat(readAll(SHUFFLE)).isEmpty();
    files.clearFaults();
    files.fixedSpace = new Space(1L << 40, 512 << 20);

    store.deleteApplication(8);

    waitUntil(() -> store.getStatistics().relocatedBytes() > 0);
  }

  @Test
  void deletesSegmentsWhileAStopCannotFlush() {
    directories = List.of(firstDisk);
    open();
    appendAttempts(SHUFFLE, 0, 20);
    store.flushAll().join();
    files.setFault(firstDisk, Fault.FULL);
    ShuffleKey other = new ShuffleKey(8, 1);
    var payload = Block.encode(other, Block.listOfAttempt(0, 5, 100));
    waitUntil(() -> getState(firstDisk) == State.FULL);
    store.append(
        8, List.of(new PayloadSlice(getPlacement(other), payload.limit())), payload, false);
    assertThatThrownBy(() -> store.stop(5).join()).hasMessageContaining("no disk can take");

    store.deleteApplication(SHUFFLE.applicationId());

    waitUntil(() -> listSegments(firstDisk).isEmpty());
  }

  @Test
  void aDiskThatHangsDuringItsDrainStopsNoOtherDrain() throws IOException {
    diskTimeout = Duration.ofSeconds(1);
    open();
    appendAttempts(SHUFFLE, 0, 50);
    restart();
    Path thirdDisk = root.resolve("third");
    store.addDisk(thirdDisk).join();
    CompletableFuture<Void> hang = new CompletableFuture<>();
    CompletableFuture<Void> reading = new CompletableFuture<>();
    files.segmentReadObserver =
        directory -> {
          if (directory.equals(firstDisk)) {
            reading.complete(null);
            hang.join();
          }
        };
    try {
      store.drainDisk(firstDisk).join();
      reading.join();

      store.drainDisk(secondDisk).join();

      waitUntil(() -> store.listDisks().get(1).storedBytes() == 0);
    } finally {
      hang.complete(null);
    }
  }
}
