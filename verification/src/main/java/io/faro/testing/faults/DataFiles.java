package io.faro.testing.faults;

import io.faro.cli.local.LocalNode;
import io.faro.core.LocalFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Damages the data directories of a stopped node. */
final class DataFiles {
  private static final int BYTES_PER_FLIPPED_BIT = 256 << 10;

  private DataFiles() {}

  static void erase(Path directory) throws IOException {
    LocalFiles.deleteRecursively(directory);
    Files.createDirectory(directory);
  }

  static void createBackup(LocalNode node) throws IOException {
    for (Path directory : node.getDataDirectories()) {
      for (Path source : listRecursively(directory)) {
        Files.copy(source, getBackupDirectory(directory).resolve(directory.relativize(source)));
      }
    }
  }

  static void restoreBackup(LocalNode node) throws IOException {
    for (Path directory : node.getDataDirectories()) {
      LocalFiles.deleteRecursively(directory);
      Files.move(getBackupDirectory(directory), directory);
    }
  }

  /** Flips random bits in every segment, and in about half of the checkpoints. */
  static void flipBits(LocalNode server, Random random) throws IOException {
    for (Path directory : server.getDataDirectories()) {
      for (Path path : listRecursively(directory)) {
        String name = path.getFileName().toString();
        if (name.endsWith(".segment") || (name.equals("checkpoint") && random.nextBoolean())) {
          flipBitsOfFile(path, random);
        }
      }
    }
  }

  static void flipBitsOfFile(Path path, Random random) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      for (long start = 0; start < file.length(); start += BYTES_PER_FLIPPED_BIT) {
        long position =
            random.nextLong(start, Math.min(file.length(), start + BYTES_PER_FLIPPED_BIT));
        file.seek(position);
        int value = file.read();
        file.seek(position);
        file.write(value ^ (1 << random.nextInt(Byte.SIZE)));
      }
    }
  }

  private static Path getBackupDirectory(Path directory) {
    return directory.resolveSibling(directory.getFileName() + ".backup");
  }

  private static List<Path> listRecursively(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.sorted().toList();
    }
  }
}
