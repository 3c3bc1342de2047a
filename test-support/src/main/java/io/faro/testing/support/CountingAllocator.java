package io.faro.testing.support;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledDirectByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts unreleased bytes. It reuses the memory of released buffers at once, so that a use after
 * release, or a read of unwritten bytes, corrupts data as it would in production.
 */
public final class CountingAllocator extends AbstractByteBufAllocator {
  private static final int MIN_CAPACITY = 64;

  private final Map<Integer, Deque<ByteBuffer>> idleBuffersByCapacity = new HashMap<>();
  private long allocatedBytes;

  public long getAllocatedBytes() {
    return allocatedBytes;
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    return newDirectBuffer(initialCapacity, maxCapacity);
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    int capacity = Integer.highestOneBit(2 * Math.max(MIN_CAPACITY, initialCapacity) - 1);
    Deque<ByteBuffer> idleBuffers =
        idleBuffersByCapacity.computeIfAbsent(capacity, key -> new ArrayDeque<>());
    ByteBuffer memory =
        idleBuffers.isEmpty() ? ByteBuffer.allocateDirect(capacity) : idleBuffers.pop();
    allocatedBytes += initialCapacity;
    return new UnpooledDirectByteBuf(this, memory.slice(0, initialCapacity), maxCapacity) {
      @Override
      protected void deallocate() {
        super.deallocate();
        allocatedBytes -= initialCapacity;
        idleBuffers.push(memory.putLong(0, -1));
      }
    }.clear();
  }

  @Override
  public boolean isDirectBufferPooled() {
    return true;
  }
}
