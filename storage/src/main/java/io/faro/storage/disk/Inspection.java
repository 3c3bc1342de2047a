package io.faro.storage.disk;

import io.faro.storage.ServerIdentity;
import io.faro.storage.format.FileNames;
import io.faro.storage.format.IdentityFile;
import io.faro.storage.format.IdentityFile.DiskEntry;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a locked directory says about its owner.
 *
 * @param identity null if the identity file and its copy are absent or corrupt
 * @param owners the assigned identities that the identity file and the owner files name
 * @param formatted the directory has an identity file, even a corrupt one, or an owner file
 */
public record Inspection(
    Disk disk,
    @Nullable IdentityFile identity,
    List<ServerIdentity> owners,
    boolean formatted,
    boolean hasSegments) {

  /**
   * Locks and reads a directory. Blocks; call it with no lock held.
   *
   * @param create whether to create an absent directory, whose disk may only be unmounted
   */
  static Inspection read(Disk disk, boolean create) throws IOException {
    if (!create) {
      checkExists(disk);
    }
    Path absentMount = disk.io.findAbsentMount();
    if (absentMount != null && disk.io.readFile(FileNames.IDENTITY) == null) {
      throw new IOException(
          "it has no identity file, and %s of /etc/fstab is not mounted; mount its disk"
              .formatted(absentMount));
    }
    disk.lockDirectory();
    List<ServerIdentity> owners = new ArrayList<>();
    List<String> names = disk.io.list();
    names.forEach(name -> FileNames.parseOwner(name).ifPresent(owners::add));
    IdentityFile identity = disk.identity.load(names);
    if (identity != null && identity.isAssigned() && !owners.contains(identity.getOwner())) {
      owners.add(identity.getOwner());
    }
    return new Inspection(
        disk,
        identity,
        owners,
        identity != null || names.contains(FileNames.IDENTITY) || !owners.isEmpty(),
        names.stream().anyMatch(name -> FileNames.parseSegmentId(name).isPresent()));
  }

  /** A start without the mounts leaves unassigned identity files below the mount points. */
  Inspection ignoreStrayIdentity(List<DiskEntry> entries) {
    return identity != null
            && owners.isEmpty()
            && entries.stream().noneMatch(entry -> entry.diskId() == identity.diskId())
        ? new Inspection(disk, null, List.of(), false, hasSegments)
        : this;
  }

  private static void checkExists(Disk disk) throws IOException {
    try {
      disk.io.list();
    } catch (NoSuchFileException e) {
      throw new IOException("it does not exist; mount its disk, or create it on a new disk", e);
    }
  }
}
