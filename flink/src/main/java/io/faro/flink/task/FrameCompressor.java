package io.faro.flink.task;

import org.apache.flink.configuration.NettyShuffleEnvironmentOptions.CompressionCodec;
import org.apache.flink.runtime.io.compression.BlockCompressionFactory;
import org.apache.flink.runtime.io.compression.BlockCompressor;
import org.jspecify.annotations.Nullable;

/**
 * Compresses the payloads of one attempt's {@link Frames}. While they do not compress, it tries
 * only a sample of them, with exponential backoff. See journal/flink-speed.md. Not thread-safe.
 */
final class FrameCompressor {
  /** Smaller payloads, such as a lone watermark, do not compress. */
  private static final int MIN_PAYLOAD_BYTES = 128;

  /** Saving less than 1/32 of the bytes is not worth the CPU time of the codec. */
  private static final int MIN_SAVING_DIVISOR = 32;

  /** The most bytes that are skipped for each byte of a payload that did not compress. */
  static final int MAX_BACKOFF_FACTOR = 31;

  private final @Nullable BlockCompressor compressor;
  private final byte[] output;
  private int backoffFactor;
  private int remainingSkipBytes;

  FrameCompressor(CompressionCodec codec) {
    this.compressor =
        codec == CompressionCodec.NONE
            ? null
            : BlockCompressionFactory.createBlockCompressionFactory(codec).getCompressor();
    this.output =
        new byte
            [compressor == null
                ? 0
                : Frames.HEADER_BYTES + compressor.getMaxCompressedSize(Frames.MAX_PAYLOAD_BYTES)];
  }

  /** Returns the last compressed frame, without its header's content. */
  byte[] getOutput() {
    return output;
  }

  /** Returns the payload length of {@link #getOutput}, or -1 if {@code frame} is stored as is. */
  int compressFrame(byte[] frame, int payloadBytes) {
    if (compressor == null || payloadBytes < MIN_PAYLOAD_BYTES) {
      return -1;
    }
    if (payloadBytes <= remainingSkipBytes) {
      remainingSkipBytes -= payloadBytes;
      return -1;
    }
    int compressedBytes =
        compressor.compress(frame, Frames.HEADER_BYTES, payloadBytes, output, Frames.HEADER_BYTES);
    boolean compresses = compressedBytes <= payloadBytes - payloadBytes / MIN_SAVING_DIVISOR;
    // The first failure skips nothing, so one incompressible partition does not affect the next.
    remainingSkipBytes = compresses ? 0 : backoffFactor * payloadBytes;
    backoffFactor = compresses ? 0 : Math.min(MAX_BACKOFF_FACTOR, 2 * backoffFactor + 1);
    return compresses ? compressedBytes : -1;
  }
}
