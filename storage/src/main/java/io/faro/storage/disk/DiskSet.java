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
import io.faro.storage.format.IdentityFile.DrainState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The disks of a store and their identity files. Call it with the store lock held. */
public final class DiskSet {
  private final StoreContext context;
  private final FileAccess files;
  private final List<Disk> disks = new ArrayList<>();
  private ServerIdentity identity = ServerIdentity.UNASSIGNED;
  private long generation;

  public DiskSet(StoreContext context, FileAccess files) {
    this.context = context;
    this.files = files;
  }

  public List<Disk> getDisks() {
    return disks;
  }

  public ServerIdentity getIdentity() {
    return identity;
  }

  /**
   * Returns whether the catalog may lack runs: a disk that was in use is absent, and was neither
   * replaced nor drained, or a segment is not scanned.
   */
  public boolean mayHaveUnknownRuns() {
    return disks.stream().anyMatch(Disk::mayHaveUnknownRuns);
  }

  public boolean mayHideBlocks() {
    return disks.stream().anyMatch(Disk::mayHideBlocks);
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
    Disk disk = new Disk(context, files, directory);
    disks.add(disk);
    return disk;
  }

  public void remove(Disk disk) {
    disks.remove(disk);
    disk.close();
  }

  /** Closes and unlocks {@code disk}, and returns the absent disk that now has its entry. */
  public Disk detach(Disk disk) {
    Disk absent = new Disk(context, files, disk.directory);
    absent.id = disk.id;
    absent.added = disk.added;
    absent.recordedMountPoint = disk.recordedMountPoint;
    absent.drainState = disk.drainState;
    disks.set(disks.indexOf(disk), absent);
    disk.close();
    return absent;
  }

  /** Unlocks a disk that could not be attached, so that it can be unmounted. */
  public void release(Disk disk) {
    disk.identified = false;
    disk.listed = false;
    if (disk.isHung()) {
      detach(disk);
    } else {
      context.lock.defer(disk::unlockDirectory);
    }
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

  /** Creates, locks and reads a directory that is being added. */
  public CompletableFuture<Inspection> inspectForAddition(Disk disk) {
    return inspect(disk, /* create= */ true)
        .thenApply(
            inspection -> inspection.ignoreStrayIdentity(context.lock.call(this::listEntries)));
  }

  /** Locks and reads a directory. With {@code create}, an absent one is created first. */
  private CompletableFuture<Inspection> inspect(Disk disk, boolean create) {
    return disk.io.submit(disk.io.maintenance, () -> Inspection.read(disk, create)).result();
  }

  /** Throws unless an inspected disk is empty or this server's, or if it is a clone. */
  public void checkAdoptable(Inspection inspection) {
    IdentityFile file = inspection.identity();
    Disk disk = inspection.disk();
    inspection.owners().forEach(owner -> checkIdentity(owner, disk.directory.toString()));
    if (file == null) {
      if (!inspection.formatted() && disk.mayHaveUnknownRuns() && disk.isBelowRecordedMount()) {
        throw new StorageException(
            "data directory %s is empty, and %s is not mounted; mount its disk or the replacement, or first give up its blocks with 'faro disk drain --force'"
                .formatted(disk.directory, disk.recordedMountPoint));
      }
      if (inspection.hasSegments() && inspection.owners().isEmpty()) {
        throw new StorageException(
            "data directory %s has segments but no readable identity, so they may be another cluster's; restore its identity file, or erase it"
                .formatted(disk.directory));
      }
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
  }

  /**
   * Lists a recovered disk in a running store. A new disk replaces the absent one of its path; a
   * disk of this server does not, because the two may only have swapped their paths.
   */
  public void attach(Inspection inspection) {
    Disk disk = inspection.disk();
    DiskEntry previous = toEntry(disk);
    adopt(inspection);
    for (Disk other : List.copyOf(disks)) {
      if (!other.equals(disk) && other.id == disk.id) {
        other.id = 0;
        if (!isConfigured(other)) {
          remove(other);
        }
      }
    }
    disk.attached = true;
    disk.added = !isConfigured(disk);
    disk.drainState = DrainState.NONE;
    if (inspection.identity() != null && previous.diskId() != 0 && previous.diskId() != disk.id) {
      listAbsentDisk(previous);
    }
  }

  public CompletableFuture<Void> assignIdentity(ServerIdentity assigned) {
    if (assigned.clusterId().isEmpty()) {
      throw new IllegalArgumentException("clusterId is empty");
    }
    checkIdentity(assigned, "the registration");
    return writeIdentities();
  }

  /** Returns the disk of an operator's request. */
  public Disk get(Path directory) {
    Disk disk = find(directory);
    if (disk == null) {
      throw new IllegalArgumentException(directory + " is not a data directory of this server");
    }
    return disk;
  }

  public CompletableFuture<Void> drain(Path directory) {
    Disk disk = get(directory);
    if (disk.attached ? disk.isUnmounted() && !disk.isEmpty() : disk.mayHaveUnknownRuns()) {
      throw new StorageException(
          "cannot drain %s: it is missing; mount it and run 'faro disk add', or give up its blocks with --force"
              .formatted(directory));
    }
    long otherBytes = getAdmissibleBytes() - disk.getAdmissibleBytes();
    if (disk.attached && !disk.isDraining() && otherBytes <= disk.storedBytes) {
      throw new StorageException(
          "cannot drain %s: it stores %d bytes, and the other disks have room for %d"
              .formatted(directory, disk.storedBytes, otherBytes));
    }
    if (disk.attached && !disk.isDraining()) {
      disk.drainState = DrainState.DRAINING;
    }
    disk.listed = false;
    return writeIdentities();
  }

  /**
   * Returns the disks whose drain has finished, and is recorded on another disk. Call it at each
   * maintenance tick.
   */
  public List<Disk> advanceDrains() {
    updateListed();
    List<Disk> drained = new ArrayList<>();
    for (Disk disk : disks) {
      if (!disk.attached || !disk.isDraining() || !disk.isEmpty()) {
        continue;
      }
      if (disk.drainState != DrainState.DRAINED) {
        disk.drainState = DrainState.DRAINED;
        var unused = writeIdentities();
      } else if (disks.stream().anyMatch(other -> !other.equals(disk) && hasEntry(other, disk))) {
        drained.add(disk);
      }
    }
    return drained;
  }

  /** Throws unless the next start would find {@code disk}. */
  public void checkListed(Disk disk) {
    if (!disk.listed) {
      throw new StorageException(
          "%s takes no writes until it and a directory of data-dirs can store the list of disks: %s; free space there, or put it in data-dirs and restart the server"
              .formatted(disk.directory, describe()));
    }
  }

  /** Completes when each disk was tried. Fails if none has the new list. */
  public CompletableFuture<Void> writeIdentities() {
    List<Disk> attached = disks.stream().filter(disk -> disk.attached).toList();
    // An unchanged list keeps its generation, so that a restart writes nothing.
    if (!attached.stream()
        .allMatch(disk -> newIdentityFile(disk).equals(disk.identity.getStored()))) {
      generation++;
    }
    return StorageFutures.requireAny(
            attached.stream().map(disk -> disk.writeIdentity(newIdentityFile(disk))).toList())
        .whenComplete((ignored, failure) -> context.lock.run(this::updateListed));
  }

  /** A start looks for added disks only in the lists of the configured ones. */
  private void updateListed() {
    for (Disk disk : disks) {
      disk.listed =
          disk.listed
              || (!disk.isDraining()
                  && newIdentityFile(disk).equals(disk.identity.getStored())
                  && disks.stream()
                      .anyMatch(other -> isConfigured(other) && hasEntry(other, disk)));
    }
  }

  /** Returns whether the identity file of {@code holder} has the current entry of {@code disk}. */
  private static boolean hasEntry(Disk holder, Disk disk) {
    IdentityFile file = holder.identity.getStored();
    return holder.attached && file != null && file.disks().contains(toEntry(disk));
  }

  private static DiskEntry toEntry(Disk disk) {
    return new DiskEntry(
        disk.id, disk.directory.toString(), disk.added, disk.drainState, disk.recordedMountPoint);
  }

  private boolean isConfigured(Disk disk) {
    return context.settings.directories().contains(disk.directory);
  }

  /** Gives an inspected disk its id. */
  private void adopt(Inspection inspection) {
    checkAdoptable(inspection);
    IdentityFile file = inspection.identity();
    Disk disk = inspection.disk();
    disk.id = file == null ? context.platform.getRandom().nextLong() : file.diskId();
    disk.identified = true;
    disk.recordedMountPoint = disk.getMountPoint().toString();
    generation = Math.max(generation, file == null ? 0 : file.generation());
  }

  /** Keeps the entry of a disk that may have blocks, and whose path is taken or not in use. */
  private void listAbsentDisk(DiskEntry entry) {
    if (entry.drainState().mayHaveBlocks()) {
      Path path = Path.of(entry.directory());
      String suffix = ".absent-" + HexFormat.of().toHexDigits(entry.diskId());
      assignEntry(create(find(path) == null ? path : Path.of(path + suffix)), entry);
    }
  }

  private static void assignEntry(Disk disk, DiskEntry entry) {
    disk.id = entry.diskId();
    disk.drainState = entry.drainState();
    if (!disk.identified) {
      disk.recordedMountPoint = entry.mountPoint();
    }
  }

  private IdentityFile newIdentityFile(Disk disk) {
    return new IdentityFile(
        identity.clusterId(), identity.serverId(), disk.id, generation, listEntries());
  }

  private List<DiskEntry> listEntries() {
    return disks.stream().filter(disk -> disk.id != 0).map(DiskSet::toEntry).toList();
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
        // Any list counts, because generations do not order lists that were used apart.
        configured.stream()
            .map(Inspection::identity)
            .filter(Objects::nonNull)
            .flatMap(file -> file.disks().stream())
            .filter(entry -> entry.added() && entry.drainState() != DrainState.DRAINED)
            .map(entry -> Path.of(entry.directory()))
            .distinct()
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
    inspections.stream().filter(inspection -> inspection.identity() != null).forEach(this::adopt);
    disks.forEach(disk -> disk.added = !isConfigured(disk));
    List<DiskEntry> unassignedEntries = assignEntries(entries);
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
      } else if (disk.drainState.mayHaveBlocks()) {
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
    inspections.stream()
        .filter(DiskSet::needsAnotherDrain)
        .forEach(inspection -> inspection.disk().drainState = DrainState.DRAINING);
    List.copyOf(disks).stream()
        .filter(disk -> disk.added && (disk.id == 0 || !disk.drainState.mayHaveBlocks()))
        .forEach(this::remove);
    for (DiskEntry entry : unassignedEntries) {
      listAbsentDisk(entry);
      problems.add(
          "the disk of %s is in no data directory: run 'faro disk add' on it, or give up its blocks with 'faro disk drain --force'"
              .formatted(entry.directory()));
    }
    return disks.stream()
        .filter(disk -> disk.identified && disk.drainState != DrainState.DRAINED)
        .toList();
  }

  /**
   * Returns whether a disk that is listed as discarded or drained may have blocks. One that has not
   * recorded its own drain may have taken writes since, while the disks that did were absent.
   */
  private static boolean needsAnotherDrain(Inspection inspection) {
    Disk disk = inspection.disk();
    IdentityFile file = inspection.identity();
    boolean confirmed =
        file != null
            && file.disks().stream()
                .anyMatch(
                    entry -> entry.diskId() == disk.id && entry.drainState() == DrainState.DRAINED);
    return disk.identified
        && (disk.drainState == DrainState.DISCARDED
            || (disk.drainState == DrainState.DRAINED && inspection.hasSegments() && !confirmed));
  }

  /**
   * A disk is known by its id wherever it is mounted. An absent one gets its own path, or one that
   * another disk has left. Returns the entries of disks that may have blocks and got no path.
   */
  private List<DiskEntry> assignEntries(List<DiskEntry> entries) {
    List<DiskEntry> displaced = new ArrayList<>();
    List<Disk> vacated = new ArrayList<>();
    for (DiskEntry entry : entries) {
      Disk disk = disks.stream().filter(found -> found.id == entry.diskId()).findAny().orElse(null);
      Disk atPath = find(Path.of(entry.directory()));
      boolean pathVacant = atPath != null && atPath.id == 0;
      if (disk != null) {
        assignEntry(disk, entry);
        disk.listed = !disk.isDraining();
        if (pathVacant) {
          vacated.add(atPath);
        }
      } else if (atPath != null && pathVacant) {
        assignEntry(atPath, entry);
      } else if (entry.drainState().mayHaveBlocks()) {
        displaced.add(entry);
      }
    }
    while (!displaced.isEmpty() && !vacated.isEmpty()) {
      assignEntry(vacated.remove(0), displaced.remove(0));
    }
    return displaced;
  }

  private static List<Inspection> ignoreStrayIdentities(
      List<Inspection> inspections, List<DiskEntry> entries) {
    if (inspections.stream().allMatch(inspection -> inspection.owners().isEmpty())) {
      return inspections;
    }
    return inspections.stream().map(inspection -> inspection.ignoreStrayIdentity(entries)).toList();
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
