package io.faro.storage.memory;

import io.faro.core.block.BlockFormat;
import io.faro.storage.format.RunSummary;
import java.nio.ByteBuffer;

/**
 * Sorts the blocks of a buffered run, which nothing else may access meanwhile.
 *
 * <p>Large blocks stay in arrival order, and only their headers are sorted. Small blocks are also
 * sorted in place within windows that fit the CPU cache. A partition's blocks then form a few long
 * extents, so that flushes and reads do not wait for memory once per block
 * (journal/storage-performance.md).
 */
public final class RunSorter {
  private static final int WINDOW_BYTES = 1 << 20;
  private static final int MAX_MOVED_BLOCK_BYTES = 2048;

  private RunSorter() {}

  /** Returns the headers of the blocks at the start of {@code blocks}, in index order. */
  public static HeaderTable sort(PagedBytes blocks, RunSummary summary) {
    boolean small = summary.dataBytes() / summary.blockCount() <= MAX_MOVED_BLOCK_BYTES;
    ByteBuffer window =
        ByteBuffer.allocate(
            small ? Math.min(WINDOW_BYTES, summary.dataBytes()) : BlockFormat.HEADER_BYTES);
    HeaderTable windowHeaders =
        new HeaderTable(
            summary, Math.min(summary.blockCount(), window.capacity() / BlockFormat.HEADER_BYTES));
    HeaderTable headers = new HeaderTable(summary, summary.blockCount());
    for (int offset = 0; offset < summary.dataBytes(); ) {
      int windowBytes = Math.min(window.capacity(), summary.dataBytes() - offset);
      blocks.read(offset, window, 0, windowBytes);
      readHeaders(window, windowBytes, windowHeaders);
      if (windowHeaders.size() == 0) {
        headers.add(window, 0, offset);
        offset += BlockFormat.getBlockLength(window, 0);
      } else {
        windowHeaders.sort();
        offset = writeBack(window, windowHeaders, blocks, offset, headers);
      }
    }
    headers.sort();
    return headers;
  }

  /** Lists the blocks that lie wholly within the window. */
  private static void readHeaders(ByteBuffer window, int windowBytes, HeaderTable windowHeaders) {
    windowHeaders.clear();
    int offset = 0;
    while (BlockFormat.isInBounds(window, offset, windowBytes)) {
      windowHeaders.add(window, offset, offset);
      offset += BlockFormat.getBlockLength(window, offset);
    }
  }

  /** Writes the window's blocks in sorted order from {@code start}, and returns their end. */
  private static int writeBack(
      ByteBuffer window,
      HeaderTable windowHeaders,
      PagedBytes blocks,
      int start,
      HeaderTable headers) {
    int offset = start;
    for (int index = 0; index < windowHeaders.size(); index++) {
      int windowOffset = windowHeaders.getOffset(index);
      int length = windowHeaders.getLength(index);
      blocks.write(offset, window, windowOffset, length);
      headers.add(window, windowOffset, offset);
      offset += length;
    }
    return offset;
  }
}
