package io.faro.storage;

import io.faro.core.ShuffleKey;
import io.faro.storage.DiskStatus.State;
import io.faro.storage.file.FileAccess;
import io.faro.storage.file.FileAccess.Mode;
import io.faro.storage.file.FileAccess.OpenFile;
import io.faro.storage.file.FileAccess.Space;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The health, space and segments of one data directory. Guarded by the store lock. */
final class Disk {
  static final String IDENTITY_FILE = "identity";

  private static final Logger LOG = LoggerFactory.getLogger(Disk.class);
  private static final String PROBE_FILE = "probe";
  private static final long MAX_RESERVE_BYTES = 1 << 30;
  private static final int TICKS_PER_PROBE = 20;

  /** A read is stalled after this many maintenance intervals, which is 2 s by default. */
  private static final int READ_STALL_TICKS = 4;

  /** A disk is stalled after this part of its timeout, which is also 2 s by default. */
  private static final int STALL_TIMEOUT_DIVISOR = 10;

  /** A disk is suspected of a hang after this part of its timeout, which is 4 s by default. */
  private static final int SUSPICION_TIMEOUT_DIVISOR = 5;

  final Path directory;
  final DiskIo io;
  final BandwidthMeter bandwidth;
  final Set<Segment> segments = new LinkedHashSet<>();

  /** Segments that may take more runs and are not being written. */
  final Set<Segment> idleSegments = new LinkedHashSet<>();

  /** The kind of each batch in progress. */
  final List<WriteKind> activeWrites = new ArrayList<>();

  long id;
  boolean added;
  boolean draining;

  /** The directory is locked and belongs to this server. */
  boolean identified;

  /** The directory is identified and recovered. */
  boolean attached;

  long storedBytes;
  long writingBytes;
  long lastBatchNumber;

  private final StoreContext context;
  private final FileAccess files;
  private volatile boolean failed;
  private volatile @Nullable Closeable directoryLock;
  private boolean hung;
  private boolean stalled;
  private boolean suspected;
  private Space space = new Space(0, 0);
  private boolean checking;
  private int ticksSinceFailure;

  Disk(StoreContext context, FileAccess files, Path directory) {
    this.context = context;
    this.files = files;
    this.directory = directory;
    this.bandwidth = new BandwidthMeter(4L * context.settings.runBytes());
    this.io = new DiskIo(context.platform, files, directory, this::handleFailure);
  }

  /** Needs no lock. */
  boolean isFailed() {
    return failed;
  }

  boolean isHung() {
    return hung;
  }

  /** Returns whether reads still wait for the disk, although it may be hung. */
  boolean isSuspected() {
    return suspected && !hung;
  }

  boolean isStalled() {
    return stalled;
  }

  boolean isWritable() {
    return attached && !failed && !hung && !draining;
  }

  /** Returns the space for flushes. It includes the reserve. */
  long getWritableBytes() {
    return isWritable() ? space.freeBytes() - writingBytes : 0;
  }

  /** Returns the space for reservations. */
  long getAdmissibleBytes() {
    return isWritable() ? Math.max(0, space.freeBytes() - getReserveBytes(space)) : 0;
  }

  boolean isMoreThanHalfFull() {
    return space.freeBytes() < space.capacityBytes() / 2;
  }

  void consumeSpace(long byteCount) {
    space = new Space(space.capacityBytes(), Math.max(0, space.freeBytes() - byteCount));
  }

  DiskStatus getStatus() {
    return new DiskStatus(
        directory, getState(), space.capacityBytes(), space.freeBytes(), storedBytes);
  }

  /** Returns a segment of {@code owner} for one batch. */
  Segment acquireSegment(@Nullable ShuffleKey owner) {
    for (Segment segment : idleSegments) {
      if (owner == null ? segment.owner == null : owner.equals(segment.owner)) {
        idleSegments.remove(segment);
        return segment;
      }
    }
    Segment segment = new Segment(this, context.platform.getRandom().nextLong(), owner);
    segments.add(segment);
    return segment;
  }

  /** Detects a hang, refreshes the free space, and probes a failed disk now and then. */
  void tick() {
    StorageSettings settings = context.settings;
    long ageTicks = io.advanceTick();
    long timeoutTicks =
        Math.max(1, settings.diskTimeout().dividedBy(settings.maintenanceInterval()));
    stalled = ageTicks * STALL_TIMEOUT_DIVISOR >= timeoutTicks;
    suspected = ageTicks * SUSPICION_TIMEOUT_DIVISOR >= timeoutTicks;
    boolean timedOut = ageTicks > timeoutTicks;
    context.lock.defer(io.detectReadStall(READ_STALL_TICKS));
    if (timedOut && !hung) {
      String reason = "has not completed an operation within " + settings.diskTimeout();
      LOG.warn("Data directory {} {}", directory, reason);
      context.lock.defer(io.reject(reason));
    } else if (hung && !timedOut) {
      LOG.info("Data directory {} responds again", directory);
      io.accept();
      markRunsReadable();
    }
    hung = timedOut;
    if (hung) {
      markUncachedRunsUnreadable();
    }
    if (attached && !hung && !checking && (!failed || ++ticksSinceFailure % TICKS_PER_PROBE == 0)) {
      checking = true;
      (failed
              ? probe().thenRun(() -> context.lock.run(this::markHealthy))
              : io.maintain(this::refreshSpace))
          .whenComplete((ignored, failure) -> context.lock.run(() -> checking = false));
    }
  }

  /** As {@link #probeWrites}, after checking that the disk is still mounted. */
  CompletableFuture<Void> probe() {
    return io.maintain(
            () -> {
              if (io.readFile(IDENTITY_FILE) == null) {
                throw new IOException("the identity file is missing");
              }
            })
        .thenCompose(ignored -> probeWrites());
  }

  /** Writes, syncs, reads and deletes a file. Needs no lock. */
  CompletableFuture<Void> probeWrites() {
    return io.maintain(
        () -> {
          Path path = directory.resolve(PROBE_FILE);
          ByteBuffer expected = ByteBuffer.allocate(Long.BYTES);
          expected.putLong(0, context.platform.getRandom().nextLong());
          io.delete(path);
          try (OpenFile file = io.open(path, Mode.WRITE)) {
            file.write(expected.duplicate(), 0);
            file.sync();
          }
          if (!expected.equals(io.readFile(PROBE_FILE))) {
            throw new IOException("the probe file differs from what was written");
          }
          io.delete(path);
        });
  }

  /** Blocks; call it with no lock held. It also replaces a lock from before a mount. */
  void lockDirectory() throws IOException {
    unlockDirectory();
    failed = false;
    directoryLock = io.lockDirectory();
    refreshSpace();
  }

  void close() {
    attached = false;
    context.lock.defer(io.close());
    context.lock.defer(this::unlockDirectory);
  }

  private void unlockDirectory() {
    try (Closeable ignored = directoryLock) {
      directoryLock = null;
    } catch (IOException e) {
      LOG.warn("Cannot unlock data directory {}", directory, e);
    }
  }

  private State getState() {
    if (!attached) {
      return State.MISSING;
    } else if (hung) {
      return State.HUNG;
    } else if (draining) {
      return storedBytes == 0 && activeWrites.isEmpty() && (failed || segments.isEmpty())
          ? State.DRAINED
          : State.DRAINING;
    } else if (failed) {
      return State.FAILED;
    }
    return getAdmissibleBytes() > 0 ? State.HEALTHY : State.FULL;
  }

  private void refreshSpace() throws IOException {
    Space current = io.getSpace();
    context.lock.run(
        () -> {
          if (attached && current.freeBytes() > space.freeBytes()) {
            context.reportSpaceFreed();
          }
          space = current;
        });
  }

  private void markHealthy() {
    LOG.info("Data directory {} passed its probe", directory);
    failed = false;
    markRunsReadable();
  }

  private void markRunsReadable() {
    segments.forEach(segment -> segment.runs.forEach(run -> run.unreadable = false));
    context.reportSpaceFreed();
  }

  /** The cached runs are moved to another disk, unless they are evicted first. */
  private void markUncachedRunsUnreadable() {
    int runCount = 0;
    for (Segment segment : segments) {
      for (Run run : segment.runs) {
        if (run.memory == null && !run.unreadable) {
          run.unreadable = true;
          runCount++;
        }
      }
    }
    if (runCount > 0) {
      context.reportDataLoss(runCount + " runs are in the hung data directory " + directory);
    }
  }

  /** Runs on the thread whose operation failed, with no lock held. */
  private void handleFailure(IOException failure, boolean writing) {
    boolean full = writing && isFull();
    context.lock.run(
        () -> {
          if (full) {
            consumeSpace(space.freeBytes());
          } else if (!failed) {
            failed = true;
            ticksSinceFailure = 0;
            reportFailure("failed: " + failure);
          }
        });
  }

  /** Java has no portable error code for a full file system. */
  private boolean isFull() {
    try {
      Space current = files.getSpace(directory);
      return current.freeBytes() <= getReserveBytes(current);
    } catch (IOException e) {
      return false;
    }
  }

  private void reportFailure(String reason) {
    if (storedBytes > 0) {
      context.reportDataLoss("data directory " + directory + " " + reason);
    } else {
      LOG.warn("Data directory {} {}", directory, reason);
    }
  }

  /** The space that reservations leave for compaction, checkpoints and estimation errors. */
  private static long getReserveBytes(Space space) {
    return Math.min(MAX_RESERVE_BYTES, space.capacityBytes() / 20);
  }
}
