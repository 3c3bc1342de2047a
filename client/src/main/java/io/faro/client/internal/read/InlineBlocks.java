package io.faro.client.internal.read;

import java.util.ArrayList;
import java.util.List;

/**
 * The blocks that arrive with the answers of a read's first search. Confined to the client's loop.
 */
final class InlineBlocks {
  private static final int MAX_BYTES_PER_REQUEST = 1 << 20;

  private final ReadResources resources;
  private final RangeTable table;
  private final List<ReceivedBlocks> payloads = new ArrayList<>();
  private int remainingBytes;
  private boolean stopped;

  /** Creates a list that allows requests for {@code maxBytes} in total. */
  InlineBlocks(ReadResources resources, RangeTable table, int maxBytes) {
    this.resources = resources;
    this.table = table;
    this.remainingBytes = maxBytes;
  }

  List<ReceivedBlocks> getPayloads() {
    return payloads;
  }

  int getByteCount() {
    return payloads.stream().mapToInt(ReceivedBlocks::getByteCount).sum();
  }

  /** Returns how many bytes each of {@code requestCount} new requests may ask for. */
  int computeShareBytes(int requestCount) {
    long freeBytes = stopped ? 0 : Math.min(remainingBytes, resources.getFreeBytes());
    return (int) Math.max(0, Math.min(MAX_BYTES_PER_REQUEST, freeBytes / requestCount));
  }

  void reserve(int byteCount) {
    remainingBytes -= byteCount;
    resources.reserveMemory(byteCount);
  }

  void release(int byteCount) {
    remainingBytes += byteCount;
    resources.releaseMemory(byteCount);
  }

  /** Adds the blocks to the table, and takes ownership of {@code payload}. */
  void add(ReceivedBlocks payload) {
    if (payload.getBlockCount() == 0) {
      payload.release();
      return;
    }
    reserve(payload.getByteCount());
    payloads.add(payload);
    for (int index = 0; index < payload.getBlockCount(); index++) {
      int sequence = payload.getSequence(index);
      table.add(
          payload.getStream(index),
          sequence,
          sequence + 1,
          payload.isLast(index),
          payload.getBlockLength(index),
          RangeTable.TAKEN);
    }
  }

  /** Allows no more inline blocks, because the windows that exist would not get them. */
  void stop() {
    stopped = true;
  }

  void close() {
    for (ReceivedBlocks payload : payloads) {
      release(payload.getByteCount());
      payload.release();
    }
    payloads.clear();
  }
}
