package io.faro.storage.buffer;

import io.faro.core.block.BlockFormat;
import io.faro.storage.format.IndexEncoder;
import io.faro.storage.format.RunSummary;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The block headers of one buffered run in primitive arrays, while its index is built. */
public final class BlockColumns {
  private static final int MAX_DIGIT_BITS = 11;

  private final RunSummary summary;
  private final long[] partitions;
  private final long[] attempts;
  private final long[] sequences;
  private final boolean[] lastFlags;

  /** Block {@code i} spans {@code offsets[i]} to {@code offsets[i + 1]}. */
  private final int[] offsets;

  private int[] order;
  private int[] scratchOrder;

  /** Reads the headers of the blocks at the start of {@code blocks}, and sorts them. */
  public BlockColumns(PagedBytes blocks, RunSummary summary) {
    int blockCount = summary.blockCount();
    this.summary = summary;
    partitions = new long[blockCount];
    attempts = new long[blockCount];
    sequences = new long[blockCount];
    lastFlags = new boolean[blockCount];
    offsets = new int[blockCount + 1];
    order = new int[blockCount];
    scratchOrder = new int[blockCount];
    ByteBuffer header = ByteBuffer.allocate(BlockFormat.HEADER_BYTES);
    long maxSequence = 0;
    for (int block = 0; block < blockCount; block++) {
      blocks.read(offsets[block], header, 0, BlockFormat.HEADER_BYTES);
      partitions[block] = BlockFormat.getPartition(header, 0);
      attempts[block] = BlockFormat.getAttemptId(header, 0);
      sequences[block] = BlockFormat.getSequence(header, 0);
      lastFlags[block] = BlockFormat.isLast(header, 0);
      offsets[block + 1] = offsets[block] + BlockFormat.getBlockLength(header, 0);
      order[block] = block;
      maxSequence = Math.max(maxSequence, sequences[block]);
    }
    sortBy(sequences, 0, maxSequence);
    sortBy(attempts, summary.minAttemptId(), summary.maxAttemptId());
    sortBy(partitions, summary.minPartition(), summary.maxPartition());
  }

  /** Returns the encoded index. */
  public ByteBuffer encodeIndex() {
    IndexEncoder encoder = new IndexEncoder(summary);
    for (int block : order) {
      encoder.add(
          (int) partitions[block],
          attempts[block],
          (int) sequences[block],
          offsets[block + 1] - offsets[block] - BlockFormat.HEADER_BYTES,
          lastFlags[block]);
    }
    return encoder.finish();
  }

  /** Returns the offset and the length of each block in the buffer, in index order. */
  public ByteBuffer encodeLocations() {
    ByteBuffer locations = ByteBuffer.allocate(order.length * Long.BYTES);
    for (int block : order) {
      locations.putInt(offsets[block]).putInt(offsets[block + 1] - offsets[block]);
    }
    return locations.flip();
  }

  /** A stable radix sort over the bits in which the keys differ. */
  private void sortBy(long[] keys, long minKey, long maxKey) {
    int keyBits = Long.SIZE - Long.numberOfLeadingZeros(maxKey - minKey);
    int digitBits = Math.min(keyBits, MAX_DIGIT_BITS);
    int digitMask = (1 << digitBits) - 1;
    int[] positions = new int[digitMask + 2];
    for (int shift = 0; shift < keyBits; shift += digitBits) {
      Arrays.fill(positions, 0);
      for (long key : keys) {
        positions[((int) ((key - minKey) >>> shift) & digitMask) + 1]++;
      }
      for (int digit = 0; digit <= digitMask; digit++) {
        positions[digit + 1] += positions[digit];
      }
      int[] sorted = scratchOrder;
      for (int block : order) {
        sorted[positions[(int) ((keys[block] - minKey) >>> shift) & digitMask]++] = block;
      }
      scratchOrder = order;
      order = sorted;
    }
  }
}
