package io.faro.testing.faults;

import io.faro.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** The files in which the processes of one server keep their buffers. */
public record BufferFiles(Path directory, String prefix) {
  /**
   * Finds the files of a running server from its descriptors. It has none with a private buffer.
   */
  public static BufferFiles of(LocalNode server) throws IOException {
    Path descriptors = Path.of("/proc", Long.toString(server.getPid().orElseThrow()), "fd");
    try (Stream<Path> links = Files.list(descriptors)) {
      for (Path link : links.toList()) {
        try {
          Path file = Files.readSymbolicLink(link);
          String name = String.valueOf(file.getFileName());
          if (name.startsWith("faro-buffer-")) {
            return new BufferFiles(
                file.resolveSibling(""), name.substring(0, name.lastIndexOf('-')));
          }
        } catch (NoSuchFileException closed) {
          // The server closed this descriptor after the listing.
        }
      }
    }
    return new BufferFiles(server.getLogFile().resolveSibling(""), "faro-buffer-");
  }

  public List<Path> list() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.getFileName().toString().startsWith(prefix)).toList();
    }
  }

  /** Deletes the files of a server that is down, as a reboot does. */
  public void delete() throws IOException {
    for (Path file : list()) {
      Files.deleteIfExists(file);
    }
  }

  /** Flips random bits in the file of a server that is down. */
  public void flipBits(Random random) throws IOException {
    for (Path file : list()) {
      DataFiles.flipBitsOfFile(file, random);
    }
  }
}
