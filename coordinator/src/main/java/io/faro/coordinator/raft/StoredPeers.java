package io.faro.coordinator.raft;

import io.faro.core.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the members of the group from a coordinator's files, without starting it. */
public final class StoredPeers {
  /** Ratis writes this file once it has applied a configuration; a joining member lacks it. */
  static final String FILE_NAME = "raft-meta.conf";

  /** Of {@code GROUP/current/raft-meta.conf} in a Raft directory. */
  private static final int FILE_DEPTH = 3;

  private static final Logger LOG = LoggerFactory.getLogger(StoredPeers.class);

  private StoredPeers() {}

  /** Returns the members' advertised addresses; none if {@code dataDirectory} is unreadable. */
  public static List<Address> readAddresses(Path dataDirectory) {
    try (DirectoryStream<Path> raftDirectories =
        Files.newDirectoryStream(dataDirectory, "raft-*")) {
      List<Address> addresses = new ArrayList<>();
      for (Path directory : raftDirectories) {
        try (Stream<Path> files = Files.walk(directory, FILE_DEPTH)) {
          files
              .filter(file -> file.endsWith(FILE_NAME))
              .flatMap(file -> readPeers(file).stream())
              .forEach(peer -> addresses.add(Address.parse(peer.getAddress())));
        }
      }
      return addresses;
    } catch (IOException | UncheckedIOException | DirectoryIteratorException e) {
      LOG.warn("Cannot read the group in {}: {}", dataDirectory, e.toString());
      return List.of();
    }
  }

  static List<RaftPeerProto> readPeers(Path file) {
    try {
      return LogEntryProto.parseFrom(Files.readAllBytes(file))
          .getConfigurationEntry()
          .getPeersList();
    } catch (IOException e) {
      // Ratis ignores an unreadable file, and finds the configuration in the log.
      LOG.warn("Cannot read {}: {}", file, e.toString());
      return List.of();
    }
  }
}
