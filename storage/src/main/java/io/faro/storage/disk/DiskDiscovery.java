package io.faro.storage.disk;

import io.faro.storage.ServerIdentity;
import io.faro.storage.StorageException;
import io.faro.storage.context.StorageFutures;
import io.faro.storage.context.StoreContext;
import io.faro.storage.format.IdentityFile;
import io.faro.storage.format.IdentityFile.DiskEntry;
import io.faro.storage.format.IdentityFile.DrainState;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Finds a store's disks at its start, and matches them with their lists. Call it with the store
 * lock held.
 */
public final class DiskDiscovery {
  private final StoreContext context;
  private final DiskSet disks;

  public DiskDiscovery(StoreContext context, DiskSet disks) {
    this.context = context;
    this.disks = disks;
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

  private CompletableFuture<List<Inspection>> inspectAll(
      List<Path> directories, List<String> problems) {
    return StorageFutures.collectSuccesses(
        directories.stream()
            .map(directory -> disks.inspect(disks.create(directory), /* create= */ false))
            .toList(),
        failure -> DiskSet.recordProblem(failure, problems));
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
            .filter(directory -> disks.find(directory) == null)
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
    inspections.stream().filter(inspection -> inspection.identity() != null).forEach(disks::adopt);
    disks.getDisks().forEach(disk -> disk.added = !disks.isConfigured(disk));
    List<DiskEntry> unassignedEntries = assignEntries(entries);
    for (Inspection inspection : inspections) {
      Disk disk = inspection.disk();
      // Only an outdated list can name an added directory that got no entry.
      if (disk.identified || (disk.added && disk.id == 0)) {
        continue;
      }
      if (disk.id == 0) {
        disks.adopt(inspection);
      } else if (inspection.formatted()) {
        inspection.owners().forEach(owner -> disks.checkIdentity(owner, disk.directory.toString()));
        disk.identified = true;
      } else if (disk.drainState.mayHaveBlocks()) {
        problems.add(
            "data directory %s has no identity file: mount its disk, or run 'faro disk add'"
                .formatted(disk.directory));
      }
    }
    // Without a registered server's list of disks, an unusable one may be the one with the blocks.
    if ((entries.isEmpty() || disks.getIdentity().equals(ServerIdentity.UNASSIGNED))
        && disks.getDisks().stream().anyMatch(disk -> disk.id == 0)) {
      throw new StorageException(
          "a server without an identity needs all its data directories: " + problems);
    }
    inspections.stream()
        .filter(DiskDiscovery::needsAnotherDrain)
        .forEach(inspection -> inspection.disk().drainState = DrainState.DRAINING);
    List.copyOf(disks.getDisks()).stream()
        .filter(disk -> disk.added && (disk.id == 0 || !disk.drainState.mayHaveBlocks()))
        .forEach(disks::remove);
    for (DiskEntry entry : unassignedEntries) {
      disks.listAbsentDisk(entry);
      problems.add(
          "the disk of %s is in no data directory: run 'faro disk add' on it, or give up its blocks with 'faro disk drain --force'"
              .formatted(entry.directory()));
    }
    return disks.getDisks().stream()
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
      Disk disk =
          disks.getDisks().stream()
              .filter(found -> found.id == entry.diskId())
              .findAny()
              .orElse(null);
      Disk atPath = disks.find(Path.of(entry.directory()));
      boolean pathVacant = atPath != null && atPath.id == 0;
      if (disk != null) {
        DiskSet.assignEntry(disk, entry);
        disk.listed = !disk.isDraining();
        if (pathVacant) {
          vacated.add(atPath);
        }
      } else if (atPath != null && pathVacant) {
        DiskSet.assignEntry(atPath, entry);
      } else if (entry.drainState().mayHaveBlocks()) {
        displaced.add(entry);
      }
    }
    while (!displaced.isEmpty() && !vacated.isEmpty()) {
      DiskSet.assignEntry(vacated.remove(0), displaced.remove(0));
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
