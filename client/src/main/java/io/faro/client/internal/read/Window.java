package io.faro.client.internal.read;

import io.faro.core.Limits;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The blocks of one batch while they arrive. Only here does a read keep anything for each block. A
 * block's slot is its index in the batch. Confined to the client's loop.
 */
final class Window {
  /** A block in delivery order. */
  record Position(int stream, int sequence) {}

  /** Receives the sequences from {@code start} to {@code end}, exclusive, of one stream. */
  interface SequenceConsumer {
    void accept(int stream, int start, int end);
  }

  final Position start;
  final Position end;

  /** At least the bytes of the blocks. */
  final int byteCount;

  final LoadedBatch batch;
  final BitSet missingSlots = new BitSet();

  /** The first slot of each stream, and the slot count. */
  private final IntArrayList streamSlots = IntArrayList.of(0);

  /**
   * Covers whole ranges of a complete table: at least one, and otherwise up to {@code maxBytes}.
   */
  Window(ReadResources resources, RangeTable table, Position start, long maxBytes) {
    int stream = start.stream;
    int sequence = start.sequence;
    int slotCount = 0;
    int totalBytes = 0;
    while (stream < table.getRequest().getStreamCount()) {
      int range = table.findRange(stream, sequence);
      int blockCount = table.getEnd(range) - sequence;
      if (slotCount > 0
          && (totalBytes + table.getByteCount(range) > maxBytes
              || slotCount + blockCount > Limits.MAX_FETCH_BLOCKS)) {
        break;
      }
      totalBytes += table.getByteCount(range);
      slotCount += blockCount;
      sequence += blockCount;
      if (sequence == table.getBlockCount(stream)) {
        streamSlots.add(slotCount);
        stream++;
        sequence = 0;
      }
    }
    if (sequence > 0) {
      streamSlots.add(slotCount);
    }
    this.start = start;
    this.end = new Position(stream, sequence);
    this.byteCount = totalBytes;
    this.batch = new LoadedBatch(resources, slotCount, totalBytes);
    missingSlots.set(0, slotCount);
  }

  /** Returns the slot of a block of this window, or of the end of one of its streams. */
  int getSlot(int stream, int sequence) {
    return streamSlots.getInt(stream - start.stream) + sequence - getFirstSequence(stream);
  }

  int getStream(int slot) {
    int index = Arrays.binarySearch(streamSlots.elements(), 0, streamSlots.size(), slot);
    return start.stream + (index >= 0 ? index : -index - 2);
  }

  /** Passes {@code slots} to {@code consumer} as maximal ranges, in delivery order. */
  void forEachRange(BitSet slots, SequenceConsumer consumer) {
    int index = 0;
    int runEnd = 0;
    for (int slot = slots.nextSetBit(0); slot >= 0; ) {
      while (streamSlots.getInt(index + 1) <= slot) {
        index++;
      }
      runEnd = runEnd > slot ? runEnd : slots.nextClearBit(slot);
      int endSlot = Math.min(runEnd, streamSlots.getInt(index + 1));
      int stream = start.stream + index;
      int sequence = getFirstSequence(stream) + slot - streamSlots.getInt(index);
      consumer.accept(stream, sequence, sequence + endSlot - slot);
      slot = slots.nextSetBit(endSlot);
    }
  }

  /**
   * Retains the missing blocks that {@code payload} has, and returns their number. A block whose
   * last-block flag contradicts the index stays missing.
   */
  int addBlocks(ReceivedBlocks payload) {
    int bufferIndex = -1;
    int addedCount = 0;
    for (int block = 0; block < payload.getBlockCount(); block++) {
      int slot =
          findSlot(payload.getStream(block), payload.getSequence(block), payload.isLast(block));
      if (slot >= 0 && missingSlots.get(slot)) {
        bufferIndex = bufferIndex < 0 ? batch.addBuffer(payload) : bufferIndex;
        batch.setBlock(slot, bufferIndex, payload.getOffset(block));
        missingSlots.clear(slot);
        addedCount++;
      }
    }
    return addedCount;
  }

  private int findSlot(int stream, int sequence, boolean last) {
    int index = stream - start.stream;
    if (index < 0 || index + 1 >= streamSlots.size()) {
      return -1;
    }
    int slotCount = streamSlots.getInt(index + 1) - streamSlots.getInt(index);
    int offset = sequence - getFirstSequence(stream);
    boolean expectsLast = offset == slotCount - 1 && stream < end.stream;
    return offset >= 0 && offset < slotCount && last == expectsLast
        ? getSlot(stream, sequence)
        : -1;
  }

  private int getFirstSequence(int stream) {
    return stream == start.stream ? start.sequence : 0;
  }
}
