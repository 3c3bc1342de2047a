package io.faro.storage.catalog;

/** What the cache knows of a run. Guarded by the store lock, and changed only by the cache. */
public final class CacheEntry {
  /** The bytes that its group had in this store before the run. */
  public final long groupOffset;

  public CachePriority priority = CachePriority.EXPIRED;

  /** When a higher priority falls back to {@link CachePriority#EXPIRED}. */
  public long expiryNanos;

  /** The bytes of blocks that were returned to readers, from memory or from disk. */
  public long readBytes;

  CacheEntry(long groupOffset) {
    this.groupOffset = groupOffset;
  }
}
