package io.faro.transport.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.util.internal.PlatformDependent;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PayloadAllocatorTest {
  private static final int MEBIBYTE = 1 << 20;

  private PayloadAllocator allocator = new PayloadAllocator(2 * MEBIBYTE);

  @Test
  void keepsOnlyTheBuffersUsedSinceTheLastTrim() {
    allocateAndRelease(10, MEBIBYTE);
    allocator.trim();
    assertThat(allocator.getIdleBytes()).isEqualTo(10 * MEBIBYTE);

    allocateAndRelease(4, MEBIBYTE);
    allocator.trim();
    assertThat(allocator.getIdleBytes()).isEqualTo(4 * MEBIBYTE);

    allocator.trim();
    assertThat(allocator.getIdleBytes()).isEqualTo(2 * MEBIBYTE);
  }

  @Test
  void staysWithinThePeakUseWhenSizesChange() {
    allocateAndRelease(12, MEBIBYTE);
    allocateAndRelease(6, 2 * MEBIBYTE);
    allocateAndRelease(4, 3 * MEBIBYTE);

    assertThat(allocator.getIdleBytes()).isLessThanOrEqualTo(14 * MEBIBYTE);
  }

  @Test
  void keepsNoBufferAfterItsClose() {
    ByteBuf heldBuffer = allocator.directBuffer(MEBIBYTE);
    allocateAndRelease(2, MEBIBYTE);

    allocator.close();
    heldBuffer.release();

    assertThat(allocator.getIdleBytes()).isZero();
  }

  @Test
  void freesItsIdleBuffersBeforeAnAllocationFails() {
    allocator =
        new PayloadAllocator(
            2 * MEBIBYTE,
            capacity -> {
              if (allocator.getIdleBytes() + capacity > 3 * MEBIBYTE) {
                throw new OutOfMemoryError("Direct buffer memory");
              }
              return PlatformDependent.allocateDirect(capacity);
            });
    allocateAndRelease(2, MEBIBYTE);

    allocateAndRelease(1, 2 * MEBIBYTE);

    assertThat(allocator.getIdleBytes()).isEqualTo(2 * MEBIBYTE);
  }

  private void allocateAndRelease(int bufferCount, int byteCount) {
    IntStream.range(0, bufferCount)
        .mapToObj(index -> allocator.directBuffer(byteCount))
        .toList()
        .forEach(ByteBuf::release);
  }
}
