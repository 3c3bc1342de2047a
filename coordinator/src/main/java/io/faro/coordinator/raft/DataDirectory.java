package io.faro.coordinator.raft;

import io.faro.coordinator.proto.PeerIdentity;
import io.faro.core.Checksums;
import io.faro.core.LocalFiles;
import io.faro.core.config.ConfigurationException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.Set;

/** A coordinator's data directory, locked against other processes until it is closed. */
final class DataDirectory implements AutoCloseable {
  private static final String IDENTITY_FILE = "identity";

  private final Path path;
  private final FileChannel lockChannel;

  private DataDirectory(Path path, FileChannel lockChannel) {
    this.path = path;
    this.lockChannel = lockChannel;
  }

  static DataDirectory open(Path path) throws IOException {
    Files.createDirectories(path);
    FileChannel channel =
        FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new ConfigurationException("another coordinator process is using data-dir " + path);
    }
    return new DataDirectory(path, channel);
  }

  /** Returns the identity, or empty if the coordinator belongs to no group. */
  Optional<PeerIdentity> readIdentity() throws IOException {
    Path file = path.resolve(IDENTITY_FILE);
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    byte[] content = Files.readAllBytes(file);
    int length = content.length - Integer.BYTES;
    if (length <= 0
        || ByteBuffer.wrap(content).getInt(length) != Checksums.computeCrc32c(content, length)) {
      throw new ConfigurationException(
          file + " is corrupt; erase data-dir, and the coordinator rejoins its group");
    }
    return Optional.of(PeerIdentity.parseFrom(ByteBuffer.wrap(content, 0, length)));
  }

  /** Replaces the identity atomically and durably. */
  void writeIdentity(PeerIdentity identity) throws IOException {
    byte[] message = identity.toByteArray();
    byte[] content =
        ByteBuffer.allocate(message.length + Integer.BYTES)
            .put(message)
            .putInt(Checksums.computeCrc32c(message, message.length))
            .array();
    LocalFiles.writeDurably(path.resolve(IDENTITY_FILE), content);
  }

  /** Each identity has its own Ratis storage, so a new one never reads an earlier one's log. */
  Path getRaftDirectory(PeerIdentity identity) {
    return path.resolve("raft-" + identity.getPeerId());
  }

  /** Returns the directory in which Ratis keeps the log and the snapshots. */
  Path getGroupDirectory(PeerIdentity identity) {
    return getRaftDirectory(identity).resolve(identity.getGroupId());
  }

  /** Creates the Ratis storage, or closes one of an earlier version to other users. */
  void restrictRaftDirectory(PeerIdentity identity) throws IOException {
    Path raftDirectory = Files.createDirectories(getRaftDirectory(identity));
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(raftDirectory);
    if (permissions.retainAll(PosixFilePermissions.fromString("rwx------"))) {
      Files.setPosixFilePermissions(raftDirectory, permissions);
    }
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  @Override
  public String toString() {
    return path.toString();
  }
}
