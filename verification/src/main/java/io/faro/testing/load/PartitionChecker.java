package io.faro.testing.load;

import java.nio.ByteBuffer;

/** Compares the bytes that one read delivers with their generator. Not thread-safe. */
public final class PartitionChecker {
  private final JobData data;
  private final int partition;
  private final int startMapIndex;
  private final long[] offsets;
  private long byteCount;
  private int excessChunkCount;
  private boolean mismatched;

  /** Expects the output of maps {@code startMapIndex} (inclusive) to {@code endMapIndex}. */
  public PartitionChecker(JobData data, int partition, int startMapIndex, int endMapIndex) {
    this.data = data;
    this.partition = partition;
    this.startMapIndex = startMapIndex;
    this.offsets = new long[endMapIndex - startMapIndex];
  }

  /**
   * Checks the next bytes of a map's output: the remaining bytes of {@code chunk}, at most {@link
   * JobData#MAX_CHUNK_BYTES}. Chunks of different maps may interleave.
   */
  public void checkChunk(int mapIndex, ByteBuffer chunk) {
    int index = mapIndex - startMapIndex;
    int length = chunk.remaining();
    byteCount += length;
    if (index < 0
        || index >= offsets.length
        || offsets[index] + length > data.getLength(mapIndex, partition)) {
      excessChunkCount++;
      return;
    }
    mismatched |= !chunk.equals(data.getChunk(mapIndex, partition, true, offsets[index], length));
    offsets[index] += length;
  }

  /** Returns whether exactly the expected bytes were delivered. */
  public boolean isCorrect() {
    for (int index = 0; index < offsets.length; index++) {
      if (offsets[index] != data.getLength(startMapIndex + index, partition)) {
        return false;
      }
    }
    return !mismatched && excessChunkCount == 0;
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Returns the number of chunks beyond a map's output. Any duplicate causes at least one. */
  public int getExcessChunkCount() {
    return excessChunkCount;
  }
}
