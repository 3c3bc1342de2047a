package io.faro.spark.write;

import java.nio.charset.StandardCharsets;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The input of a parser whose bytes arrive in pieces. It buffers none of them, and runs the
 * continuation of the one pending read from a loop, so that nesting does not use the call stack.
 * Not thread-safe.
 */
final class IncrementalInput {
  private final CRC32C checksum = new CRC32C();
  private @Nullable LongConsumer continuation;
  private long remainingBytes;
  private boolean hashesBytes;
  private long value;

  /** Returns what {@link #readBytes} computes for ASCII {@code text}. */
  static long hashText(String text) {
    CRC32C textChecksum = new CRC32C();
    textChecksum.update(text.getBytes(StandardCharsets.US_ASCII));
    return (long) text.length() << Integer.SIZE | textChecksum.getValue();
  }

  /** Passes the next {@code byteCount} bytes to {@code next} as an unsigned, big-endian number. */
  void readNumber(int byteCount, LongConsumer next) {
    resume(next, 0);
    remainingBytes = byteCount;
  }

  /** Passes a hash of the next {@code byteCount} bytes to {@code next}. */
  void readBytes(long byteCount, LongConsumer next) {
    resume(next, byteCount << Integer.SIZE);
    remainingBytes = Math.max(0, byteCount);
    hashesBytes = true;
    checksum.reset();
  }

  /** Passes {@code result} to {@code next} after the current continuation has returned. */
  void resume(LongConsumer next, long result) {
    continuation = next;
    remainingBytes = 0;
    hashesBytes = false;
    value = result;
  }

  /** Ignores all further bytes. */
  void stop() {
    continuation = null;
  }

  boolean isStopped() {
    return continuation == null;
  }

  void append(byte[] source, int offset, int length) {
    int end = offset + length;
    for (LongConsumer next = continuation; next != null; next = continuation) {
      int count = (int) Math.min(remainingBytes, end - offset);
      if (hashesBytes) {
        checksum.update(source, offset, count);
      } else {
        for (int index = offset; index < offset + count; index++) {
          value = value << Byte.SIZE | (source[index] & 0xFF);
        }
      }
      offset += count;
      remainingBytes -= count;
      if (remainingBytes > 0) {
        return;
      }
      continuation = null;
      next.accept(hashesBytes ? value | checksum.getValue() : value);
    }
  }
}
