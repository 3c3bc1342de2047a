package io.faro.client.internal.write;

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
  /** A block is saved as a whole, so its size bounds a writer's turn at an overloaded server. */
  static final int MAX_PAYLOAD_BYTES = 128 << 10;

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

  /** Returns a capacity in which {@code payloadBytes} of one partition fit. */
  static long getRequiredCapacity(long payloadBytes) {
    return payloadBytes + (payloadBytes / MAX_PAYLOAD_BYTES + 1) * BlockFormat.HEADER_BYTES;
  }

  /** Returns how many payload bytes of {@code partition} fit; negative if no header fits. */
  int getFreeBytes(int partition) {
    int freeBytes = getCapacity() - size;
    int newBlockBytes = freeBytes;
    if (partition == openPartition) {
      newBlockBytes -= MAX_PAYLOAD_BYTES - getOpenPayloadBytes();
      if (newBlockBytes <= 0) {
        return freeBytes;
      }
    }
    int newBlockCount = newBlockBytes / (BlockFormat.HEADER_BYTES + MAX_PAYLOAD_BYTES) + 1;
    return freeBytes - newBlockCount * BlockFormat.HEADER_BYTES;
  }

  /**
   * Consumes {@code length} bytes of {@code data}. They extend the last block if it has the same
   * partition, and continue in new blocks when it is full.
   *
   * @param repeated whether the buffer already has a block of {@code partition}
   */
  void append(int partition, ByteBuffer data, int length, boolean repeated) {
    if (partition != openPartition) {
      openBlock(partition);
      repeatCount += repeated ? 1 : 0;
    }
    int remainingBytes = length - extendBlock(data, length);
    while (remainingBytes > 0) {
      openBlock(partition);
      remainingBytes -= extendBlock(data, remainingBytes);
    }
  }

  private void openBlock(int partition) {
    openPartition = partition;
    openBlockOffset = size;
    size += BlockFormat.HEADER_BYTES;
    blockCount++;
  }

  /** Returns how many of {@code maxBytes} the last block has taken. */
  private int extendBlock(ByteBuffer data, int maxBytes) {
    int length = Math.min(maxBytes, MAX_PAYLOAD_BYTES - getOpenPayloadBytes());
    view.put(size, data, data.position(), length);
    data.position(data.position() + length);
    size += length;
    BlockFormat.writeHeader(
        view, openBlockOffset, 0, openPartition, 0, getOpenPayloadBytes(), false);
    return length;
  }

  private int getOpenPayloadBytes() {
    return size - openBlockOffset - BlockFormat.HEADER_BYTES;
  }

  void grow(int capacity) {
    ByteBuf larger = allocator.directBuffer(capacity, capacity);
    view = larger.nioBuffer(0, capacity).put(0, view, 0, size);
    buffer.release();
    buffer = larger;
  }

  /**
   * Returns this buffer or, if it has many small blocks of the same partitions, a replacement with
   * the fewest blocks for each partition.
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
    GroupBuffer merged =
        new GroupBuffer(
            allocator, size - (repeatCount - size / MAX_PAYLOAD_BYTES) * BlockFormat.HEADER_BYTES);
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
