package io.faro.storage.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Checksums;
import io.faro.core.Durability;
import io.faro.core.FeatureLevel;
import io.faro.core.ShuffleKey;
import io.faro.core.placement.GroupPlacement;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Mutates encoded structures and then corrects their checksums, so that the parsers behind the
 * checksums see the damage. A parser may only succeed or throw {@link CorruptDataException}.
 */
class FormatFuzzTest {
  private static final int SEED_COUNT = 20_000;
  private static final RunSummary SUMMARY = new RunSummary(150, 150 * 324, 0, 49, 1000, 1002);
  private static final RunDescriptor RUN =
      new RunDescriptor(
          3,
          7,
          new GroupPlacement(1, 0, 50, 2, 8, List.of(4, 5), Durability.DISK),
          true,
          SUMMARY,
          900,
          11);

  interface Decoder {
    Object decode(ByteBuffer encoded) throws IOException;
  }

  record Format(Object value, ByteBuffer encoded, Decoder decoder) {}

  static Stream<Format> listFormats() throws IOException {
    StoredRun stored = new StoredRun(4096, RUN, BitSet.valueOf(new long[] {5, 1}));
    Checkpoint checkpoint =
        new Checkpoint(
            9,
            -8,
            List.of(1L, 2L),
            List.of(new Checkpoint.Watermark(new ShuffleKey(7, 1), 12)),
            List.of(new Checkpoint.SegmentEntry(-5, 1 << 20, List.of(stored, stored))),
            List.of(new Checkpoint.RunAddress(-5, 4096)));
    IdentityFile identity =
        new IdentityFile(
            "grün",
            3,
            4,
            5,
            List.of(
                new IdentityFile.DiskEntry(4, "/数据", true, IdentityFile.DrainState.DRAINED, "/")),
            FeatureLevel.LATEST);
    RecordHeader header = new RecordHeader(8192, RUN, true);
    return Stream.of(
        new Format(checkpoint, CheckpointTest.encode(checkpoint), CheckpointTest::decode),
        new Format(identity, identity.encode(), IdentityFile::decode),
        new Format(header, header.encode(1, 8), encoded -> RecordHeader.decode(encoded, 1, 8)));
  }

  @ParameterizedTest(name = "format {index}")
  @MethodSource("listFormats")
  void decodesOrRejectsMutations(Format format) throws IOException {
    ByteBuffer original = format.encoded;
    assertThat(format.decoder.decode(original)).isEqualTo(format.value);
    int salt = original.getInt(4) ^ Checksums.computeCrc32c(original, 8, original.limit() - 8);
    int rejectedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      int length =
          random.nextInt(4) > 0
              ? original.limit()
              : random.nextInt(Formats.PREFIX_BYTES + 1, original.limit());
      byte[] bytes = new byte[length];
      original.get(0, bytes);
      mutate(bytes, Formats.PREFIX_BYTES, random);
      try {
        format.decoder.decode(Formats.seal(ByteBuffer.wrap(bytes).position(length), salt));
      } catch (CorruptDataException e) {
        assertThat(e).hasMessageStartingWith("malformed content");
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isStrictlyBetween(0, SEED_COUNT);
  }

  @Test
  void aMutatedIndexNeverPointsOutsideItsRun() {
    IndexEncoder encoder = new IndexEncoder(SUMMARY);
    for (int entry = 0; entry < SUMMARY.blockCount(); entry++) {
      encoder.add(entry / 3, 1000 + entry % 3, 0, 300, true);
    }
    ByteBuffer original = encoder.finish();
    int rejectedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      byte[] bytes = new byte[original.limit()];
      original.get(0, bytes);
      mutate(bytes, 0, new Random(seed));
      try {
        decodeIndex(bytes);
      } catch (CorruptDataException e) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isStrictlyBetween(0, SEED_COUNT);
  }

  private static void decodeIndex(byte[] bytes) throws CorruptDataException {
    ByteBuffer index = ByteBuffer.wrap(bytes);
    IndexDirectory directory = new IndexDirectory(bytes, SUMMARY.blockCount());
    directory.verify(IndexDirectory.computeChecksum(index, SUMMARY.blockCount()), bytes.length);
    IndexChunkDecoder decoder = new IndexChunkDecoder(directory, SUMMARY);
    for (int chunk = 0; chunk < directory.getChunkCount(); chunk++) {
      int start = directory.getStart(chunk);
      index.putInt(
          chunk * IndexDirectory.ROW_BYTES + IndexDirectory.CHECKSUM_OFFSET,
          Checksums.computeCrc32c(index, start, directory.getEnd(chunk) - start));
      decoder.open(chunk, bytes, start);
      while (decoder.next()) {
        long end = (long) decoder.getDataOffset() + decoder.getBlockLength();
        if (decoder.getDataOffset() < 0
            || decoder.getBlockLength() < 0
            || end > SUMMARY.dataBytes()) {
          throw new AssertionError("entry " + decoder.getEntryIndex() + " ends at " + end);
        }
      }
    }
  }

  private static void mutate(byte[] bytes, int start, Random random) {
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      int offset = random.nextInt(start, bytes.length);
      int end = Math.min(bytes.length, offset + 1 + random.nextInt(8));
      int[] values = {0, 0x7F, 0x80, 0xFF, random.nextInt()};
      Arrays.fill(bytes, offset, end, (byte) values[random.nextInt(values.length)]);
    }
  }
}
