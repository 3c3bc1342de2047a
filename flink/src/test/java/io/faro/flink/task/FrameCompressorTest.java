package io.faro.flink.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.apache.flink.configuration.NettyShuffleEnvironmentOptions.CompressionCodec;
import org.junit.jupiter.api.Test;

class FrameCompressorTest {
  private static final int PAYLOAD_BYTES = Frames.MAX_PAYLOAD_BYTES;

  private final FrameCompressor compressor = new FrameCompressor(CompressionCodec.LZ4);
  private final byte[] zeroFrame = new byte[Frames.HEADER_BYTES + PAYLOAD_BYTES];
  private final byte[] randomFrame = createFrame(0);

  @Test
  void storesFrameAsIsIfItShrinksByLessThanThreePercent() {
    assertThat(compressor.compressFrame(createFrame(PAYLOAD_BYTES / 50), PAYLOAD_BYTES))
        .isNegative();
    assertThat(compressor.compressFrame(createFrame(PAYLOAD_BYTES / 20), PAYLOAD_BYTES))
        .isBetween(1, PAYLOAD_BYTES - 1);
  }

  @Test
  void compressesEveryFrameBetweenSingleIncompressibleOnes() {
    for (int round = 0; round < 100; round++) {
      assertThat(compressor.compressFrame(randomFrame, PAYLOAD_BYTES)).isNegative();
      assertThat(countSkippedFrames()).isZero();
    }
  }

  @Test
  void skipsFramesAfterIncompressibleOnesAndThenResumes() {
    for (int count = 0; count < 1000; count++) {
      assertThat(compressor.compressFrame(randomFrame, PAYLOAD_BYTES)).isNegative();
    }
    assertThat(countSkippedFrames()).isBetween(1, FrameCompressor.MAX_BACKOFF_FACTOR);
    assertThat(countSkippedFrames()).isZero();
  }

  @Test
  void skipsNoLargeFrameAfterSmallIncompressibleOnes() {
    for (int count = 0; count < 1000; count++) {
      assertThat(compressor.compressFrame(randomFrame, 200)).isNegative();
    }
    assertThat(countSkippedFrames()).isZero();
  }

  /** Offers compressible frames until one is compressed. */
  private int countSkippedFrames() {
    int count = 0;
    while (count < 1000 && compressor.compressFrame(zeroFrame, PAYLOAD_BYTES) < 0) {
      count++;
    }
    return count;
  }

  private static byte[] createFrame(int zeroCount) {
    byte[] frame = new byte[Frames.HEADER_BYTES + PAYLOAD_BYTES];
    new Random(1).nextBytes(frame);
    Arrays.fill(frame, 0, zeroCount, (byte) 0);
    return frame;
  }
}
