package io.faro.client;

import java.nio.ByteBuffer;

/** A cursor over blocks in off-heap memory, initially before the first. Not thread-safe. */
public interface BlockBatch extends AutoCloseable {
  /** Moves to the next block, and returns false if there is none. */
  boolean nextBlock();

  long getAttemptId();

  int getPartition();

  int getSequence();

  /** Returns whether the block ends its stream. Only such a block can have an empty payload. */
  boolean isLast();

  /** Returns a buffer whose remaining bytes are the payload, valid until the next move or close. */
  ByteBuffer getPayload();

  /** Frees the memory. Idempotent. */
  @Override
  void close();
}
