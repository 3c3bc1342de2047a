package io.faro.storage.disk;

import static java.util.Objects.requireNonNull;

import io.faro.storage.DiskStatus;
import io.faro.storage.DiskStatus.State;
import io.faro.storage.StorageSettings;
import io.faro.storage.context.StoreContext;
import io.faro.storage.file.FileAccess;
import io.faro.storage.file.FileAccess.Mode;
import io.faro.storage.file.FileAccess.OpenFile;
import io.faro.storage.file.FileAccess.Space;
import io.faro.storage.format.FileNames;
import io.faro.storage.format.IdentityFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The health and space of one data directory. Guarded by the store lock. */
public final class Disk {
  private static final Logger LOG = LoggerFactory.getLogger(Disk.class);
  private static final String PROBE_FILE = "probe";
  private static final long LARGE_DISK_RESERVE_BYTES = 1 << 30;

  /** Half of the reserve then holds the live runs of any segment, with its last batch. */
  private static final int SEGMENTS_PER_RESERVE = 4;

  private static final int TICKS_PER_PROBE = 20;

  /** A read is stalled after this many maintenance intervals, which is 2 s by default. */
  private static final int READ_STALL_TICKS = 4;

  /** A disk is stalled after this part of its timeout, which is also 2 s by default. */
  private static final int STALL_TIMEOUT_DIVISOR = 10;

  /** A disk is suspected of a hang after this part of its timeout, which is 4 s by default. */
  private static final int SUSPICION_TIMEOUT_DIVISOR = 5;

  /** Changes of a disk's health. Methods are called with the store lock held. */
  public interface Listener {
    /** A failed or hung disk works again. */
    void onReadable(Disk disk);

    /** Called at each maintenance tick while the disk is hung. */
    void onHung(Disk disk);
  }

  public final Path directory;
  public final DiskIo io;
  public final BandwidthMeter bandwidth;

  /** The kind of each batch in progress. */
  public final List<WriteKind> activeWrites = new ArrayList<>();

  public long id;
  public boolean added;
  public boolean draining;

  /** The directory is locked and belongs to this server. */
  boolean identified;

  /** The directory is identified and recovered. */
  public boolean attached;

  /** The identity file that the directory is known to have, together with its owner file. */
  volatile @Nullable IdentityFile storedIdentity;

  public long storedBytes;
  public int segmentCount;
  public long writingBytes;
  public long lastBatchNumber;

  private final StoreContext context;
  private final FileAccess files;
  private final Listener listener;
  private volatile @Nullable IdentityFile expectedIdentity;
  private volatile Path mountPoint;
  private volatile boolean failed;
  private volatile @Nullable Closeable directoryLock;
  private boolean hung;
  private boolean stalled;
  private boolean suspected;
  private Space space = new Space(0, 0);
  private boolean checking;
  private int ticksSinceFailure;

  Disk(StoreContext context, FileAccess files, Path directory, Listener listener) {
    this.context = context;
    this.listener = listener;
    this.files = files;
    this.directory = directory;
    this.mountPoint = directory;
    // The time of a small batch is that of its sync, which says little about bandwidth.
    long runBytes = context.settings.runBytes();
    this.bandwidth = new BandwidthMeter(4 * runBytes, Math.min(256 << 10, runBytes / 2));
    this.io = new DiskIo(context.platform, files, directory, this::handleFailure);
  }

  /** Needs no lock. */
  public boolean isFailed() {
    return failed;
  }

  public Path getMountPoint() {
    return mountPoint;
  }

  public boolean isHung() {
    return hung;
  }

  /** Returns whether reads still wait for the disk, although it may be hung. */
  boolean isSuspected() {
    return suspected && !hung;
  }

  boolean isStalled() {
    return stalled;
  }

  public boolean isWritable() {
    return attached && !failed && !hung && !draining && isBound();
  }

  /**
   * Returns the space for a batch. Flushes leave half of the reserve to compaction, which could
   * otherwise never free space on a full disk, and compaction leaves a quarter to checkpoints.
   */
  public long getWritableBytes(WriteKind kind, boolean useWholeReserve) {
    long keptBytes =
        useWholeReserve ? 0 : getReserveBytes(space) / (kind == WriteKind.RELOCATION ? 4 : 2);
    return isWritable() ? Math.max(0, space.freeBytes() - keptBytes) - writingBytes : 0;
  }

  /** Returns the length from which a segment takes no more batches. */
  public long getMaxSegmentBytes() {
    return Math.min(context.settings.segmentBytes(), getReserveBytes(space) / SEGMENTS_PER_RESERVE);
  }

  /** Returns the space for reservations. */
  public long getAdmissibleBytes() {
    return isWritable() ? Math.max(0, space.freeBytes() - getReserveBytes(space)) : 0;
  }

  public void startWrite(WriteKind kind) {
    activeWrites.add(kind);
    io.readQueue.setGroupCommitActive(activeWrites.contains(WriteKind.SYNC));
  }

  public void finishWrite(WriteKind kind) {
    activeWrites.remove(kind);
    io.readQueue.setGroupCommitActive(activeWrites.contains(WriteKind.SYNC));
  }

  public void consumeSpace(long byteCount) {
    space = new Space(space.capacityBytes(), Math.max(0, space.freeBytes() - byteCount));
  }

  DiskStatus getStatus(boolean storeFull) {
    return new DiskStatus(
        directory, getState(storeFull), space.capacityBytes(), space.freeBytes(), storedBytes);
  }

  /** Detects a hang, refreshes the free space, and probes a failed disk now and then. */
  public void tick() {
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
      listener.onReadable(this);
    }
    hung = timedOut;
    if (hung) {
      listener.onHung(this);
    }
    boolean probeDue = (failed || !isBound()) && ++ticksSinceFailure % TICKS_PER_PROBE == 0;
    if (attached && !hung && !checking && (probeDue || !failed)) {
      checking = true;
      (probeDue
              ? probe().thenRun(() -> context.lock.run(this::markHealthy))
              : io.submitMaintenanceTask(this::refreshSpace))
          .whenComplete((ignored, failure) -> context.lock.run(() -> checking = false));
    }
  }

  /** As {@link #probeWrites}, after checking the identity file or writing one that is due. */
  public CompletableFuture<Void> probe() {
    return io.submitMaintenanceTask(isBound() ? this::checkMounted : this::storeIdentity)
        .thenCompose(ignored -> probeWrites());
  }

  /**
   * Fails the disk if its identity file is gone, because writes then reach the file system below
   * its mount point. Blocks; call it with no lock held.
   */
  public void checkMounted() throws IOException {
    try {
      io.open(directory.resolve(FileNames.IDENTITY), Mode.READ).close();
    } catch (NoSuchFileException e) {
      IOException failure = new IOException("the identity file is missing", e);
      handleFailure(failure, false);
      throw failure;
    }
  }

  /** Stores {@code identity}. If that fails, each later probe tries again. */
  CompletableFuture<Void> writeIdentity(IdentityFile identity) {
    expectedIdentity = identity;
    return io.submitMaintenanceTask(this::storeIdentity);
  }

  /** Writes, syncs, reads and deletes a file. Needs no lock. */
  public CompletableFuture<Void> probeWrites() {
    return io.submitMaintenanceTask(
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
    storedIdentity = null;
    failed = false;
    directoryLock = io.lockDirectory();
    mountPoint = files.findMountPoint(directory);
    refreshSpace();
  }

  public void close() {
    attached = false;
    context.lock.defer(io.close());
    context.lock.defer(this::unlockDirectory);
  }

  /** Returns whether the directory names this disk and its owner, as it must before any block. */
  private boolean isBound() {
    IdentityFile stored = storedIdentity;
    IdentityFile expected = expectedIdentity;
    return stored != null
        && expected != null
        && stored.diskId() == expected.diskId()
        && stored.getOwner().equals(expected.getOwner());
  }

  private void storeIdentity() throws IOException {
    IdentityFile identity = requireNonNull(expectedIdentity);
    if (identity.equals(storedIdentity)) {
      return;
    }
    if (identity.isAssigned()) {
      io.open(directory.resolve(FileNames.formatOwnerName(identity.getOwner())), Mode.WRITE)
          .close();
    }
    io.replaceFile(FileNames.IDENTITY, identity.encode());
    storedIdentity = identity;
  }

  private void unlockDirectory() {
    try (Closeable ignored = directoryLock) {
      directoryLock = null;
    } catch (IOException e) {
      LOG.warn("Cannot unlock data directory {}", directory, e);
    }
  }

  private State getState(boolean storeFull) {
    if (!attached) {
      return State.MISSING;
    } else if (hung) {
      return State.HUNG;
    } else if (draining) {
      return storedBytes == 0 && activeWrites.isEmpty() && (failed || segmentCount == 0)
          ? State.DRAINED
          : State.DRAINING;
    } else if (failed) {
      return State.FAILED;
    }
    return getAdmissibleBytes() > 0 && !storeFull ? State.HEALTHY : State.FULL;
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
    listener.onReadable(this);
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
  private long getReserveBytes(Space current) {
    return Math.min(
        current.capacityBytes() / 20,
        Math.max(LARGE_DISK_RESERVE_BYTES, SEGMENTS_PER_RESERVE * context.settings.segmentBytes()));
  }
}
