package io.faro.client.write;

import io.faro.core.block.BlockFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * An off-heap buffer in which one attempt's bytes for one group are written in block format, so
 * that they are pushed without another copy. Sequences, last flags and checksums are added by
 * {@link BlockSealer}. Not thread-safe.
 */
final class GroupBuffer {
  /** Below this many bytes per repeated partition, merging costs less than the extra blocks. */
  private static final int MIN_BYTES_PER_REPEAT = 4096;

  private final ByteBufAllocator allocator;
  private ByteBuf buffer;
  private ByteBuffer view;
  private int size;
  private int openBlockOffset;
  private int openPartition = -1;
  private int blockCount;
  private int repeatCount;

  GroupBuffer(ByteBufAllocator allocator, int capacity) {
    this.allocator = allocator;
    this.buffer = allocator.directBuffer(capacity, capacity);
    this.view = buffer.nioBuffer(0, capacity);
  }

  int getCapacity() {
    return view.capacity();
  }

  int getSize() {
    return size;
  }

  ByteBuffer getView() {
    return view;
  }

  /** Returns how many payload bytes of {@code partition} fit; negative if no header fits. */
  int getFreeBytes(int partition) {
    return getCapacity() - size - (partition == openPartition ? 0 : BlockFormat.HEADER_BYTES);
  }

  /**
   * Consumes {@code length} bytes of {@code data}. They extend the last block if it has the same
   * partition.
   *
   * @param repeated whether the buffer already has a block of {@code partition}
   */
  void append(int partition, ByteBuffer data, int length, boolean repeated) {
    if (partition != openPartition) {
      openPartition = partition;
      openBlockOffset = size;
      size += BlockFormat.HEADER_BYTES;
      blockCount++;
      repeatCount += repeated ? 1 : 0;
    }
    view.put(size, data, data.position(), length);
    data.position(data.position() + length);
    size += length;
    int payloadLength = size - openBlockOffset - BlockFormat.HEADER_BYTES;
    BlockFormat.writeHeader(view, openBlockOffset, 0, partition, 0, payloadLength, false);
  }

  void grow(int capacity) {
    ByteBuf larger = allocator.directBuffer(capacity, capacity);
    view = larger.nioBuffer(0, capacity).put(0, view, 0, size);
    buffer.release();
    buffer = larger;
  }

  /**
   * Returns this buffer or, if it has many small blocks of the same partitions, a replacement with
   * one block for each partition.
   */
  GroupBuffer mergeSmallBlocks() {
    if (repeatCount == 0 || size / repeatCount >= MIN_BYTES_PER_REPEAT) {
      return this;
    }
    long[] keys = new long[blockCount];
    for (int index = 0, offset = 0; index < blockCount; index++) {
      keys[index] = (long) BlockFormat.getPartition(view, offset) << Integer.SIZE | offset;
      offset += BlockFormat.getBlockLength(view, offset);
    }
    Arrays.sort(keys);
    GroupBuffer merged = new GroupBuffer(allocator, size - repeatCount * BlockFormat.HEADER_BYTES);
    for (long key : keys) {
      int offset = (int) key;
      merged.append(
          (int) (key >> Integer.SIZE),
          view.position(offset + BlockFormat.HEADER_BYTES),
          BlockFormat.getPayloadLength(view, offset),
          false);
    }
    release();
    return merged;
  }

  /** Hands the blocks over to the caller. */
  ByteBuf takeBlocks() {
    return buffer.writerIndex(size);
  }

  void release() {
    buffer.release();
  }
}
