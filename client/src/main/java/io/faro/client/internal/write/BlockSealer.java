package io.faro.client.internal.write;

import io.faro.core.ShuffleKey;
import io.faro.core.block.BlockFormat;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Numbers the blocks of one attempt, and flags exactly one block of each nonempty partition as its
 * last. Not thread-safe.
 */
final class BlockSealer {
  private final ShuffleKey shuffle;
  private final long attemptId;
  private final long[] bytesPerPartition;
  private final int[] blockCounts;
  private final boolean[] buffered;
  private final boolean[] finished;
  private final boolean[] terminated;

  BlockSealer(ShuffleKey shuffle, long attemptId, int partitionCount) {
    this.shuffle = shuffle;
    this.attemptId = attemptId;
    this.bytesPerPartition = new long[partitionCount];
    this.blockCounts = new int[partitionCount];
    this.terminated = new boolean[partitionCount];
    this.finished = new boolean[partitionCount];
    this.buffered = new boolean[partitionCount];
  }

  long[] getBytesPerPartition() {
    return bytesPerPartition;
  }

  /** Moves {@code length} bytes of {@code data} to {@code buffer}, the buffer of their group. */
  void append(GroupBuffer buffer, int partition, ByteBuffer data, int length) {
    buffer.append(partition, data, length, buffered[partition]);
    buffered[partition] = true;
    bytesPerPartition[partition] += length;
  }

  boolean isFinished(int partition) {
    return finished[partition];
  }

  /** Declares that a half-open range of partitions gets no more bytes. */
  void finishPartitions(int startPartition, int endPartition) {
    Arrays.fill(finished, startPartition, endPartition, true);
  }

  /** Returns whether all blocks of a nonempty partition were sealed before it was finished. */
  boolean needsTerminator(int partition) {
    return blockCounts[partition] > 0 && !buffered[partition] && !terminated[partition];
  }

  /** Completes the headers of the blocks of {@code buffer}. */
  void seal(GroupBuffer buffer) {
    ByteBuffer view = buffer.getView();
    for (int offset = 0;
        offset < buffer.getSize();
        offset += BlockFormat.getBlockLength(view, offset)) {
      int partition = BlockFormat.getPartition(view, offset);
      int length = BlockFormat.getPayloadLength(view, offset);
      BlockFormat.writeHeader(
          view, offset, attemptId, partition, blockCounts[partition]++, length, false);
      buffered[partition] = false;
    }
    BlockFormat.Checksummer checksummer = new BlockFormat.Checksummer(shuffle, view);
    for (int offset = 0;
        offset < buffer.getSize();
        offset += BlockFormat.getBlockLength(view, offset)) {
      int partition = BlockFormat.getPartition(view, offset);
      int sequence = BlockFormat.getSequence(view, offset);
      if (isFinished(partition) && sequence == blockCounts[partition] - 1) {
        int length = BlockFormat.getPayloadLength(view, offset);
        BlockFormat.writeHeader(view, offset, attemptId, partition, sequence, length, true);
        terminated[partition] = true;
      }
      checksummer.seal(offset);
    }
  }
}
