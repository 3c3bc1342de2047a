package io.faro.storage.buffer;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Off-heap pages, in slabs that are allocated on first use. Thread-safe.
 *
 * <p>The capacity only limits {@link #preallocate}. Callers enforce it when they admit data, so
 * that work which was already admitted never waits for a page.
 */
public final class PagePool {
  private static final int MAX_SLAB_BYTES = 32 << 20;

  private final long capacityBytes;
  private final int pageShift;
  private final int slabShift;
  private volatile ByteBuffer[] slabs = new ByteBuffer[0];
  private int[] freePages = new int[0];
  private int freePageCount;
  private int pendingSlabCount;

  /** Creates an empty pool. {@code pageBytes} is a power of two. */
  public PagePool(long capacityBytes, int pageBytes) {
    this.capacityBytes = capacityBytes;
    this.pageShift = Integer.numberOfTrailingZeros(pageBytes);
    long slabBytes = Math.max(pageBytes, Math.min(MAX_SLAB_BYTES, capacityBytes / 32));
    this.slabShift = Long.numberOfTrailingZeros(Long.highestOneBit(slabBytes)) - pageShift;
  }

  /** Returns {@code byteCount} rounded up to whole pages. */
  public long roundUp(long byteCount) {
    return (byteCount + getPageBytes() - 1) & -getPageBytes();
  }

  public synchronized long getUsedBytes() {
    return (((long) slabs.length << slabShift) - freePageCount) << pageShift;
  }

  /**
   * Adds a slab if it would soon be needed for {@code byteCount} bytes. Zeroing a slab takes
   * milliseconds, so call this with no lock held.
   */
  public void preallocate(long byteCount) {
    synchronized (this) {
      long spareBytes = ((long) freePageCount << pageShift) + pendingSlabCount * getSlabBytes();
      if (spareBytes >= byteCount + getSlabBytes() / 2
          || (slabs.length + pendingSlabCount) * getSlabBytes() >= capacityBytes) {
        return;
      }
      pendingSlabCount++;
    }
    try {
      addSlab(ByteBuffer.allocateDirect((int) getSlabBytes()));
    } finally {
      synchronized (this) {
        pendingSlabCount--;
      }
    }
  }

  /** Adds slabs until {@code byteCount} bytes are free. */
  public synchronized void ensureFree(long byteCount) {
    while ((long) freePageCount << pageShift < byteCount) {
      addSlab(ByteBuffer.allocateDirect((int) getSlabBytes()));
    }
  }

  synchronized void allocate(int[] pages, int fromIndex, int toIndex) {
    ensureFree((long) (toIndex - fromIndex) << pageShift);
    for (int index = fromIndex; index < toIndex; index++) {
      pages[index] = freePages[--freePageCount];
    }
  }

  synchronized void free(int[] pages, int pageCount) {
    for (int index = pageCount - 1; index >= 0; index--) {
      freePages[freePageCount++] = pages[index];
    }
  }

  int getPageShift() {
    return pageShift;
  }

  int getPageBytes() {
    return 1 << pageShift;
  }

  ByteBuffer getSlab(int page) {
    return slabs[page >>> slabShift];
  }

  int getSlabOffset(int page) {
    return (page & ((1 << slabShift) - 1)) << pageShift;
  }

  private long getSlabBytes() {
    return 1L << (slabShift + pageShift);
  }

  private synchronized void addSlab(ByteBuffer slab) {
    int firstPage = slabs.length << slabShift;
    int endPage = firstPage + (1 << slabShift);
    if (endPage > freePages.length) {
      freePages = Arrays.copyOf(freePages, Math.max(endPage, 2 * freePages.length));
    }
    for (int page = endPage - 1; page >= firstPage; page--) {
      freePages[freePageCount++] = page;
    }
    ByteBuffer[] grownSlabs = Arrays.copyOf(slabs, slabs.length + 1);
    grownSlabs[slabs.length] = slab;
    slabs = grownSlabs;
  }
}
