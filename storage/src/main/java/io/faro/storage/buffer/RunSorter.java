package io.faro.storage.buffer;

import io.faro.core.block.BlockFormat;
import io.faro.storage.format.RunSummary;
import java.nio.ByteBuffer;

/**
 * Sorts the blocks of a buffered run, which nothing else may write meanwhile.
 *
 * <p>Large blocks stay in arrival order, and only their headers are sorted. Small blocks are also
 * copied into index order, so that flushes and reads do not wait for memory once per block
 * (journal/data-path.md).
 */
public final class RunSorter {
  /** Headers are scanned in a copy of this size, because a bulk copy hides the memory latency. */
  private static final int WINDOW_BYTES = 64 << 10;

  private static final int MAX_SMALL_BLOCK_BYTES = 2048;

  private RunSorter() {}

  /** Returns whether {@link #copySorted} costs less than reading the blocks in arrival order. */
  public static boolean hasSmallBlocks(RunSummary summary) {
    return summary.dataBytes() / summary.blockCount() <= MAX_SMALL_BLOCK_BYTES;
  }

  /** Returns the headers of the blocks at the start of {@code blocks}, in index order. */
  public static HeaderTable sortHeaders(PagedBytes blocks, RunSummary summary) {
    ByteBuffer window =
        ByteBuffer.allocate(
            hasSmallBlocks(summary)
                ? Math.min(WINDOW_BYTES, summary.dataBytes())
                : BlockFormat.HEADER_BYTES);
    HeaderTable headers = new HeaderTable(summary);
    for (int offset = 0; offset < summary.dataBytes(); ) {
      int windowBytes = Math.min(window.capacity(), summary.dataBytes() - offset);
      blocks.read(offset, window, 0, windowBytes);
      offset += scanWindow(window, windowBytes, offset, headers);
    }
    headers.sort();
    return headers;
  }

  /**
   * Copies the blocks of {@code source} to the start of {@code destination} in index order. It
   * reads sequentially and scatters the writes, whose cache misses overlap, unlike those of reads.
   */
  public static void copySorted(PagedBytes source, HeaderTable headers, PagedBytes destination) {
    int sourceOffset = 0;
    for (long target : headers.computeSortedLocations()) {
      int length = (int) target;
      source.copyTo(sourceOffset, destination, (int) (target >>> Integer.SIZE), length);
      sourceOffset += length;
    }
  }

  /** Adds the headers that lie wholly within the window, and returns the bytes of their blocks. */
  private static int scanWindow(
      ByteBuffer window, int windowBytes, int windowOffset, HeaderTable headers) {
    int offset = 0;
    while (offset <= windowBytes - BlockFormat.HEADER_BYTES) {
      headers.add(window, offset, windowOffset + offset);
      offset += BlockFormat.getBlockLength(window, offset);
    }
    return offset;
  }
}
