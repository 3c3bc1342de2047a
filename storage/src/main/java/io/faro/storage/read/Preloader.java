package io.faro.storage.read;

import static java.util.Objects.requireNonNull;

import io.faro.core.Limits;
import io.faro.core.block.AttemptSet;
import io.faro.storage.buffer.PinnedRun;
import io.faro.storage.buffer.RunBuffer;
import io.faro.storage.catalog.Run;
import io.faro.storage.catalog.SegmentFiles;
import io.faro.storage.catalog.SegmentTable;
import io.faro.storage.context.StoreContext;
import io.faro.storage.disk.Disk;
import io.faro.storage.disk.DiskSet;
import io.faro.storage.format.CorruptDataException;
import io.faro.storage.format.RecordHeader;
import io.faro.storage.memory.PagedBytes;
import io.faro.storage.memory.RunMemory;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the newest stored runs back into the buffer's cache while their disk is idle. In an upgrade
 * they are then in memory again before their other replica restarts; see journal/warm-replicas.md.
 * Call it with the store lock held.
 */
public final class Preloader {
  /** One step reads this fraction of a full run, which bounds how long it delays other work. */
  private static final int STEPS_PER_RUN = 64;

  private static final BlockFilter ALL_BLOCKS =
      new BlockFilter(List.of(0, Limits.MAX_PARTITIONS), AttemptSet.ALL);

  private final StoreContext context;
  private final RunBuffer buffer;
  private final DiskSet disks;
  private final SegmentTable segments;
  private final Map<Disk, DiskQueue> queuesByDisk = new LinkedHashMap<>();

  public Preloader(StoreContext context, RunBuffer buffer, DiskSet disks, SegmentTable segments) {
    this.context = context;
    this.buffer = buffer;
    this.disks = disks;
    this.segments = segments;
  }

  /** Queues as many runs as fit in half of the buffer. The other half is for dirty runs. */
  public void queueNewestRuns() {
    long remainingBytes = context.settings.bufferBytes() / 2;
    List<Run> newestFirst =
        disks.getDisks().stream()
            .flatMap(disk -> segments.getSegments(disk).stream())
            .flatMap(segment -> segment.getRuns().stream())
            .sorted(Comparator.comparingLong(run -> -run.getId()))
            .toList();
    for (Run run : newestFirst) {
      remainingBytes -= computeMemoryBytes(run);
      if (remainingBytes < 0) {
        break;
      }
      queuesByDisk
          .computeIfAbsent(requireNonNull(run.getSegment()).getDisk(), DiskQueue::new)
          .runs
          .add(run);
    }
  }

  /** Continues on each disk that has become idle. */
  public void tick() {
    queuesByDisk.values().forEach(DiskQueue::startStep);
  }

  private long computeMemoryBytes(Run run) {
    return buffer.getPool().roundUp(run.getRecordBytes() + 8L * run.getSummary().blockCount());
  }

  private final class DiskQueue {
    final Disk disk;
    final Deque<Run> runs = new ArrayDeque<>();
    @Nullable RunLoad currentLoad;
    boolean stepInProgress;

    DiskQueue(Disk disk) {
      this.disk = disk;
    }

    void startStep() {
      if (stepInProgress) {
        return;
      }
      if (currentLoad != null && !isLoadable(currentLoad.pin)) {
        endLoad(currentLoad, false);
      }
      if (!disk.io.isIdle()) {
        return;
      }
      while (currentLoad == null && !runs.isEmpty()) {
        Run run = runs.remove();
        if (isLoadable(run) && buffer.hasFreeBytes(computeMemoryBytes(run))) {
          currentLoad = new RunLoad(PinnedRun.pin(run, buffer));
        }
      }
      RunLoad load = currentLoad;
      if (load != null) {
        stepInProgress = true;
        context.lock.defer(() -> submitStep(load));
      }
    }

    /** After a failure, the run is left to be read from its disk. */
    private void submitStep(RunLoad load) {
      disk.io
          .submit(disk.io.readers, load::readNextPart)
          .finished()
          .whenComplete(
              (complete, failure) ->
                  context.lock.run(
                      () -> {
                        stepInProgress = false;
                        if (failure != null || complete) {
                          endLoad(load, failure == null && isLoadable(load.pin));
                        }
                        startStep();
                      }));
    }

    private void endLoad(RunLoad load, boolean succeeded) {
      if (succeeded) {
        buffer.addCached(load.pin.run(), load.memory);
      } else {
        buffer.release(load.memory);
      }
      load.pin.unpin(buffer);
      currentLoad = null;
    }

    private boolean isLoadable(PinnedRun pin) {
      return isLoadable(pin.run()) && Objects.equals(pin.segment(), pin.run().getSegment());
    }

    private boolean isLoadable(Run run) {
      return run.getSegment() != null
          && run.getSegment().getDisk().equals(disk)
          && run.getMemory() == null
          && !run.isDeleted()
          && !run.isUnreadable()
          && run.getCorruptEntries().isEmpty()
          && !disk.isFailed()
          && !disk.isHung();
    }
  }

  /** The reads of one run. Its steps run on the disk's threads, one at a time and with no lock. */
  private final class RunLoad {
    final PinnedRun pin;
    final RunMemory memory =
        new RunMemory(new PagedBytes(buffer.getPool()), context.platform.getNanoTime());
    private final Deque<Selection> remainingParts = new ArrayDeque<>();
    private @Nullable Selection allEntries;

    RunLoad(PinnedRun pin) {
      this.pin = pin;
    }

    /** Returns whether {@link #memory} now holds the whole run. */
    boolean readNextPart() throws IOException {
      try (SegmentFiles files = new SegmentFiles(true)) {
        if (allEntries == null) {
          allEntries = selectAllEntries(files);
          remainingParts.addAll(allEntries.split(context.settings.runBytes() / STEPS_PER_RUN));
        }
        appendBlocks(remainingParts.remove(), files);
        if (remainingParts.isEmpty()) {
          appendIndex(allEntries, files);
        }
        return remainingParts.isEmpty();
      }
    }

    private Selection selectAllEntries(SegmentFiles files) throws IOException {
      Selection entries =
          new IndexSearch(context, new RunPartCache(0), files, pin)
              .select(ALL_BLOCKS, 0, 0, Integer.MAX_VALUE);
      if (entries.size() != pin.run().getSummary().blockCount()) {
        throw new CorruptDataException("the index of " + pin.run() + " lacks entries");
      }
      return entries;
    }

    /** Verifies the checksums, because reads from the buffer do not. */
    private void appendBlocks(Selection part, SegmentFiles files) throws IOException {
      int byteCount = part.getByteCount();
      ByteBuf blocks = context.allocator.directBuffer(byteCount, byteCount);
      try {
        ByteBuffer view = blocks.nioBuffer(0, byteCount).slice();
        if (new BlockLoader(context).load(part, files, false, view, 0) != byteCount) {
          throw new CorruptDataException(pin.run() + " has a corrupt block");
        }
        append(view);
      } finally {
        blocks.release();
      }
    }

    private void appendIndex(Selection entries, SegmentFiles files) throws IOException {
      ByteBuffer index = ByteBuffer.allocate(pin.run().getIndexBytes());
      files.read(requireNonNull(pin.segment()), pin.segmentOffset() + RecordHeader.BYTES, index);
      int indexEnd = append(index) + index.capacity();
      append(ByteBuffer.allocate(-indexEnd & (Long.BYTES - 1)));
      ByteBuffer locations = ByteBuffer.allocate(entries.size() * Long.BYTES);
      for (int entry = 0; entry < entries.size(); entry++) {
        locations.putInt(entries.getDataOffset(entry)).putInt(entries.getBlockLength(entry));
      }
      memory.locationsOffset = append(locations);
    }

    /** Appends the whole capacity of {@code source}, and returns its offset. */
    private int append(ByteBuffer source) {
      int byteCount = source.clear().capacity();
      buffer.getPool().preallocate(byteCount);
      int offset = memory.bytes.extend(byteCount);
      memory.bytes.write(offset, source, 0, byteCount);
      return offset;
    }
  }
}
