package io.faro.storage.format;

import io.faro.storage.ServerIdentity;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The identity of one data directory, and the server's list of disks.
 *
 * @param clusterId empty until the server has registered
 * @param generation the file with the highest value has the current list
 */
public record IdentityFile(
    String clusterId, int serverId, long diskId, long generation, List<DiskEntry> disks) {
  private static final int MAGIC = 0xFA20_4944;
  private static final int MAX_BYTES_PER_CHAR = 3;

  /** A disk of the server. {@code added} is set if it was added while the server ran. */
  public record DiskEntry(long diskId, String directory, boolean added, boolean draining) {}

  public ServerIdentity getOwner() {
    return new ServerIdentity(clusterId, serverId);
  }

  public boolean isAssigned() {
    return !clusterId.isEmpty();
  }

  public ByteBuffer encode() {
    int byteCount = 28 + MAX_BYTES_PER_CHAR * clusterId.length();
    for (DiskEntry disk : disks) {
      byteCount += 14 + MAX_BYTES_PER_CHAR * disk.directory.length();
    }
    ByteBuffer buffer = Formats.allocate(MAGIC, byteCount);
    Formats.putString(buffer, clusterId);
    buffer.putInt(serverId).putLong(diskId).putLong(generation).putInt(disks.size());
    for (DiskEntry disk : disks) {
      Formats.putString(buffer.putLong(disk.diskId), disk.directory);
      Formats.putBoolean(buffer, disk.added);
      Formats.putBoolean(buffer, disk.draining);
    }
    return Formats.seal(buffer, 0);
  }

  public static IdentityFile decode(ByteBuffer encoded) throws CorruptDataException {
    return Formats.decode(
        encoded,
        MAGIC,
        0,
        body ->
            new IdentityFile(
                Formats.getString(body),
                body.getInt(),
                body.getLong(),
                body.getLong(),
                Formats.getList(body, IdentityFile::decodeDisk)));
  }

  private static DiskEntry decodeDisk(ByteBuffer buffer) {
    return new DiskEntry(
        buffer.getLong(), Formats.getString(buffer), buffer.get() != 0, buffer.get() != 0);
  }
}
