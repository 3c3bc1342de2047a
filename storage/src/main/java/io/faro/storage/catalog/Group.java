package io.faro.storage.catalog;

import io.faro.core.placement.GroupPlacement;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A partition group's runs in a store. Guarded by the store lock. */
public final class Group {
  public final Shuffle shuffle;
  public final GroupPlacement placement;
  public final NavigableMap<Long, Run> runs = new TreeMap<>();
  public long storedBytes;
  long version;

  /** The version that set the single-copy mark, or 0 if it is clear. Needs no lock. */
  volatile long singleCopyVersion;

  /** The run that took the last append without sync. */
  public @Nullable Run lastRun;

  /** Sync appends have their own runs, so that they do not wait for earlier dirty data. */
  public @Nullable Run lastSyncRun;

  public Group(Shuffle shuffle, GroupPlacement placement) {
    this.shuffle = shuffle;
    this.placement = placement;
  }
}
