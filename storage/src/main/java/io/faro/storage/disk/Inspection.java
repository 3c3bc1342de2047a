package io.faro.storage.disk;

import io.faro.storage.ServerIdentity;
import io.faro.storage.format.CorruptDataException;
import io.faro.storage.format.FileNames;
import io.faro.storage.format.IdentityFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a locked directory says about its owner.
 *
 * @param identity null if the identity file is absent or corrupt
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
    disk.lockDirectory();
    List<ServerIdentity> owners = new ArrayList<>();
    boolean hasSegments = false;
    for (String name : disk.io.list()) {
      FileNames.parseOwner(name).ifPresent(owners::add);
      hasSegments = hasSegments || FileNames.parseSegmentId(name).isPresent();
    }
    ByteBuffer content = disk.io.readFile(FileNames.IDENTITY);
    IdentityFile identity = content == null ? null : tryDecode(content);
    if (identity != null && identity.isAssigned() && !owners.contains(identity.getOwner())) {
      owners.add(identity.getOwner());
    } else if (identity != null) {
      disk.storedIdentity = identity;
    }
    return new Inspection(
        disk, identity, owners, content != null || !owners.isEmpty(), hasSegments);
  }

  private static void checkExists(Disk disk) throws IOException {
    try {
      disk.io.list();
    } catch (NoSuchFileException e) {
      throw new IOException("it does not exist; mount its disk, or create it on a new disk", e);
    }
  }

  private static @Nullable IdentityFile tryDecode(ByteBuffer content) {
    try {
      return IdentityFile.decode(content);
    } catch (CorruptDataException e) {
      return null;
    }
  }
}
