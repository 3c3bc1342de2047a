package io.faro.transport.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PayloadAllocatorTest {
  private static final int MEBIBYTE = 1 << 20;

  private final PayloadAllocator allocator = new PayloadAllocator(2 * MEBIBYTE);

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

  private void allocateAndRelease(int bufferCount, int byteCount) {
    IntStream.range(0, bufferCount)
        .mapToObj(index -> allocator.directBuffer(byteCount))
        .toList()
        .forEach(ByteBuf::release);
  }
}
