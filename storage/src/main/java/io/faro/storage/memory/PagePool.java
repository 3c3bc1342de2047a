package io.faro.storage.memory;

import io.faro.storage.file.SharedMemory;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Off-heap pages, in slabs that are allocated on first use: in shared memory while it has room, and
 * otherwise in the process's own. Thread-safe.
 *
 * <p>The capacity only limits {@link #preallocate}. Callers enforce it when they admit data, so
 * that work which was already admitted never waits for a page.
 *
 * <p>A page is free when its owner has freed it and every buffer that shares it is released.
 */
public final class PagePool {
  private static final Logger LOG = LoggerFactory.getLogger(PagePool.class);
  private static final int MAX_SLAB_BYTES = 32 << 20;

  /** Shared buffers retain at most this fraction of the capacity, however slow their readers. */
  private static final int SHARED_CAPACITY_DIVISOR = 8;

  private final long capacityBytes;
  private final int pageShift;
  private final int slabShift;

  /**
   * Slab {@code i} is at that index of the shared memory. It is null while it is being allocated.
   */
  private volatile ByteBuffer[] slabs = new ByteBuffer[0];

  private volatile @Nullable SharedMemory sharedMemory;
  private int firstPrivateSlabIndex = Integer.MAX_VALUE;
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
    return (((long) (slabs.length - pendingSlabCount) << slabShift) - freePageCount) << pageShift;
  }

  /**
   * Adds a slab if it would soon be needed for {@code byteCount} bytes. Zeroing a slab takes
   * milliseconds, so call this with no lock held.
   */
  public void preallocate(long byteCount) {
    int slabIndex;
    synchronized (this) {
      long spareBytes =
          ((long) freePageCount << pageShift) + (long) pendingSlabCount * getSlabBytes();
      if (spareBytes >= byteCount + getSlabBytes() / 2
          || (long) slabs.length * getSlabBytes() >= capacityBytes) {
        return;
      }
      slabIndex = reserveSlabIndex();
    }
    addSlab(slabIndex);
  }

  /** Takes later slabs from {@code memory}. Call it before the first allocation. */
  public void setSharedMemory(SharedMemory memory) {
    sharedMemory = memory;
  }

  /** Fills an empty pool with the slabs of an earlier process, and returns each run's pages. */
  public synchronized List<PagedBytes> inherit(
      List<ByteBuffer> inheritedSlabs, List<int[]> pagesOfRuns) {
    slabs = inheritedSlabs.toArray(ByteBuffer[]::new);
    freePages = new int[slabs.length << slabShift];
    referenceCounts = new int[freePages.length];
    for (int[] pages : pagesOfRuns) {
      for (int page : pages) {
        referenceCounts[page] = 1;
      }
    }
    for (int page = freePages.length - 1; page >= 0; page--) {
      if (referenceCounts[page] == 0) {
        freePages[freePageCount++] = page;
      }
    }
    return pagesOfRuns.stream().map(pages -> new PagedBytes(this, pages)).toList();
  }

  /** Returns how many of the first slabs are in shared memory. */
  public synchronized int getSharedSlabCount() {
    int count = 0;
    while (count < Math.min(slabs.length, firstPrivateSlabIndex) && slabs[count] != null) {
      count++;
    }
    return count;
  }

  public boolean areInFirstSlabs(int[] pages, int slabCount) {
    return Arrays.stream(pages).allMatch(page -> page >>> slabShift < slabCount);
  }

  public int getSlabBytes() {
    return 1 << (slabShift + pageShift);
  }

  /** Adds slabs until {@code byteCount} bytes are free. */
  public synchronized void ensureFree(long byteCount) {
    while ((long) freePageCount << pageShift < byteCount) {
      addSlab(reserveSlabIndex());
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

  private int reserveSlabIndex() {
    pendingSlabCount++;
    slabs = Arrays.copyOf(slabs, slabs.length + 1);
    return slabs.length - 1;
  }

  private void addSlab(int slabIndex) {
    ByteBuffer slab = allocateSlab(slabIndex);
    synchronized (this) {
      int firstPage = slabIndex << slabShift;
      int endPage = firstPage + (1 << slabShift);
      if (endPage > freePages.length) {
        freePages = Arrays.copyOf(freePages, Math.max(endPage, 2 * freePages.length));
        referenceCounts = Arrays.copyOf(referenceCounts, freePages.length);
      }
      for (int page = endPage - 1; page >= firstPage; page--) {
        freePages[freePageCount++] = page;
      }
      ByteBuffer[] updatedSlabs = slabs.clone();
      updatedSlabs[slabIndex] = slab;
      slabs = updatedSlabs;
      pendingSlabCount--;
    }
  }

  private ByteBuffer allocateSlab(int slabIndex) {
    SharedMemory memory = sharedMemory;
    if (memory != null) {
      try {
        return memory.allocate((long) slabIndex * getSlabBytes(), getSlabBytes());
      } catch (IOException e) {
        sharedMemory = null;
        LOG.warn(
            "Only {} bytes of the buffer will survive a restart: {}",
            (long) slabIndex * getSlabBytes(),
            e.toString());
      }
    }
    synchronized (this) {
      firstPrivateSlabIndex = Math.min(firstPrivateSlabIndex, slabIndex);
    }
    return ByteBuffer.allocateDirect(getSlabBytes());
  }
}
