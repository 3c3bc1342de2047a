package io.faro.storage.format;

import io.faro.core.FeatureLevel;
import io.faro.storage.ServerIdentity;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * The identity of one data directory, and the server's list of disks.
 *
 * <pre>
 * the prefix of {@link Formats}
 * string, int32  cluster id and server id
 * int64          disk id, random
 * int64          generation
 * list           disks: int64 id, string path, int8 added, int8 code of the {@link DrainState}
 * strings        optional: the mount point of each disk
 * </pre>
 *
 * @param clusterId empty until the server has registered
 * @param generation the file with the highest value has the current list
 * @param featureLevel the file's format version, so that an earlier release refuses the directory
 */
public record IdentityFile(
    String clusterId,
    int serverId,
    long diskId,
    long generation,
    List<DiskEntry> disks,
    FeatureLevel featureLevel) {
  private static final int MAGIC = 0xFA20_4944;
  private static final int MAX_BYTES_PER_CHAR = 3;

  /** How far a disk's drain is. Before 0.2.1, all codes but 0 mean the same. */
  public enum DrainState {
    NONE(0),
    /** It takes no writes, and no block is expected of it. What it has when found is moved. */
    DISCARDED(1),
    /** It takes no writes, and may have the only copy of a block. */
    DRAINING(2),
    /** Every block has been moved. A failed disk may keep outdated segments. */
    DRAINED(3);

    private final int code;

    DrainState(int code) {
      this.code = code;
    }

    /** Returns whether the absence of such a disk may hide blocks. */
    public boolean mayHaveBlocks() {
      return this == NONE || this == DRAINING;
    }
  }

  /**
   * A disk of the server.
   *
   * @param added it was added while the server ran
   * @param mountPoint where it was last found; empty if the file is from before 0.2.1
   */
  public record DiskEntry(
      long diskId, String directory, boolean added, DrainState drainState, String mountPoint) {}

  public ServerIdentity getOwner() {
    return new ServerIdentity(clusterId, serverId);
  }

  public boolean isAssigned() {
    return !clusterId.isEmpty();
  }

  public ByteBuffer encode() {
    int byteCount = 28 + MAX_BYTES_PER_CHAR * clusterId.length();
    for (DiskEntry disk : disks) {
      byteCount += 18 + MAX_BYTES_PER_CHAR * (disk.directory.length() + disk.mountPoint.length());
    }
    ByteBuffer buffer = Formats.allocate(MAGIC, featureLevel, byteCount);
    Formats.putString(buffer, clusterId);
    buffer.putInt(serverId).putLong(diskId).putLong(generation).putInt(disks.size());
    for (DiskEntry disk : disks) {
      Formats.putString(buffer.putLong(disk.diskId), disk.directory);
      Formats.putBoolean(buffer, disk.added);
      buffer.put((byte) disk.drainState.code);
    }
    if (disks.stream().anyMatch(disk -> !disk.mountPoint.isEmpty())) {
      disks.forEach(disk -> Formats.putString(buffer, disk.mountPoint));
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
                decodeDisks(body),
                Formats.getFeatureLevel(encoded)));
  }

  private static List<DiskEntry> decodeDisks(ByteBuffer buffer) {
    List<DiskEntry> disks = Formats.getList(buffer, IdentityFile::decodeDisk);
    if (buffer.hasRemaining()) {
      disks.replaceAll(
          disk ->
              new DiskEntry(
                  disk.diskId,
                  disk.directory,
                  disk.added,
                  disk.drainState,
                  Formats.getString(buffer)));
    }
    return disks;
  }

  private static DiskEntry decodeDisk(ByteBuffer buffer) {
    return new DiskEntry(
        buffer.getLong(),
        Formats.getString(buffer),
        buffer.get() != 0,
        decodeDrainState(buffer),
        "");
  }

  private static DrainState decodeDrainState(ByteBuffer buffer) {
    int code = buffer.get();
    return Arrays.stream(DrainState.values())
        .filter(state -> state.code == code)
        .findAny()
        .orElse(DrainState.DRAINING);
  }
}
