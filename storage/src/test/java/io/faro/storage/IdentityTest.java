package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.storage.DiskStatus.State;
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
    Path unmounted = Files.move(secondDisk, root.resolve("unmounted"));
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
}
