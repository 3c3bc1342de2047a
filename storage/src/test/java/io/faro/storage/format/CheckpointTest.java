package io.faro.storage.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.core.Checksums;
import io.faro.core.Durability;
import io.faro.core.ShuffleKey;
import io.faro.core.placement.GroupPlacement;
import io.faro.storage.format.Checkpoint.RunAddress;
import io.faro.storage.format.Checkpoint.SegmentEntry;
import io.faro.storage.format.Checkpoint.Watermark;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checkpoints that are many times larger than the window through which they pass. */
class CheckpointTest {
  private static final int MAX_TRANSFER_BYTES = 1 << 19;
  private static final int ELEMENT_COUNT = 30_000;

  @Test
  void aLargeCheckpointHasOneChecksumAsEarlierVersionsExpect() throws IOException {
    Checkpoint checkpoint = createLargeCheckpoint(5);

    ByteBuffer encoded = encode(checkpoint);

    assertThat(encoded.limit()).isGreaterThan(4 * MAX_TRANSFER_BYTES);
    assertThat(encoded.getInt(4))
        .isEqualTo(Checksums.computeCrc32c(encoded, 8, encoded.limit() - 8));
    assertThat(decode(encoded).equals(checkpoint)).isTrue();
  }

  @Test
  void theRevokingHeaderClearsOnlyTheIncarnation() throws IOException {
    ByteBuffer encoded = encode(createLargeCheckpoint(5));
    CheckpointDecoder decoder = newDecoder(encoded);
    decoder.decode();

    encoded.duplicate().put(decoder.getRevokingHeader());

    assertThat(encoded.mismatch(encode(createLargeCheckpoint(0)))).isEqualTo(-1);
  }

  @Test
  void rejectsAFlippedBitOrATruncationAnywhere() throws IOException {
    ByteBuffer encoded = encode(createLargeCheckpoint(5));
    for (int offset = 0; offset < encoded.limit(); offset += 1 + offset / 2) {
      ByteBuffer truncated = encoded.slice(0, offset);
      assertThatThrownBy(() -> decode(truncated)).isInstanceOf(CorruptDataException.class);
      encoded.put(offset, (byte) (encoded.get(offset) ^ 16));
      assertThatThrownBy(() -> decode(encoded)).isInstanceOf(CorruptDataException.class);
      encoded.put(offset, (byte) (encoded.get(offset) ^ 16));
    }
  }

  static ByteBuffer encode(Checkpoint checkpoint) throws IOException {
    ByteBuffer file = ByteBuffer.allocate(8 << 20).limit(0);
    CheckpointEncoder encoder =
        new CheckpointEncoder(
            (source, position) -> {
              assertThat(source.remaining()).isLessThan(MAX_TRANSFER_BYTES);
              file.limit(Math.max(file.limit(), (int) position + source.remaining()));
              file.duplicate().position((int) position).put(source);
            },
            checkpoint.sequence(),
            checkpoint.stoppedIncarnation(),
            checkpoint.diskIds(),
            checkpoint.watermarks(),
            checkpoint.segments().size());
    for (SegmentEntry segment : checkpoint.segments()) {
      encoder.addSegment(segment);
    }
    encoder.finish(checkpoint.damagedRuns());
    return file;
  }

  static Checkpoint decode(ByteBuffer encoded) throws IOException {
    return newDecoder(encoded).decode();
  }

  private static CheckpointDecoder newDecoder(ByteBuffer encoded) {
    return new CheckpointDecoder(
        (destination, position) -> {
          assertThat(destination.remaining()).isLessThan(MAX_TRANSFER_BYTES);
          destination.put(encoded.slice((int) position, destination.remaining()));
        },
        encoded.limit());
  }

  private static Checkpoint createLargeCheckpoint(long stoppedIncarnation) {
    List<Integer> indexes = IntStream.range(0, ELEMENT_COUNT).boxed().toList();
    return new Checkpoint(
        9,
        stoppedIncarnation,
        List.of(1L, 2L),
        indexes.stream().map(index -> new Watermark(new ShuffleKey(7, index), 12)).toList(),
        List.of(
            new SegmentEntry(3, 1 << 30, indexes.stream().map(CheckpointTest::createRun).toList())),
        indexes.stream().map(index -> new RunAddress(3, 8L * index)).toList());
  }

  private static StoredRun createRun(int index) {
    int blockCount = RunSummary.MAX_BLOCKS;
    BitSet corruptEntries = new BitSet();
    corruptEntries.set(blockCount - 1, index % 10_000 == 1);
    return new StoredRun(
        8L * index,
        new RunDescriptor(
            index + 1,
            7,
            new GroupPlacement(index % 5000, 0, 4, 0, 0, List.of(1, 2, 3), Durability.DISK),
            false,
            new RunSummary(blockCount, 1 << 26, 0, 3, 0, index),
            IndexDirectory.getByteCount(blockCount),
            index),
        corruptEntries);
  }
}
