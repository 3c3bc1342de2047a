package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.core.ShuffleKey;
import io.faro.storage.DiskStatus.State;
import io.faro.storage.FaultyFileAccess.Fault;
import io.faro.storage.file.LocalFileAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A directory is written only while it has its disk's id, and the next start would find it. */
class DiskReplacementTest extends StoreFixture {
  @Test
  void anAddedDiskTakesNoWritesUntilAConfiguredDiskListsIt() {
    directories = List.of(firstDisk);
    open();
    files.setFault(firstDisk, Fault.FULL);
    waitUntil(() -> store.getAvailableBytes() == 0);

    assertThatThrownBy(() -> store.addDisk(secondDisk).join()).hasMessageContaining("data-dirs");

    assertThat(store.getAvailableBytes()).isZero();
    files.clearFaults();
    waitUntil(() -> getState(secondDisk) == State.HEALTHY);
    List<Block> expected = appendAttempts(SHUFFLE, 0, 50);
    restart();
    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void refusesADrainThatAStoppedStoreWouldNotPerform() {
    open();
    List<Block> expected = appendAttempts(SHUFFLE, 0, 50);
    store.stop(5).join();

    assertThatThrownBy(() -> store.drainDisk(firstDisk).join())
        .hasMessageContaining("maintenance lock");

    assertThat(getState(firstDisk)).isEqualTo(State.HEALTHY);
    store.resume().join();
    store.drainDisk(firstDisk).join();
    waitUntil(() -> getState(firstDisk) == State.DRAINED);
    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void aCorruptIdentityFileLosesNoAddedDisk() throws IOException {
    directories = List.of(firstDisk);
    open();
    store.addDisk(secondDisk).join();
    List<Block> expected = appendAttempts(SHUFFLE, 0, 50);
    stop(5);
    Files.writeString(firstDisk.resolve("identity"), "not an identity");

    open();

    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void addingADiskWritesNothingBelowAnotherMountPoint() throws IOException {
    open();
    unmount(firstDisk);

    store.addDisk(root.resolve("third")).join();
    appendAttempts(SHUFFLE, 0, 50);
    stop(5);

    assertThat(firstDisk).isEmptyDirectory();
  }

  @Test
  void writesNothingToAnotherServersDiskAtItsPath() throws IOException {
    Path foreign = createForeignDisk();
    open();
    unmount(firstDisk);
    mount(foreign, firstDisk);
    byte[] checkpoint = Files.readAllBytes(firstDisk.resolve("checkpoint"));

    appendAttempts(SHUFFLE, 0, 50);
    stop(5);

    assertThat(listSegments(firstDisk)).isEmpty();
    assertThat(firstDisk.resolve("checkpoint")).hasBinaryContent(checkpoint);
  }

  @ParameterizedTest
  @EnumSource(names = {"ALL_FAILS", "HUNG"})
  void replacesADeadDiskAndKeepsItsCachedBlocks(Fault fault) throws IOException {
    diskTimeout = Duration.ofSeconds(1);
    directories = List.of(firstDisk);
    open();
    appendAttempts(SHUFFLE, 0, 20);
    restart();
    List<Block> cached = appendAttempts(SHUFFLE, 20, 20);
    store.flushAll().join();
    files.setFault(firstDisk, fault);
    waitUntil(() -> getState(firstDisk) == (fault == Fault.HUNG ? State.HUNG : State.FAILED));
    unmount(firstDisk);
    files.clearFaults();

    store.addDisk(firstDisk).join();

    assertThat(getState(firstDisk)).isEqualTo(State.HEALTHY);
    assertThat(locate(SHUFFLE).incomplete()).isFalse();
    restart();
    assertBlocks(readAll(SHUFFLE), cached);
  }

  @Test
  void aDrainedDiskIsUnlockedAndCanBeReplaced() throws IOException {
    open();
    List<Block> expected = appendAttempts(SHUFFLE, 0, 50);
    store.flushAll().join();
    drainFirstDisk();

    waitUntil(() -> isUnlocked(firstDisk));
    unmount(firstDisk);
    store.addDisk(firstDisk).join();

    assertThat(getState(firstDisk)).isEqualTo(State.HEALTHY);
    expected.addAll(appendAttempts(SHUFFLE, 50, 50));
    restart();
    assertThat(listSegments(firstDisk)).isNotEmpty();
    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void recoversADrainedDiskThatTookWritesWithoutKnowingOfItsDrain() throws IOException {
    open();
    files.setFault(firstDisk, Fault.WRITES_FAIL);
    drainFirstDisk();
    stop(5);
    files.clearFaults();
    Path device = unmount(secondDisk);
    open();
    List<Block> expected = appendAttempts(SHUFFLE, 0, 20);
    stop(6);
    mount(device, secondDisk);

    open();

    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void refusesAnotherServersDiskAtADrainedPath() throws IOException {
    Path foreign = createForeignDisk();
    open();
    store.assignIdentity(new ServerIdentity("cluster", 1)).join();
    drainFirstDisk();
    unmount(firstDisk);
    mount(foreign, firstDisk);

    assertThatThrownBy(() -> store.addDisk(firstDisk).join()).hasMessageContaining("server 2");

    waitUntil(() -> isUnlocked(firstDisk));
  }

  @Test
  void refusesToReplaceAMissingDiskByTheFileSystemBelowItsMountPoint() throws IOException {
    files.mountPoints.add(firstDisk);
    open();
    appendAttempts(SHUFFLE, 0, 50);
    stop(5);
    unmount(firstDisk);
    files.mountPoints.clear();
    open();

    assertThatThrownBy(() -> store.addDisk(firstDisk).join()).hasMessageContaining("not mounted");

    assertThat(locate(SHUFFLE).incomplete()).isTrue();
    files.mountPoints.add(firstDisk);
    store.addDisk(firstDisk).join();
    assertThat(locate(SHUFFLE).incomplete()).isFalse();
  }

  @Test
  void refusesToReplaceAMissingDiskByAMountThatCoversIt() throws IOException {
    open();
    List<Block> expected = appendAttempts(SHUFFLE, 0, 50);
    stop(5);
    Path covered = unmount(firstDisk);
    files.mountPoints.add(firstDisk);
    open();

    assertThatThrownBy(() -> store.addDisk(firstDisk).join()).hasMessageContaining("may cover");

    assertThat(locate(SHUFFLE).incomplete()).isTrue();
    stop(6);
    mount(covered, firstDisk);
    files.mountPoints.clear();
    open();
    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void listsAnAddedDiskUntilItIsDrained() {
    directories = List.of(firstDisk);
    open();
    files.mountPoints.add(secondDisk);

    store.addDisk(secondDisk).join();

    assertThat(store.listMounts())
        .filteredOn(DiskMount::added)
        .containsExactly(new DiskMount(secondDisk, secondDisk.toString(), true));
    store.drainDisk(secondDisk).join();
    waitUntil(() -> getState(secondDisk) == State.DRAINED);
    assertThat(store.listMounts()).noneMatch(DiskMount::added);
  }

  @Test
  void aStrayIdentityBelowAMountPointIsNoDisk() throws IOException {
    open();
    crash();
    Path belowMount = unmount(firstDisk);
    unmount(secondDisk);
    files.mountPoints.add(firstDisk);
    open();
    store.assignIdentity(new ServerIdentity("cluster", 1)).join();
    stop(5);
    mount(belowMount, firstDisk);
    files.mountPoints.clear();
    open();

    assertThatThrownBy(() -> store.addDisk(firstDisk).join()).hasMessageContaining("not mounted");
  }

  @Test
  void startsAfterADrainedAddedDiskWasGivenToAnotherServer() throws IOException {
    Path foreign = createForeignDisk();
    directories = List.of(secondDisk);
    open();
    store.assignIdentity(new ServerIdentity("cluster", 1)).join();
    store.addDisk(firstDisk).join();
    drainFirstDisk();
    mount(foreign, firstDisk);

    restart();

    assertThat(store.listDisks()).hasSize(1);
  }

  @Test
  void formatsNoDirectoryWhoseConfiguredMountIsAbsent() {
    files.absentMounts.add(secondDisk);

    assertThatThrownBy(this::open).hasMessageContainingAll(secondDisk.toString(), "not mounted");
    directories = List.of(firstDisk);
    open();
    assertThatThrownBy(() -> store.addDisk(secondDisk).join()).hasMessageContaining("not mounted");

    assertThat(secondDisk).isEmptyDirectory();
  }

  @Test
  void aRefusedAliasLeavesTheDirectoryLocked() throws IOException {
    open();
    Path alias = Files.createSymbolicLink(root.resolve("alias"), firstDisk);

    assertThatThrownBy(() -> store.addDisk(alias).join()).hasMessageContaining("locked");

    // Only the kernel knows whether the lock still excludes other processes.
    Object inode = Files.getAttribute(firstDisk.resolve("lock"), "unix:ino");
    assertThat(Files.readString(Path.of("/proc/locks"))).contains(":" + inode + " ");
  }

  @Test
  void deletionFreesADiskThatWasMissingAtTheStart() throws IOException {
    directories = List.of(firstDisk);
    open();
    appendAttempts(SHUFFLE, 0, 20);
    store.flushAll().join();
    crash();
    directories = List.of(firstDisk, secondDisk);
    open();
    stop(5);
    Path device = unmount(firstDisk);
    open();
    ShuffleKey other = new ShuffleKey(8, 1);
    appendAttempts(other, 0, 20);
    store.flushAll().join();
    ReadControl reducer = new ReadControl(false, false, () -> false);
    store.fetch(other, locate(other).entries(), reducer).join().release();
    mount(device, firstDisk);
    store.addDisk(firstDisk).join();

    store.deleteApplication(SHUFFLE.applicationId());

    waitUntil(() -> listSegments(firstDisk).isEmpty());
  }

  private void drainFirstDisk() {
    store.drainDisk(firstDisk).join();
    waitUntil(() -> getState(firstDisk) == State.DRAINED);
  }

  private Path createForeignDisk() throws IOException {
    Path foreign = Files.createDirectory(root.resolve("foreign"));
    directories = List.of(foreign);
    open();
    store.assignIdentity(new ServerIdentity("cluster", 2)).join();
    crash();
    directories = List.of(firstDisk, secondDisk);
    return foreign;
  }

  private static boolean isUnlocked(Path directory) {
    try {
      new LocalFileAccess(false).lockDirectory(directory).close();
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
