package io.faro.storage.disk;

import io.faro.core.Limits;
import io.faro.storage.DiskStatus;
import io.faro.storage.ServerIdentity;
import io.faro.storage.StorageException;
import io.faro.storage.context.StorageFutures;
import io.faro.storage.context.StoreContext;
import io.faro.storage.file.DirectoryLockedException;
import io.faro.storage.file.FileAccess;
import io.faro.storage.format.IdentityFile;
import io.faro.storage.format.IdentityFile.DiskEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The disks of a store and their identity files. Call it with the store lock held. */
public final class DiskSet {
  private final StoreContext context;
  private final FileAccess files;
  private final Disk.Listener listener;
  private final List<Disk> disks = new ArrayList<>();
  private ServerIdentity identity = ServerIdentity.UNASSIGNED;
  private long generation;

  public DiskSet(StoreContext context, FileAccess files, Disk.Listener listener) {
    this.listener = listener;
    this.context = context;
    this.files = files;
  }

  public List<Disk> getDisks() {
    return disks;
  }

  public ServerIdentity getIdentity() {
    return identity;
  }

  /** Returns whether a disk that was in use is absent, and was neither replaced nor drained. */
  public boolean hasMissingDisk() {
    return disks.stream().anyMatch(disk -> disk.id != 0 && !disk.attached && !disk.draining);
  }

  public long getAdmissibleBytes() {
    long byteCount = 0;
    for (Disk disk : disks) {
      byteCount += disk.getAdmissibleBytes();
    }
    return byteCount;
  }

  /** Returns the bytes of blocks that still fit. A ninth is left for indexes and padding. */
  public long getBlockCapacityBytes() {
    return getAdmissibleBytes() / 9 * 8;
  }

  /**
   * Returns whether disk space keeps pushes out once {@code dirtyBytes} are flushed. Flow control
   * needs room for a large push and its own reserve, which is at most an eighth of the buffer.
   */
  public boolean isFull(long dirtyBytes) {
    long bufferBytes = context.settings.bufferBytes();
    long capacityBytes = getBlockCapacityBytes();
    long neededBytes = bufferBytes / 8 + Math.min(Limits.MAX_PUSH_BYTES, bufferBytes / 4);
    return capacityBytes < bufferBytes && capacityBytes - dirtyBytes < neededBytes;
  }

  public List<DiskStatus> listStatuses(long dirtyBytes) {
    boolean full = isFull(dirtyBytes);
    return disks.stream().map(disk -> disk.getStatus(full)).toList();
  }

  public boolean isAnySuspected() {
    return disks.stream().anyMatch(Disk::isSuspected);
  }

  /** Returns whether a group commit is in progress while every writable disk is stalled. */
  public boolean isSyncStalled() {
    boolean syncing = false;
    for (Disk disk : disks) {
      if (disk.isWritable() && !disk.isStalled()) {
        return false;
      }
      syncing |= disk.activeWrites.contains(WriteKind.SYNC);
    }
    return syncing;
  }

  public long getBytesPerSecond() {
    long bytesPerSecond = 0;
    for (Disk disk : disks) {
      bytesPerSecond += disk.isWritable() ? disk.bandwidth.getBytesPerSecond() : 0;
    }
    return bytesPerSecond;
  }

  public String describe() {
    return disks.stream()
        .map(disk -> disk.directory + " is " + disk.getStatus(false).state())
        .toList()
        .toString();
  }

  /** Records a disk's I/O failure at startup. Any other failure must stop the server. */
  public static void recordProblem(StorageException failure, List<String> problems) {
    Throwable cause = failure.getCause();
    if (cause instanceof DirectoryLockedException
        || !(cause == null || cause instanceof IOException)) {
      throw failure;
    }
    problems.add(failure.getMessage());
  }

  public @Nullable Disk find(Path directory) {
    return disks.stream().filter(disk -> disk.directory.equals(directory)).findAny().orElse(null);
  }

  public Disk create(Path directory) {
    Disk disk = new Disk(context, files, directory, listener);
    disks.add(disk);
    return disk;
  }

  public void remove(Disk disk) {
    disks.remove(disk);
    disk.close();
  }

  /**
   * Locks and identifies the configured directories and those that were added earlier. Returns the
   * usable disks, and appends to {@code problems} why the others are not.
   */
  public CompletableFuture<List<Disk>> open(List<String> problems) {
    return inspectAll(context.settings.directories(), problems)
        .thenCompose(configured -> context.lock.call(() -> inspectAdded(configured, problems)))
        .thenApply(inspections -> context.lock.call(() -> identifyDisks(inspections, problems)));
  }

  /** Locks and reads a directory. With {@code create}, an absent one is created first. */
  public CompletableFuture<Inspection> inspect(Disk disk, boolean create) {
    return disk.io.submit(disk.io.maintenance, () -> Inspection.read(disk, create)).result();
  }

  /**
   * Gives an inspected disk its id. Throws unless it is empty or this server's, or if it is a
   * clone.
   */
  public void adopt(Inspection inspection) {
    IdentityFile file = inspection.identity();
    Disk disk = inspection.disk();
    inspection.owners().forEach(owner -> checkIdentity(owner, disk.directory.toString()));
    if (file == null) {
      if (inspection.hasSegments() && inspection.owners().isEmpty()) {
        throw new StorageException(
            "data directory %s has segments but no readable identity, so they may be another cluster's; restore its identity file, or erase it"
                .formatted(disk.directory));
      }
      disk.id = context.platform.getRandom().nextLong();
      disk.identified = true;
      return;
    }
    for (Disk other : disks) {
      if (!other.equals(disk) && other.identified && other.id == file.diskId()) {
        throw new StorageException(
            "data directories "
                + other.directory
                + " and "
                + disk.directory
                + " are the same disk");
      }
    }
    disk.id = file.diskId();
    disk.identified = true;
    generation = Math.max(generation, file.generation());
  }

  public CompletableFuture<Void> assignIdentity(ServerIdentity assigned) {
    if (assigned.clusterId().isEmpty()) {
      throw new IllegalArgumentException("clusterId is empty");
    }
    checkIdentity(assigned, "the registration");
    return writeIdentities();
  }

  public CompletableFuture<Void> drain(Path directory) {
    Disk disk = find(directory);
    if (disk == null) {
      throw new IllegalArgumentException(directory + " is not a data directory of this server");
    }
    long otherBytes = getAdmissibleBytes() - disk.getAdmissibleBytes();
    if (disk.attached && !disk.draining && otherBytes <= disk.storedBytes) {
      throw new StorageException(
          "cannot drain %s: it stores %d bytes, and the other disks have room for %d"
              .formatted(directory, disk.storedBytes, otherBytes));
    }
    disk.draining = true;
    return writeIdentities();
  }

  /** Completes when each disk was tried. Fails if none has the new list. */
  public CompletableFuture<Void> writeIdentities() {
    List<Disk> attached = disks.stream().filter(disk -> disk.attached).toList();
    // An unchanged list keeps its generation, so that a restart writes nothing.
    if (!attached.stream().allMatch(disk -> newIdentityFile(disk).equals(disk.storedIdentity))) {
      generation++;
    }
    return StorageFutures.requireAny(
        attached.stream().map(disk -> disk.writeIdentity(newIdentityFile(disk))).toList());
  }

  private IdentityFile newIdentityFile(Disk disk) {
    return new IdentityFile(
        identity.clusterId(), identity.serverId(), disk.id, generation, listEntries());
  }

  private List<DiskEntry> listEntries() {
    return disks.stream()
        .filter(disk -> disk.id != 0)
        .map(disk -> new DiskEntry(disk.id, disk.directory.toString(), disk.added, disk.draining))
        .toList();
  }

  private void checkIdentity(ServerIdentity other, String source) {
    if (identity.equals(ServerIdentity.UNASSIGNED)) {
      identity = other;
    } else if (!other.equals(ServerIdentity.UNASSIGNED) && !other.equals(identity)) {
      throw new StorageException(
          "%s is for server %d of cluster %s, but the other data is for server %d of cluster %s"
              .formatted(
                  source,
                  other.serverId(),
                  other.clusterId(),
                  identity.serverId(),
                  identity.clusterId()));
    }
  }

  private CompletableFuture<List<Inspection>> inspectAll(
      List<Path> directories, List<String> problems) {
    return StorageFutures.collectSuccesses(
        directories.stream()
            .map(directory -> inspect(create(directory), /* create= */ false))
            .toList(),
        failure -> recordProblem(failure, problems));
  }

  private CompletableFuture<List<Inspection>> inspectAdded(
      List<Inspection> configured, List<String> problems) {
    List<Path> directories =
        getLatestEntries(configured).stream()
            .filter(DiskEntry::added)
            .map(entry -> Path.of(entry.directory()))
            .filter(directory -> find(directory) == null)
            .toList();
    return inspectAll(directories, problems)
        .thenApply(
            added -> {
              List<Inspection> inspections = new ArrayList<>(configured);
              inspections.addAll(added);
              return inspections;
            });
  }

  private List<Disk> identifyDisks(List<Inspection> found, List<String> problems) {
    List<DiskEntry> entries = getLatestEntries(found);
    List<Inspection> inspections = ignoreStrayIdentities(found, entries);
    Set<Long> foundIds = new HashSet<>();
    for (Inspection inspection : inspections) {
      if (inspection.identity() != null) {
        adopt(inspection);

        foundIds.add(inspection.disk().id);
      }
    }
    for (Disk disk : disks) {
      for (DiskEntry entry : entries) {
        // A disk is known by its id wherever it is mounted, and by its path if it is absent.
        if (disk.identified
            ? entry.diskId() == disk.id
            : !foundIds.contains(entry.diskId())
                && entry.directory().equals(disk.directory.toString())) {
          disk.id = entry.diskId();
          disk.draining = entry.draining();
        }
      }
      disk.added = !context.settings.directories().contains(disk.directory);
    }
    for (Inspection inspection : inspections) {
      Disk disk = inspection.disk();
      if (disk.identified) {
        continue;
      }
      if (disk.id == 0) {
        adopt(inspection);
      } else if (inspection.formatted()) {
        inspection.owners().forEach(owner -> checkIdentity(owner, disk.directory.toString()));
        disk.identified = true;
      } else if (!disk.draining) {
        problems.add(
            "data directory %s has no identity file: mount its disk, or run 'faro disk add'"
                .formatted(disk.directory));
      }
    }
    // Without a registered server's list of disks, an unusable one may be the one with the blocks.
    if ((entries.isEmpty() || identity.equals(ServerIdentity.UNASSIGNED))
        && disks.stream().anyMatch(disk -> disk.id == 0)) {
      throw new StorageException(
          "a server without an identity needs all its data directories: " + problems);
    }
    List.copyOf(disks).stream()
        .filter(disk -> !disk.identified && disk.added && disk.draining)
        .forEach(this::remove);
    return disks.stream().filter(disk -> disk.identified).toList();
  }

  /** A start without the mounts leaves unassigned identity files below the mount points. */
  private static List<Inspection> ignoreStrayIdentities(
      List<Inspection> inspections, List<DiskEntry> entries) {
    if (inspections.stream().allMatch(inspection -> inspection.owners().isEmpty())) {
      return inspections;
    }
    return inspections.stream()
        .map(
            inspection -> {
              IdentityFile file = inspection.identity();
              return file != null
                      && inspection.owners().isEmpty()
                      && entries.stream().noneMatch(entry -> entry.diskId() == file.diskId())
                  ? new Inspection(
                      inspection.disk(), null, List.of(), false, inspection.hasSegments())
                  : inspection;
            })
        .toList();
  }

  private static List<DiskEntry> getLatestEntries(List<Inspection> inspections) {
    return inspections.stream()
        .map(Inspection::identity)
        .filter(Objects::nonNull)
        .max(
            Comparator.comparing(IdentityFile::isAssigned)
                .thenComparingLong(IdentityFile::generation))
        .map(IdentityFile::disks)
        .orElse(List.of());
  }
}
