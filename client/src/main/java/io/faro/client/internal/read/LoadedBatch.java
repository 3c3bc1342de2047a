package io.faro.client.internal.read;

import io.faro.client.BlockBatch;
import io.faro.core.block.BlockFormat;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Verified blocks in delivery order, in the buffers in which they were received. */
final class LoadedBatch implements BlockBatch {
  private static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0);

  private final List<ByteBuf> buffers = new ArrayList<>();
  private final List<ByteBuffer> views = new ArrayList<>();

  /** For each block, its buffer's index in the high half and its offset in the low half. */
  private final LongArrayList positions;

  private int nextIndex;
  private ByteBuffer view = NO_BYTES;
  private int offset;

  LoadedBatch(int blockCount) {
    this.positions = new LongArrayList(blockCount);
  }

  void addBlock(ReceivedBlocks source, int blockOffset) {
    if (source.retainingBatch != this) {
      source.retainingBatch = this;
      source.indexInBatch = buffers.size();
      buffers.add(source.buffer.retain());
      views.add(source.view.duplicate());
    }
    positions.add((long) source.indexInBatch << Integer.SIZE | blockOffset);
  }

  @Override
  public boolean nextBlock() {
    if (nextIndex >= positions.size()) {
      view = NO_BYTES;
      return false;
    }
    long position = positions.getLong(nextIndex++);
    view = views.get((int) (position >> Integer.SIZE)).clear();
    offset = (int) position;
    return true;
  }

  @Override
  public long getAttemptId() {
    return BlockFormat.getAttemptId(view, offset);
  }

  @Override
  public int getPartition() {
    return BlockFormat.getPartition(view, offset);
  }

  @Override
  public int getSequence() {
    return BlockFormat.getSequence(view, offset);
  }

  @Override
  public boolean isLast() {
    return BlockFormat.isLast(view, offset);
  }

  @Override
  public ByteBuffer getPayload() {
    return view.limit(offset + BlockFormat.getBlockLength(view, offset))
        .position(offset + BlockFormat.HEADER_BYTES);
  }

  @Override
  public void close() {
    positions.clear();
    view = NO_BYTES;
    buffers.forEach(ByteBuf::release);
    buffers.clear();
  }
}
