package io.faro.client.internal.read;

import io.faro.client.ReadRequest;
import io.faro.core.ShuffleKey;
import io.faro.core.block.BlockFormat;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;

/** The payload of one response, with a list of its expected blocks that match their checksums. */
final class ReceivedBlocks {
  private static final int STREAM = 0;
  private static final int SEQUENCE = 1;
  private static final int OFFSET = 2;

  /** Negative for the last block of a stream. */
  private static final int LENGTH = 3;

  private static final int ROW_LENGTH = 4;

  final ByteBuf buffer;
  final ByteBuffer view;

  /** Whether some bytes are not a valid block. A corrupt length also hides the blocks after it. */
  final boolean corrupt;

  /** Reading this copy of the headers saves the client's loop a cache miss per block. */
  private final IntArrayList rows = new IntArrayList();

  /** Verifies {@code payload} and takes ownership of it. Any thread may call it. */
  ReceivedBlocks(ShuffleKey shuffle, ReadRequest request, ByteBuf payload) {
    this.buffer = payload;
    this.view = payload.nioBuffer().slice();
    BlockFormat.Checksummer checksummer = new BlockFormat.Checksummer(shuffle, view);
    int end = view.limit();
    int validBytes = 0;
    for (int offset = 0;
        BlockFormat.isInBounds(view, offset, end);
        offset += BlockFormat.getBlockLength(view, offset)) {
      if (checksummer.isValid(offset, end)) {
        addBlock(request, offset);
        validBytes += BlockFormat.getBlockLength(view, offset);
      }
    }
    this.corrupt = validBytes != end;
  }

  int getByteCount() {
    return view.limit();
  }

  int getBlockCount() {
    return rows.size() / ROW_LENGTH;
  }

  int getStream(int index) {
    return rows.getInt(index * ROW_LENGTH + STREAM);
  }

  int getSequence(int index) {
    return rows.getInt(index * ROW_LENGTH + SEQUENCE);
  }

  int getOffset(int index) {
    return rows.getInt(index * ROW_LENGTH + OFFSET);
  }

  int getBlockLength(int index) {
    return Math.abs(rows.getInt(index * ROW_LENGTH + LENGTH));
  }

  boolean isLast(int index) {
    return rows.getInt(index * ROW_LENGTH + LENGTH) < 0;
  }

  void release() {
    buffer.release();
  }

  private void addBlock(ReadRequest request, int offset) {
    int stream =
        request.findStream(
            BlockFormat.getAttemptId(view, offset), BlockFormat.getPartition(view, offset));
    int sequence = BlockFormat.getSequence(view, offset);
    int length = BlockFormat.getBlockLength(view, offset);
    if (stream >= 0 && sequence >= 0 && sequence < Integer.MAX_VALUE - 2) {
      rows.add(stream);
      rows.add(sequence);
      rows.add(offset);
      rows.add(BlockFormat.isLast(view, offset) ? -length : length);
    }
  }
}
