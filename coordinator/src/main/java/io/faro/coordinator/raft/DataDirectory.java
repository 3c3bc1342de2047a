package io.faro.coordinator.raft;

import io.faro.coordinator.proto.PeerIdentity;
import io.faro.core.Checksums;
import io.faro.core.FeatureLevel;
import io.faro.core.LocalFiles;
import io.faro.core.config.ConfigurationException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A coordinator's data directory, locked against other processes until it is closed. */
final class DataDirectory implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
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
    PeerIdentity stored = PeerIdentity.parseFrom(ByteBuffer.wrap(content, 0, length));
    PeerIdentity identity = stored.hasEnclosed() ? stored.getEnclosed() : stored;
    if (identity.getFeatureLevel() > FeatureLevel.LATEST.getNumber()) {
      throw new ConfigurationException(
          "data-dir %s has feature level %d, and this version supports only %d; start the version that wrote it"
              .formatted(path, identity.getFeatureLevel(), FeatureLevel.LATEST.getNumber()));
    }
    return Optional.of(identity);
  }

  /** Replaces the identity atomically and durably. */
  void writeIdentity(PeerIdentity identity) throws IOException {
    LocalFiles.writeDurably(path.resolve(IDENTITY_FILE), encodeIdentity(identity));
  }

  /** As {@link #writeIdentity}, for a command that root may run: the file keeps its owner. */
  void replaceIdentity(PeerIdentity identity) throws IOException {
    LocalFiles.replaceContent(path.resolve(IDENTITY_FILE), encodeIdentity(identity));
  }

  /** See {@code PeerIdentity.enclosed}. */
  private static PeerIdentity encloseIdentity(PeerIdentity identity) {
    FeatureLevel level = FeatureLevel.fromNumber(identity.getFeatureLevel());
    if (level == FeatureLevel.V0_2_1) {
      return identity;
    }
    // UUID.fromString quotes at most 36 characters.
    String hint = "start version " + level.getVersion() + " or later";
    return PeerIdentity.newBuilder()
        .setGroupId(hint)
        .setAddress("feature level %d (%s)".formatted(level.getNumber(), hint))
        .setEnclosed(identity)
        .build();
  }

  private static byte[] encodeIdentity(PeerIdentity identity) {
    byte[] message = encloseIdentity(identity).toByteArray();
    return ByteBuffer.allocate(message.length + Integer.BYTES)
        .put(message)
        .putInt(Checksums.computeCrc32c(message, message.length))
        .array();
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
      try {
        Files.setPosixFilePermissions(raftDirectory, permissions);
      } catch (FileSystemException e) {
        // A process that has access through its group does not own the directory.
        LOG.warn("Other users may be able to read {}: {}", raftDirectory, e.toString());
      }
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
