package io.faro.storage.catalog;

import io.faro.core.ShuffleKey;
import io.faro.storage.context.StoreContext;
import io.faro.storage.disk.Disk;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The segments of each disk. Call it with the store lock held. */
public final class SegmentTable {
  private final StoreContext context;
  private final Map<Disk, Set<Segment>> segmentsByDisk = new HashMap<>();

  /** Segments that may take more runs and are not being written. */
  private final Set<Segment> appendableSegments = new LinkedHashSet<>();

  public SegmentTable(StoreContext context) {
    this.context = context;
  }

  public Set<Segment> getSegments(Disk disk) {
    return Collections.unmodifiableSet(segmentsByDisk.getOrDefault(disk, Set.of()));
  }

  public void add(Segment segment) {
    segmentsByDisk.computeIfAbsent(segment.getDisk(), disk -> new LinkedHashSet<>()).add(segment);
    segment.getDisk().segmentCount++;
    segment.setListed(true);
  }

  public void remove(Segment segment) {
    segmentsByDisk.getOrDefault(segment.getDisk(), new LinkedHashSet<>()).remove(segment);
    segment.getDisk().segmentCount--;
    segment.getDisk().freedBytes += segment.getLength();
    segment.setListed(false);
  }

  /** Forgets the segments of a disk that is detached. Their files stay. */
  public void removeAll(Disk disk) {
    appendableSegments.removeIf(segment -> segment.getDisk().equals(disk));
    getSegments(disk).forEach(segment -> segment.setListed(false));
    segmentsByDisk.remove(disk);
  }

  /** Returns a segment of {@code owner} on {@code disk} for one batch. */
  public Segment acquire(Disk disk, @Nullable ShuffleKey owner) {
    for (Segment segment : appendableSegments) {
      if (segment.getDisk().equals(disk) && Objects.equals(owner, segment.getOwner())) {
        appendableSegments.remove(segment);
        return segment;
      }
    }
    Segment segment = new Segment(disk, context.platform.getRandom().nextLong(), owner);
    add(segment);
    return segment;
  }

  /** Lets {@link #acquire} return {@code segment} for another batch. */
  public void markAppendable(Segment segment) {
    appendableSegments.add(segment);
  }

  /** Keeps {@link #acquire} from returning {@code segment}. */
  public void seal(Segment segment) {
    appendableSegments.remove(segment);
  }
}
