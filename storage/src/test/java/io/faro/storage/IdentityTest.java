package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.storage.DiskStatus.State;
import io.faro.storage.FaultyFileAccess.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdentityTest extends StoreFixture {
  private static final ServerIdentity IDENTITY = new ServerIdentity("cluster-a", 3);

  @Test
  void keepsItsIdentityAndRefusesAnother() {
    assertThat(open().identity()).isEqualTo(ServerIdentity.UNASSIGNED);
    store.assignIdentity(IDENTITY).join();
    crash();

    assertThat(open().identity()).isEqualTo(IDENTITY);
    assertThatThrownBy(() -> store.assignIdentity(new ServerIdentity("cluster-b", 3)).join())
        .hasMessageContainingAll("cluster-a", "cluster-b");
  }

  @Test
  void refusesADirectoryOfAnotherServer() {
    for (int serverId = 1; serverId <= 2; serverId++) {
      directories = List.of(serverId == 1 ? firstDisk : secondDisk);
      open();
      store.assignIdentity(new ServerIdentity("cluster-a", serverId)).join();
      crash();
    }
    open();
    assertThatThrownBy(() -> store.addDisk(firstDisk).join()).hasMessageContaining("server 1");
    assertThat(store.listDisks()).hasSize(1);
    crash();

    directories = List.of(firstDisk, secondDisk);
    assertThatThrownBy(this::open).hasMessageContainingAll(secondDisk.toString(), "server 2");
  }

  @Test
  void refusesALockedDirectory() {
    open();

    assertThatThrownBy(this::open).hasMessageContaining("locked by another server");
  }

  @Test
  void refusesACloneOfADisk() throws IOException {
    open();
    crash();
    copyDirectory(firstDisk, secondDisk);

    assertThatThrownBy(this::open).hasMessageContaining("are the same disk");
  }

  @Test
  void doesNotWriteToAnEmptyMountPointAndRecoversTheDiskOnceMounted() throws IOException {
    open();
    List<Block> expected = appendAttempts(SHUFFLE, 0, 50);
    stop(5);
    Path unmounted = unmount(secondDisk);
    RecoveryResult result = open();
    expected.addAll(appendAttempts(SHUFFLE, 50, 50));
    restart();

    assertThat(result.recoveredIncarnation()).isZero();
    assertThat(result.problems()).singleElement().asString().contains("mount");
    assertThat(getState(secondDisk)).isEqualTo(State.MISSING);
    assertThat(listSegments(secondDisk)).isEmpty();

    copyDirectory(unmounted, secondDisk);
    store.addDisk(secondDisk).join();
    assertBlocks(readAll(SHUFFLE), expected);
    restart();
    assertThat(getState(secondDisk)).isEqualTo(State.HEALTHY);
  }

  @Test
  void recognizesDisksWhoseMountPointsWereSwapped() throws IOException {
    open();
    List<Block> expected = appendAttempts(SHUFFLE, 0, 50);
    stop(5);
    Path temporary = Files.move(firstDisk, root.resolve("temporary"));
    Files.move(secondDisk, firstDisk);
    Files.move(temporary, secondDisk);

    assertThat(open().recoveredIncarnation()).isEqualTo(5);
    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void keepsTheDataOfADiskWithACorruptIdentityFile() throws IOException {
    open();
    List<Block> expected = appendAttempts(SHUFFLE, 0, 50);
    stop(5);
    Files.writeString(firstDisk.resolve("identity"), "not an identity");
    open();

    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void drainsADiskOntoAnAddedOne() throws IOException {
    directories = List.of(firstDisk);
    open();
    List<Block> expected = appendAttempts(SHUFFLE, 0, 200);
    store.flushAll().join();
    assertThatThrownBy(() -> store.drainDisk(firstDisk).join())
        .hasMessageContaining("cannot drain");
    assertThatThrownBy(() -> store.drainDisk(root)).hasMessageContaining("not a data directory");

    store.addDisk(secondDisk).join();
    store.drainDisk(firstDisk).join();
    restart();
    waitUntil(() -> getState(firstDisk) == State.DRAINED);

    assertThat(listSegments(firstDisk)).isEmpty();
    assertBlocks(readAll(SHUFFLE), expected);
    directories = List.of(secondDisk);
    restart();
    assertThat(store.listDisks()).hasSize(1);
    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void refusesToStartWithoutItsDirectoriesAndCreatesNone() throws IOException {
    List<Block> expected = fillAssignedStore();
    Path firstMoved = Files.move(firstDisk, root.resolve("first-moved"));
    Path secondMoved = Files.move(secondDisk, root.resolve("second-moved"));

    assertThatThrownBy(this::open).hasMessageContainingAll(firstDisk.toString(), "mount its disk");
    assertThat(firstDisk).doesNotExist();

    Files.move(firstMoved, firstDisk);
    Files.move(secondMoved, secondDisk);
    assertThat(open().recoveredIncarnation()).isEqualTo(5);
    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void refusesToStartWithOneErasedAndOneAbsentDirectory() throws IOException {
    fillAssignedStore();
    erase(firstDisk);
    Files.move(secondDisk, root.resolve("moved"));

    assertThatThrownBy(this::open).hasMessageContainingAll(secondDisk.toString(), "mount its disk");
  }

  @Test
  void doesNotAdoptAMountPointThatAnEarlierStartFormatted() throws IOException {
    fillAssignedStore();
    Path firstUnmounted = unmount(firstDisk);
    unmount(secondDisk);
    open();
    crash();
    copyDirectory(firstUnmounted, firstDisk);

    open();

    assertThat(getState(secondDisk)).isEqualTo(State.MISSING);
    assertThat(locate(SHUFFLE).incomplete()).isTrue();
  }

  @Test
  void flushesNothingToADiskThatIsUnmountedWhileItRuns() throws IOException {
    open();
    Path unmounted = unmount(secondDisk);
    List<Block> expected = appendAttempts(SHUFFLE, 0, 100);
    stop(5);

    copyDirectory(unmounted, secondDisk);
    open();

    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void keepsItsClusterWhenEveryIdentityFileIsCorrupt() throws IOException {
    List<Block> expected = fillAssignedStore();
    for (Path directory : directories) {
      Files.writeString(directory.resolve("identity"), "not an identity");
    }

    assertThat(open().identity()).isEqualTo(IDENTITY);
    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void refusesSegmentsOfAnUnknownCluster() throws IOException {
    fillAssignedStore();
    Path copy = Files.createDirectory(root.resolve("copy"));
    for (Path segment : listSegments(firstDisk)) {
      Files.copy(segment, copy.resolve(segment.getFileName()));
    }
    open();
    assertThatThrownBy(() -> store.addDisk(copy).join()).hasMessageContaining("another cluster");
    crash();

    directories = List.of(copy);
    assertThatThrownBy(this::open).hasMessageContaining("another cluster");
  }

  @Test
  void writesNoBlockToADiskBeforeItsIdentity() {
    open();
    directories.forEach(directory -> files.setFault(directory, Fault.FULL));
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> store.assignIdentity(IDENTITY).join())
          .hasMessageContaining("no disk is writable");
    }
    files.setFault(firstDisk, Fault.NONE);
    store.assignIdentity(IDENTITY).join();

    files.clearFaults();
    waitUntil(() -> getState(secondDisk) == State.HEALTHY);
    crash();

    directories = List.of(secondDisk);
    assertThat(open().identity()).isEqualTo(IDENTITY);
  }

  private List<Block> fillAssignedStore() {
    open();
    store.assignIdentity(IDENTITY).join();
    List<Block> blocks = appendAttempts(SHUFFLE, 0, 50);
    stop(5);
    return blocks;
  }
}
