package io.faro.storage.memory;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * A growing byte sequence in the pages of a pool.
 *
 * <p>The caller serializes {@link #extend} and {@link #free}. Any number of threads may meanwhile
 * access ranges that were returned earlier.
 */
public final class PagedBytes {
  private final PagePool pool;
  private final int pageShift;
  private final int pageMask;
  private volatile int[] pages = new int[1];
  private int pageCount;
  private int size;

  public PagedBytes(PagePool pool) {
    this.pool = pool;
    this.pageShift = pool.getPageShift();
    this.pageMask = pool.getPageBytes() - 1;
  }

  /** Takes over {@code allocatedPages}, which count as full. */
  PagedBytes(PagePool pool, int[] allocatedPages) {
    this(pool);
    this.pages = allocatedPages;
    this.pageCount = allocatedPages.length;
    this.size = pageCount << pageShift;
  }

  public int[] listPages() {
    return Arrays.copyOf(pages, pageCount);
  }

  /** Adds {@code byteCount} uninitialized bytes and returns their offset. */
  public int extend(int byteCount) {
    int offset = size;
    int newPageCount = (offset + byteCount + pageMask) >>> pageShift;
    if (newPageCount > pageCount) {
      int[] table =
          newPageCount <= pages.length
              ? pages
              : Arrays.copyOf(pages, Math.max(newPageCount, 2 * pages.length));
      pool.allocate(table, pageCount, newPageCount);
      pages = table;
      pageCount = newPageCount;
    }
    size += byteCount;
    return offset;
  }

  public long getAllocatedBytes() {
    return (long) pageCount << pageShift;
  }

  public void free() {
    pool.free(pages, pageCount);
    pages = new int[0];
    pageCount = 0;
  }

  public void write(int offset, ByteBuffer source, int sourceOffset, int length) {
    int[] table = pages;
    for (int copied = 0; copied < length; ) {
      int page = table[(offset + copied) >>> pageShift];
      int pageOffset = (offset + copied) & pageMask;
      int byteCount = Math.min(length - copied, pageMask + 1 - pageOffset);
      pool.getSlab(page)
          .put(pool.getSlabOffset(page) + pageOffset, source, sourceOffset + copied, byteCount);
      copied += byteCount;
    }
  }

  public void read(int offset, ByteBuffer destination, int destinationOffset, int length) {
    int[] table = pages;
    for (int copied = 0; copied < length; ) {
      int page = table[(offset + copied) >>> pageShift];
      int pageOffset = (offset + copied) & pageMask;
      int byteCount = Math.min(length - copied, pageMask + 1 - pageOffset);
      destination.put(
          destinationOffset + copied,
          pool.getSlab(page),
          pool.getSlabOffset(page) + pageOffset,
          byteCount);
      copied += byteCount;
    }
  }

  /**
   * Adds buffers that share the pages of a range to {@code parts}. They stay valid after {@link
   * #free}, so the range must not be written again.
   *
   * @return false if the pool shares too many pages; a prefix of the range may have been added
   */
  public boolean tryShare(int offset, int length, List<ByteBuf> parts) {
    int[] table = pages;
    int end = offset + length;
    for (int start = offset; start < end; ) {
      int endIndex = (start >>> pageShift) + 1;
      while (endIndex << pageShift < end && pool.isAdjacent(table[endIndex - 1], table[endIndex])) {
        endIndex++;
      }
      int byteCount = Math.min(end, endIndex << pageShift) - start;
      ByteBuf part = pool.tryShare(table[start >>> pageShift], start & pageMask, byteCount);
      if (part == null) {
        return false;
      }
      parts.add(part);
      start += byteCount;
    }
    return true;
  }

  /** Returns the value at {@code offset}, which is a multiple of 8. */
  public long getLong(int offset) {
    int page = pages[offset >>> pageShift];
    return pool.getSlab(page).getLong(pool.getSlabOffset(page) + (offset & pageMask));
  }
}
