package io.faro.storage.memory;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Off-heap pages, in slabs that are allocated on first use. Thread-safe.
 *
 * <p>The capacity only limits {@link #preallocate}. Callers enforce it when they admit data, so
 * that work which was already admitted never waits for a page.
 *
 * <p>A page is free when its owner has freed it and every buffer that shares it is released.
 */
public final class PagePool {
  private static final int MAX_SLAB_BYTES = 32 << 20;

  /** Shared buffers retain at most this fraction of the capacity, however slow their readers. */
  private static final int SHARED_CAPACITY_DIVISOR = 8;

  private final long capacityBytes;
  private final int pageShift;
  private final int slabShift;
  private volatile ByteBuffer[] slabs = new ByteBuffer[0];
  private int[] freePages = new int[0];
  private int[] referenceCounts = new int[0];
  private int freePageCount;
  private int sharedPageCount;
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
      referenceCounts[pages[index]] = 1;
    }
  }

  synchronized void free(int[] pages, int pageCount) {
    for (int index = pageCount - 1; index >= 0; index--) {
      releasePage(pages[index]);
    }
  }

  /**
   * Returns a buffer that retains {@code length} bytes from {@code pageOffset} of {@code
   * firstPage}, which lie in one slab. Returns null if too many pages are shared.
   */
  @Nullable ByteBuf tryShare(int firstPage, int pageOffset, int length) {
    int pageCount = (int) (roundUp((long) pageOffset + length) >>> pageShift);
    if (!tryRetainPages(firstPage, pageCount)) {
      return null;
    }
    ByteBuffer view = getSlab(firstPage).slice(getSlabOffset(firstPage) + pageOffset, length);
    return new UnpooledDirectByteBuf(UnpooledByteBufAllocator.DEFAULT, view, length) {
      @Override
      protected void deallocate() {
        super.deallocate();
        releaseSharedPages(firstPage, pageCount);
      }
    };
  }

  /** Returns whether the memory of {@code nextPage} follows that of {@code page}. */
  boolean isAdjacent(int page, int nextPage) {
    return nextPage == page + 1 && getSlabOffset(nextPage) != 0;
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

  private synchronized boolean tryRetainPages(int firstPage, int pageCount) {
    if ((long) (sharedPageCount + pageCount) << pageShift
        > capacityBytes / SHARED_CAPACITY_DIVISOR) {
      return false;
    }
    sharedPageCount += pageCount;
    for (int page = firstPage; page < firstPage + pageCount; page++) {
      referenceCounts[page]++;
    }
    return true;
  }

  private synchronized void releaseSharedPages(int firstPage, int pageCount) {
    sharedPageCount -= pageCount;
    for (int page = firstPage + pageCount - 1; page >= firstPage; page--) {
      releasePage(page);
    }
  }

  private void releasePage(int page) {
    if (--referenceCounts[page] == 0) {
      freePages[freePageCount++] = page;
    }
  }

  private long getSlabBytes() {
    return 1L << (slabShift + pageShift);
  }

  private synchronized void addSlab(ByteBuffer slab) {
    int firstPage = slabs.length << slabShift;
    int endPage = firstPage + (1 << slabShift);
    if (endPage > freePages.length) {
      freePages = Arrays.copyOf(freePages, Math.max(endPage, 2 * freePages.length));
      referenceCounts = Arrays.copyOf(referenceCounts, freePages.length);
    }
    for (int page = endPage - 1; page >= firstPage; page--) {
      freePages[freePageCount++] = page;
    }
    ByteBuffer[] grownSlabs = Arrays.copyOf(slabs, slabs.length + 1);
    grownSlabs[slabs.length] = slab;
    slabs = grownSlabs;
  }
}
