package io.faro.client.internal.write;

import io.faro.client.WaitCause;
import io.faro.core.block.BlockFormat;
import io.faro.core.placement.GroupPlacement;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/**
 * Sealed blocks of one attempt and one group, from which slices are taken. The whole buffer counts
 * as unsaved until its last slice has ended. Confined to the client's loop once submitted.
 */
final class SealedBuffer {
  final AttemptProgress attempt;

  /** The group's placement at split level 0. */
  final GroupPlacement group;

  final long submitNanos;
  private final ByteBuf blocks;
  private int sliceCount;

  SealedBuffer(AttemptProgress attempt, GroupPlacement group, ByteBuf blocks) {
    this.attempt = attempt;
    this.group = group;
    this.blocks = blocks;
    this.submitNanos = attempt.getContext().getNanos();
    attempt.addUnsaved(blocks.capacity());
  }

  boolean hasBlocks() {
    return blocks.isReadable();
  }

  /**
   * Removes the next block, and those after it that fit in {@code maxBytes}. The result is valid
   * until the matching call of {@link #releaseBlocks}.
   */
  ByteBuf takeBlocks(int maxBytes) {
    int byteCount = blocks.readableBytes();
    if (byteCount > maxBytes) {
      ByteBuffer view = blocks.nioBuffer();
      int endOffset = BlockFormat.getBlockLength(view, 0);
      while (endOffset < byteCount
          && endOffset + BlockFormat.getBlockLength(view, endOffset) <= maxBytes) {
        endOffset += BlockFormat.getBlockLength(view, endOffset);
      }
      byteCount = endOffset;
    }
    sliceCount++;
    return blocks.readSlice(byteCount);
  }

  /** Drops the blocks that are in no slice yet. The attempt must have failed. */
  void dropBlocks() {
    takeBlocks(Integer.MAX_VALUE);
    releaseBlocks(WaitCause.PUSH, 0);
  }

  /** Ends a slice that {@code cause} delayed at {@code serverId}, which is 0 if unknown. */
  void releaseBlocks(WaitCause cause, int serverId) {
    int freedBytes = 0;
    if (--sliceCount == 0 && !hasBlocks()) {
      freedBytes = blocks.capacity();
      blocks.release();
    }
    attempt.removeUnsaved(freedBytes, cause, serverId);
  }
}
