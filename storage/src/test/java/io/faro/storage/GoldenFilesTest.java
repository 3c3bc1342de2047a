package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.core.Durability;
import io.faro.core.FeatureLevel;
import io.faro.core.ShuffleKey;
import io.faro.core.placement.GroupPlacement;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A data directory of each released format. Never regenerate one: add another for a new format. */
class GoldenFilesTest extends StoreFixture {
  private static final Path FORMAT_1 = Path.of("src/test/resources/golden/format-1");
  private static final ShuffleKey DELETED_SHUFFLE = new ShuffleKey(9, 4);
  private static final GroupPlacement SPLIT_GROUP =
      new GroupPlacement(1, 0, 10, 5, 242, List.of(), Durability.DISK);
  private static final List<Block> FIRST_RUN = Block.listOfAttempt(300, 70, 9);
  private static final List<Block> SECOND_RUN =
      List.of(new Block(1L << 40, 9, 1, 0, true), new Block(1L << 40, 9, 0, 130, false));

  @BeforeEach
  void copyGoldenDirectory() throws IOException {
    directories = List.of(firstDisk);
    copyDirectory(FORMAT_1, firstDisk);
  }

  @Test
  void readsFormat1FromItsCheckpoint() {
    RecoveryResult result = open();

    assertThat(result.identity()).isEqualTo(new ServerIdentity("golden", 12));
    assertThat(result.recoveredIncarnation()).isEqualTo(77);
    assertThat(store.listShuffles()).contains(new StoredShuffle(DELETED_SHUFFLE, 0, 1000));
    assertGoldenContent();
  }

  @Test
  void readsFormat1FromItsSegments() throws IOException {
    Files.delete(firstDisk.resolve("checkpoint"));

    assertThat(open().problems()).isEmpty();
    assertGoldenContent();
  }

  @Test
  void raisedFeatureLevelIsTheFormatVersionOfTheIdentityFile() throws IOException {
    open();
    assertThat(store.getFeatureLevel()).isEqualTo(FeatureLevel.V0_2_1);
    assertThat(Files.readAllBytes(firstDisk.resolve("identity"))[8]).isEqualTo((byte) 1);

    store.raiseFeatureLevel(FeatureLevel.V0_3_0).join();
    store.close();
    open();

    assertThat(store.getFeatureLevel()).isEqualTo(FeatureLevel.V0_3_0);
    assertThat(Files.readAllBytes(firstDisk.resolve("identity"))[8]).isEqualTo((byte) 2);
    assertGoldenContent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "checkpoint"})
  void refusesANewerFormatAndLeavesItUnchanged(String name) throws IOException {
    Path file = firstDisk.resolve(name);
    int nextFormat = FeatureLevel.LATEST.getNumber() + 1;
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file)).put(8, (byte) nextFormat);
    CRC32C crc = new CRC32C();
    crc.update(content.slice(8, content.limit() - 8));
    Files.write(file, content.putInt(4, (int) crc.getValue()).array());

    assertThatThrownBy(this::open)
        .hasMessageContainingAll("disk format " + nextFormat, firstDisk.toString());
    assertThat(file).hasBinaryContent(content.array());
  }

  private void assertGoldenContent() {
    List<Block> expected = new ArrayList<>(FIRST_RUN);
    expected.addAll(SECOND_RUN);
    assertBlocks(readAll(SHUFFLE), expected);
    assertThat(listGroups())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("version", "peerIds")
        .containsExactlyInAnyOrder(
            new StoredGroup(7, getPlacement(SHUFFLE), 70 * 33, true, 0, List.of()),
            new StoredGroup(7, SPLIT_GROUP, 178, false, 0, List.of()));
  }
}
