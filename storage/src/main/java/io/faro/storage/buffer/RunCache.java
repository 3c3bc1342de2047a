package io.faro.storage.buffer;

import static java.util.Objects.requireNonNull;

import io.faro.storage.catalog.CacheEntry;
import io.faro.storage.catalog.CachePriority;
import io.faro.storage.catalog.Run;
import io.faro.storage.context.StoreContext;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The priorities of runs, and the order in which flushed runs leave the buffer. See
 * journal/cache-policy.md. Call it with the store lock held.
 */
public final class RunCache {
  /**
   * Lower priorities first. Primary runs go from the end of their group, so each group keeps an
   * equal number of bytes. Unlike an order by age, that keeps a steady share of a load that does
   * not fit. Secondary runs go from the start, which keeps what the primary server drops first.
   * Standby runs go newest first, because they are read last.
   */
  public static final Comparator<Run> EVICTION_ORDER =
      Comparator.<Run, CachePriority>comparing(run -> run.getCacheEntry().priority)
          .thenComparingLong(run -> -getRank(run))
          .thenComparingLong(run -> -run.getId());

  /** Bounds the memory that a shuffle takes if it is never read. */
  private static final Duration MAX_UNREAD_TIME = Duration.ofMinutes(15);

  /** Ends the priority of a partly read run. Blocks of failed attempts are never read. */
  private static final Duration MAX_TIME_BETWEEN_READS = Duration.ofSeconds(30);

  private final StoreContext context;

  /** The runs that have not expired, in memory or not. */
  private final Set<Run> unreadRuns = new LinkedHashSet<>();

  /** The flushed runs in memory. */
  private final NavigableSet<Run> cachedRuns = new TreeSet<>(EVICTION_ORDER);

  private long cachedBytes;
  private long retainedBytes;

  RunCache(StoreContext context) {
    this.context = context;
  }

  /** Returns the memory of the flushed runs whose priority is retained. */
  public long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns the flushed runs in memory, in reverse eviction order. */
  public List<Run> listRuns() {
    return List.copyOf(cachedRuns.descendingSet());
  }

  /**
   * Returns about {@code maxBytes} of the retained runs in memory, dirty or not, in the order in
   * which they will probably be read: those whose reading has begun, then the oldest.
   */
  public List<Run> listNextReadRuns(long maxBytes) {
    List<Run> runs =
        unreadRuns.stream()
            .filter(run -> run.getCacheEntry().priority.isRetained() && run.getMemory() != null)
            .sorted(
                Comparator.<Run, Boolean>comparing(run -> run.getCacheEntry().readBytes == 0)
                    .thenComparingLong(Run::getId))
            .toList();
    return takeBytes(runs, maxBytes);
  }

  /** Returns the shortest prefix of the buffered {@code runs} that has {@code minBytes}, or all. */
  public static List<Run> takeBytes(List<Run> runs, long minBytes) {
    int count = 0;
    for (long byteCount = 0; count < runs.size() && byteCount < minBytes; count++) {
      byteCount += getMemoryBytes(runs.get(count));
    }
    return runs.subList(0, count);
  }

  public void setPriority(Run run, CachePriority priority) {
    boolean cached = remove(run);
    CacheEntry entry = run.getCacheEntry();
    entry.priority = priority;
    if (priority == CachePriority.EXPIRED) {
      unreadRuns.remove(run);
    } else {
      unreadRuns.add(run);
      Duration lifetime = entry.readBytes == 0 ? MAX_UNREAD_TIME : MAX_TIME_BETWEEN_READS;
      entry.expiryNanos = context.platform.getNanoTime() + lifetime.toNanos();
    }
    if (cached) {
      add(run);
    }
  }

  /** Counts {@code byteCount} bytes of {@code run} as returned to a reader. */
  public void recordRead(Run run, int byteCount) {
    CacheEntry entry = run.getCacheEntry();
    entry.readBytes += byteCount;
    entry.expiryNanos = context.platform.getNanoTime() + MAX_TIME_BETWEEN_READS.toNanos();
    if (entry.priority != CachePriority.EXPIRED
        && entry.readBytes >= run.getSummary().dataBytes()) {
      setPriority(run, CachePriority.EXPIRED);
    }
  }

  public void expirePriorities() {
    long nowNanos = context.platform.getNanoTime();
    unreadRuns.stream()
        .filter(run -> nowNanos - run.getCacheEntry().expiryNanos > 0)
        .toList()
        .forEach(run -> setPriority(run, CachePriority.EXPIRED));
  }

  /** Returns the memory that may be evicted to load the standby run {@code run}. */
  public long computeReplaceableBytes(Run run) {
    return cachedBytes
        - retainedBytes
        + cachedRuns.headSet(run, false).descendingSet().stream()
            .takeWhile(other -> other.getCacheEntry().priority.isRetained())
            .mapToLong(RunCache::getMemoryBytes)
            .sum();
  }

  /** Adds a flushed run that is in memory. */
  void add(Run run) {
    cachedRuns.add(run);
    countBytes(run, getMemoryBytes(run));
  }

  /** Call it before {@code run} loses its memory. A standby run may be loaded again. */
  void recordEviction(Run run) {
    remove(run);
    if (run.isDeleted() || run.getCacheEntry().priority != CachePriority.STANDBY) {
      setPriority(run, CachePriority.EXPIRED);
    }
  }

  @Nullable Run findVictim() {
    return cachedRuns.isEmpty() ? null : cachedRuns.first();
  }

  boolean remove(Run run) {
    boolean removed = cachedRuns.remove(run);
    if (removed) {
      countBytes(run, -getMemoryBytes(run));
    }
    return removed;
  }

  private void countBytes(Run run, long byteCount) {
    cachedBytes += byteCount;
    retainedBytes += run.getCacheEntry().priority.isRetained() ? byteCount : 0;
  }

  /** Within a priority, the highest rank is evicted first. */
  private static long getRank(Run run) {
    CacheEntry entry = run.getCacheEntry();
    long endOffset = entry.groupOffset + run.getSummary().dataBytes();
    return switch (entry.priority) {
      case EXPIRED -> -run.getId();
      case SECONDARY -> -endOffset;
      case STANDBY -> run.getId();
      case PRIMARY -> endOffset;
    };
  }

  private static long getMemoryBytes(Run run) {
    return requireNonNull(run.getMemory()).bytes.getAllocatedBytes();
  }
}
