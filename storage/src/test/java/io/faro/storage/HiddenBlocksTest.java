package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.ShuffleKey;
import io.faro.storage.DiskStatus.State;
import io.faro.storage.FaultyFileAccess.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A store says when a disk may hide blocks, and reports their return. */
class HiddenBlocksTest extends StoreFixture {
  @Test
  void anUnmountedDiskHidesItsBlocksUntilItIsMountedAgain() throws IOException {
    List<Block> expected = fillStore();
    restart();

    Path device = unmount(firstDisk);

    assertThat(readAll(SHUFFLE)).hasSizeLessThan(expected.size());
    assertIncomplete();
    assertThat(getState(firstDisk)).isEqualTo(State.MISSING);
    mount(device, firstDisk);
    assertReturn(expected);
  }

  @Test
  void aSegmentThatRecoveryCannotScanHidesItsBlocksUntilItIsScanned() {
    List<Block> expected = fillStore();
    crash();
    files.setFault(firstDisk, Fault.SEGMENT_READS_FAIL);

    open();

    assertIncomplete();
    files.clearFaults();
    assertReturn(expected);
  }

  @Test
  void aDiskWithAnUnscannedSegmentIsNotDrained() {
    List<Block> expected = fillStore();
    crash();
    files.setFault(firstDisk, Fault.DYING);
    open();

    store.drainDisk(firstDisk).join();
    waitForTicks(50);

    assertThat(getState(firstDisk)).isEqualTo(State.DRAINING);
    files.clearFaults();
    waitUntil(() -> getState(firstDisk) == State.DRAINED);
    directories = List.of(secondDisk);
    restart();
    assertBlocks(readAll(SHUFFLE), expected);
    assertThat(locate(SHUFFLE).incomplete()).isFalse();
  }

  @Test
  void anAbsentDiskIsMissingIfAnotherHasItsPath() throws IOException {
    List<Block> expected = fillStore();
    stop(5);
    Path firstDevice = unmount(firstDisk);
    mount(unmount(secondDisk), firstDisk);

    open();
    restart();

    assertIncomplete();
    assertThat(getState(secondDisk)).isEqualTo(State.MISSING);
    mount(firstDevice, secondDisk);
    store.addDisk(secondDisk).join();
    assertReturn(expected);
  }

  @Test
  void aDiskThatLeavesTheConfigurationWithoutADrainIsMissing() {
    List<Block> expected = fillStore();
    stop(5);
    directories = List.of(secondDisk);

    assertThat(open().problems()).singleElement().asString().contains(firstDisk.toString());
    restart();

    assertIncomplete();
    store.addDisk(firstDisk).join();
    assertReturn(expected);
  }

  @Test
  void aDiskThatDisappearsDuringItsDrainIsMissing() throws IOException {
    fillStore();
    restart();
    files.setFault(firstDisk, Fault.SEGMENT_READS_FAIL);
    store.drainDisk(firstDisk).join();
    crash();
    unmount(firstDisk);

    open();

    assertIncomplete();
    assertThat(getState(firstDisk)).isEqualTo(State.MISSING);
  }

  @Test
  void aRunThatIsEvictedFromAHungDiskIsHiddenAtOnce() {
    // The locate must not depend on a maintenance tick after the eviction.
    maintenanceInterval = Duration.ofMillis(500);
    diskTimeout = Duration.ofSeconds(1);
    directories = List.of(firstDisk);
    List<Block> expected = fillStore();
    store.addDisk(secondDisk).join();
    // The cached runs cannot be moved to a full disk.
    files.setFault(secondDisk, Fault.FULL);
    waitUntil(() -> getState(secondDisk) == State.FULL);
    files.setFault(firstDisk, Fault.HUNG);
    waitUntil(() -> getState(firstDisk) == State.HUNG);

    // Without a reservation, the append evicts cached runs although no disk has room.
    ShuffleKey other = new ShuffleKey(8, 1);
    var payload = Block.encode(other, Block.listOfAttempt(0, 100, 9000));
    store.append(
        8, List.of(new PayloadSlice(getPlacement(other), payload.limit())), payload, false);

    LocateResult result = locate(SHUFFLE);
    assertThat(result.entries().size()).isLessThan(expected.size());
    assertThat(result.incomplete()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"ALL_FAILS", "HUNG"})
  void theEndOfADiskFaultStartsAnotherRepair(Fault fault) {
    diskTimeout = Duration.ofSeconds(1);
    directories = List.of(firstDisk);
    List<Block> expected = fillStore();
    restart();
    files.setFault(firstDisk, fault);

    assertIncomplete();
    files.clearFaults();

    assertReturn(expected);
  }

  @Test
  void aRunThatIsMovedAfterAFailedReadStartsAnotherRepair() {
    List<Block> expected = fillStore();
    restart();
    files.setFault(firstDisk, Fault.ALL_FAILS);
    assertThat(readAll(SHUFFLE)).hasSizeLessThan(expected.size());
    returnReports.clear();

    // The disk never passes its probe.
    files.setFault(firstDisk, Fault.WRITES_FAIL);

    waitUntil(() -> countSafeCopies(SHUFFLE) == expected.size());
    waitUntil(() -> !returnReports.isEmpty());
  }

  @Test
  void aDiskThatReturnsAtAPlannedRestartStartsARepair() throws IOException {
    List<Block> expected = fillStore();
    stop(5);
    Path device = unmount(firstDisk);
    open();
    stop(6);
    mount(device, firstDisk);

    assertThat(open().recoveredIncarnation()).isZero();
    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void aSegmentThatIsFirstScannedAtAPlannedRestartStartsARepair() {
    List<Block> expected = fillStore();
    crash();
    files.setFault(firstDisk, Fault.SEGMENT_READS_FAIL);
    open();
    stop(6);
    files.clearFaults();

    assertThat(open().recoveredIncarnation()).isZero();
    assertThat(Set.copyOf(readAll(SHUFFLE))).isEqualTo(Set.copyOf(expected));
  }

  @Test
  void theLastBatchOfAnEndedApplicationStartsNoRepair() {
    open();
    appendAttempts(SHUFFLE, 0, 1);
    CompletableFuture<Void> syncing = new CompletableFuture<>();
    CompletableFuture<Void> released = new CompletableFuture<>();
    files.syncObserver =
        () -> {
          if (syncing.complete(null)) {
            released.join();
          }
        };
    CompletableFuture<Void> stopped = store.stop(5);
    syncing.join();

    store.deleteApplication(SHUFFLE.applicationId());
    stopped.whenComplete((ignored, failure) -> released.complete(null)).join();
    crash();

    assertThat(open().recoveredIncarnation()).isEqualTo(5);
  }

  private List<Block> fillStore() {
    open();
    List<Block> blocks = appendAttempts(SHUFFLE, 0, 50);
    store.flushAll().join();
    return blocks;
  }

  private void assertIncomplete() {
    assertThat(locate(SHUFFLE).incomplete()).isTrue();
    waitUntil(store::mayHideBlocks);
  }

  private void assertReturn(List<Block> expected) {
    waitUntil(() -> !returnReports.isEmpty() && !store.mayHideBlocks());
    assertThat(Set.copyOf(readAll(SHUFFLE))).isEqualTo(Set.copyOf(expected));
    assertThat(locate(SHUFFLE).incomplete()).isFalse();
  }
}
