package io.faro.client.internal.read;

import io.faro.client.BlockBatch;
import io.faro.core.block.BlockFormat;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** Verified blocks in delivery order, in the buffers in which they were received. */
final class LoadedBatch implements BlockBatch {
  private static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0);

  private final ReadResources resources;
  private final int reservedBytes;
  private final List<ByteBuf> buffers = new ArrayList<>();
  private final List<ByteBuffer> views = new ArrayList<>();
  private final AtomicBoolean closed = new AtomicBoolean();

  /** For each block, its buffer's index in the high half and its offset in the low half. */
  private final long[] positions;

  private int nextIndex;
  private ByteBuffer view = NO_BYTES;
  private int offset;

  /** Creates a batch that holds {@code reservedBytes} of the client's read memory until closed. */
  LoadedBatch(ReadResources resources, int blockCount, int reservedBytes) {
    this.resources = resources;
    this.reservedBytes = reservedBytes;
    this.positions = new long[blockCount];
    resources.reserveMemory(reservedBytes);
  }

  /** Retains {@code source}, and returns its index for {@link #setBlock}. */
  int addBuffer(ReceivedBlocks source) {
    views.add(source.view.duplicate());
    buffers.add(source.buffer.retain());
    return buffers.size() - 1;
  }

  void setBlock(int index, int bufferIndex, int blockOffset) {
    positions[index] = (long) bufferIndex << Integer.SIZE | blockOffset;
  }

  @Override
  public boolean nextBlock() {
    if (closed.get()) {
      throw new IllegalStateException("the batch is closed");
    }
    if (nextIndex >= positions.length) {
      view = NO_BYTES;
      return false;
    }
    long position = positions[nextIndex++];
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
    if (closed.compareAndSet(false, true)) {
      view = NO_BYTES;
      buffers.forEach(ByteBuf::release);
      resources.releaseMemory(reservedBytes);
    }
  }
}
