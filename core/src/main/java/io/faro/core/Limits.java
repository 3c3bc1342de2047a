package io.faro.core;

import java.time.Duration;

/** Size limits that clients and servers share. */
public final class Limits {
  /** The largest payload of one block. Writers fragment larger records. */
  public static final int MAX_BLOCK_PAYLOAD_BYTES = 1 << 20;

  /** The largest payload of one push, block headers included. */
  public static final int MAX_PUSH_BYTES = 4 << 20;

  /** How long a grant or a credit is valid. It outlasts a resent packet and a short pause. */
  public static final Duration GRANT_LIFETIME = Duration.ofSeconds(2);

  /** The largest payload of one locate or fetch response, block headers included. */
  public static final int MAX_FETCH_BYTES = 4 << 20;

  /** The largest number of blocks in one fetch request. */
  public static final int MAX_FETCH_BLOCKS = 32_768;

  /** The servers that one slice names. A writer stays far below it, even with hedges. */
  public static final int MAX_HOLDERS = 256;

  /** The largest partition count of one shuffle. Spark has the same limit. */
  public static final int MAX_PARTITIONS = 1 << 24;

  /**
   * The newest shuffle deletions that a server remembers although it stores none of their blocks.
   */
  public static final int MAX_RECENT_DELETIONS = 20_000;

  private Limits() {}

  /** Requires {@code value} to be from {@code min} to {@code max}, both inclusive. */
  public static void checkRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          name + " must be from " + min + " to " + max + ", got " + value);
    }
  }
}
