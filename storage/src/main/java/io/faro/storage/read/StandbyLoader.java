package io.faro.storage.read;

import static java.util.Objects.requireNonNull;

import io.faro.storage.GroupKey;
import io.faro.storage.buffer.PinnedRun;
import io.faro.storage.buffer.RunBuffer;
import io.faro.storage.catalog.CachePriority;
import io.faro.storage.catalog.Catalog;
import io.faro.storage.catalog.Group;
import io.faro.storage.catalog.Run;
import io.faro.storage.catalog.Shuffle;
import io.faro.storage.context.StoreContext;
import io.faro.storage.disk.Disk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Keeps in memory the groups whose cached copy is on a restarting peer. It loads their runs oldest
 * first, into memory that no primary run needs and while their disk is idle. See
 * journal/cache-policy.md. Call it with the store lock held.
 */
public final class StandbyLoader {
  /** Loads leave this part of the buffer unused, or the next pushes would evict them. */
  private static final int MARGIN_DIVISOR = 32;

  private final StoreContext context;
  private final Catalog catalog;
  private final RunBuffer buffer;
  private final Map<Integer, List<Run>> runsByPeerId = new LinkedHashMap<>();
  private final Map<Disk, RunLoad> loadsByDisk = new LinkedHashMap<>();

  /** The standby runs, in memory or not. */
  private final Set<Run> standbyRuns = new TreeSet<>(Comparator.comparingLong(Run::getId));

  public StandbyLoader(StoreContext context, Catalog catalog, RunBuffer buffer) {
    this.context = context;
    this.catalog = catalog;
    this.buffer = buffer;
  }

  /** Replaces the groups that this store caches for the server {@code peerId}. */
  public void setGroups(int peerId, List<GroupKey> groups) {
    for (Run run : runsByPeerId.getOrDefault(peerId, List.of())) {
      if (standbyRuns.remove(run) && isStandby(run)) {
        buffer
            .getCache()
            .setPriority(
                run, run.getMemory() == null ? CachePriority.EXPIRED : CachePriority.SECONDARY);
      }
    }
    List<Run> runs = new ArrayList<>();
    for (GroupKey key : groups) {
      Shuffle shuffle = catalog.findShuffle(key.getShuffle());
      Group group = shuffle == null ? null : shuffle.groups.get(key.placement());
      if (group != null) {
        group.getRuns().stream().filter(StandbyLoader::canStandBy).forEach(runs::add);
      }
    }
    runs.forEach(run -> buffer.getCache().setPriority(run, CachePriority.STANDBY));
    standbyRuns.addAll(runs);
    runsByPeerId.put(peerId, runs);
    startLoads();
  }

  public boolean isLoading() {
    return !loadsByDisk.isEmpty();
  }

  public void tick() {
    standbyRuns.removeIf(run -> !isStandby(run));
    runsByPeerId.values().removeIf(runs -> runs.stream().noneMatch(StandbyLoader::isStandby));
    startLoads();
  }

  private void startLoads() {
    if (context.overlapping) {
      return;
    }
    for (Run run : standbyRuns) {
      if (!isLoadable(run)) {
        continue;
      }
      Disk disk = requireNonNull(run.getSegment()).getDisk();
      if (!loadsByDisk.containsKey(disk)) {
        if (!hasMemoryFor(run)) {
          return;
        }
        RunLoad load = new RunLoad(context, buffer, PinnedRun.pin(run, buffer));
        loadsByDisk.put(disk, load);
        continueLoad(load);
      }
    }
  }

  private boolean hasMemoryFor(Run run) {
    long neededBytes =
        run.getRecordBytes()
            + (long) Long.BYTES * run.getSummary().blockCount()
            + context.settings.bufferBytes() / MARGIN_DIVISOR;
    return buffer.hasFreeBytes(neededBytes - buffer.getCache().computeReplaceableBytes(run));
  }

  private void continueLoad(RunLoad load) {
    Disk disk = requireNonNull(load.pin.getDisk());
    if (!isCurrent(load)) {
      endLoad(load, false);
    } else {
      context.lock.defer(() -> submitStep(disk, load));
    }
  }

  private void submitStep(Disk disk, RunLoad load) {
    disk.io
        .submitWhenIdle(load::readNextPart)
        .finished()
        .whenComplete(
            (complete, failure) ->
                context.lock.run(
                    () -> {
                      if (failure != null) {
                        // The run is left to be read from its disk.
                        standbyRuns.remove(load.pin.run());
                        endLoad(load, false);
                      } else if (complete) {
                        endLoad(load, isCurrent(load));
                        startLoads();
                      } else {
                        continueLoad(load);
                      }
                    }));
  }

  private void endLoad(RunLoad load, boolean succeeded) {
    if (succeeded) {
      buffer.addCached(load.pin.run(), load.memory);
    } else {
      buffer.release(load.memory);
    }
    load.pin.unpin(buffer);
    loadsByDisk.remove(load.pin.getDisk());
  }

  private static boolean isCurrent(RunLoad load) {
    Run run = load.pin.run();
    return isLoadable(run) && Objects.equals(load.pin.segment(), run.getSegment());
  }

  private static boolean isLoadable(Run run) {
    return isStandby(run)
        && run.getMemory() == null
        && run.getSegment() != null
        && run.isSafeCopy()
        && run.getCorruptEntries().isEmpty();
  }

  /** A deleted run has expired. */
  private static boolean isStandby(Run run) {
    return run.getCacheEntry().priority == CachePriority.STANDBY;
  }

  private static boolean canStandBy(Run run) {
    return !run.getCacheEntry().priority.isRetained()
        && run.getCacheEntry().readBytes < run.getSummary().dataBytes();
  }
}
