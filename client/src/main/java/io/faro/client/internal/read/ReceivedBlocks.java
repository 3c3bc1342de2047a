package io.faro.client.internal.read;

import io.faro.core.ShuffleKey;
import io.faro.core.block.BlockFormat;
import io.faro.core.block.BlockIndex;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The payload of one response, with the headers of the blocks that match their checksums. */
final class ReceivedBlocks {
  final ByteBuf buffer;
  final ByteBuffer view;

  /**
   * The headers of the valid blocks, with each block's offset as its run id. Reading this copy
   * saves the client's loop a cache miss per block.
   */
  final BlockIndex validBlocks = new BlockIndex();

  /** Whether some bytes are not a valid block. A corrupt length also hides the blocks after it. */
  final boolean corrupt;

  /** The blocks of this payload that the table holds. It releases the buffer with the last one. */
  int heldBlockCount;

  /** The last batch that retained the buffer, and the buffer's index in it. */
  @Nullable LoadedBatch retainingBatch;

  int indexInBatch;

  /** Verifies {@code payload} and takes ownership of it. Any thread may call it. */
  ReceivedBlocks(ShuffleKey shuffle, ByteBuf payload) {
    this.buffer = payload;
    this.view = payload.nioBuffer().slice();
    BlockFormat.Checksummer checksummer = new BlockFormat.Checksummer(shuffle, view);
    int end = view.limit();
    int validBytes = 0;
    for (int offset = 0;
        BlockFormat.isInBounds(view, offset, end);
        offset += BlockFormat.getBlockLength(view, offset)) {
      if (checksummer.isValid(offset, end)) {
        validBlocks.add(
            offset,
            BlockFormat.getAttemptId(view, offset),
            BlockFormat.getPartition(view, offset),
            BlockFormat.getSequence(view, offset),
            BlockFormat.getPayloadLength(view, offset),
            BlockFormat.isLast(view, offset));
        validBytes += BlockFormat.getBlockLength(view, offset);
      }
    }
    this.corrupt = validBytes != end;
  }
}
