package io.faro.storage.buffer;

import static java.util.Objects.requireNonNull;

import io.faro.storage.catalog.CacheEntry;
import io.faro.storage.catalog.CachePriority;
import io.faro.storage.catalog.Run;
import io.faro.storage.context.StoreContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The priorities of runs, and the order in which flushed runs leave the buffer. See
 * journal/cache-policy.md. Call it with the store lock held.
 */
public final class RunCache {
  /**
   * Lower priorities first. Standby runs then go newest first, because they are read last. Primary
   * runs go by their end offset in their group, so each group keeps an equal number of bytes.
   * Unlike an order by age, that keeps a steady share of a load that does not fit.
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

  /** The runs whose priority is not spare, in memory or not. */
  private final Set<Run> prioritizedRuns = new LinkedHashSet<>();

  /** The flushed runs in memory: the spare ones in insertion order, and the others. */
  private final Set<Run> spareRuns = new LinkedHashSet<>();

  private final Set<Run> retainedRuns = new TreeSet<>(EVICTION_ORDER);
  private long spareBytes;
  private long retainedBytes;

  RunCache(StoreContext context) {
    this.context = context;
  }

  /** Returns the memory of the flushed runs whose priority is spare. */
  public long getSpareBytes() {
    return spareBytes;
  }

  /** Returns the memory of the flushed runs whose priority is not spare. */
  public long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns the flushed runs in memory, in reverse eviction order. */
  public List<Run> listRuns() {
    List<Run> runs = new ArrayList<>(spareRuns);
    runs.addAll(retainedRuns);
    Collections.reverse(runs);
    return runs;
  }

  /** Returns the runs in memory, dirty or not, whose priority is not spare, oldest first. */
  public List<Run> listUnreadRuns() {
    return prioritizedRuns.stream()
        .filter(run -> run.getMemory() != null)
        .sorted(Comparator.comparingLong(Run::getId))
        .toList();
  }

  public void setPriority(Run run, CachePriority priority) {
    boolean cached = remove(run);
    CacheEntry entry = run.getCacheEntry();
    entry.priority = priority;
    if (priority == CachePriority.SPARE) {
      prioritizedRuns.remove(run);
    } else {
      prioritizedRuns.add(run);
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
    if (entry.priority != CachePriority.SPARE && entry.readBytes >= run.getSummary().dataBytes()) {
      setPriority(run, CachePriority.SPARE);
    }
  }

  public void expirePriorities() {
    long nowNanos = context.platform.getNanoTime();
    prioritizedRuns.stream()
        .filter(run -> nowNanos - run.getCacheEntry().expiryNanos > 0)
        .toList()
        .forEach(run -> setPriority(run, CachePriority.SPARE));
  }

  /** Returns the memory that may be evicted to load the standby run {@code run}. */
  public long computeReplaceableBytes(Run run) {
    return spareBytes
        + retainedRuns.stream()
            .takeWhile(other -> EVICTION_ORDER.compare(other, run) < 0)
            .mapToLong(RunCache::getMemoryBytes)
            .sum();
  }

  /** Adds a flushed run that is in memory. */
  void add(Run run) {
    if (run.getCacheEntry().priority == CachePriority.SPARE) {
      spareRuns.add(run);
      spareBytes += getMemoryBytes(run);
    } else {
      retainedRuns.add(run);
      retainedBytes += getMemoryBytes(run);
    }
  }

  /** Call it before {@code run} loses its memory. A standby run may be loaded again. */
  void recordEviction(Run run) {
    remove(run);
    if (run.isDeleted() || run.getCacheEntry().priority == CachePriority.PRIMARY) {
      setPriority(run, CachePriority.SPARE);
    }
  }

  @Nullable Run findVictim() {
    Set<Run> runs = spareRuns.isEmpty() ? retainedRuns : spareRuns;
    return runs.isEmpty() ? null : runs.iterator().next();
  }

  private boolean remove(Run run) {
    if (spareRuns.remove(run)) {
      spareBytes -= getMemoryBytes(run);
    } else if (retainedRuns.remove(run)) {
      retainedBytes -= getMemoryBytes(run);
    } else {
      return false;
    }
    return true;
  }

  private static long getRank(Run run) {
    CacheEntry entry = run.getCacheEntry();
    return entry.priority == CachePriority.PRIMARY
        ? entry.groupOffset + run.getSummary().dataBytes()
        : 0;
  }

  private static long getMemoryBytes(Run run) {
    return requireNonNull(run.getMemory()).bytes.getAllocatedBytes();
  }
}
