package io.faro.core;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.stream.Stream;

/** Blocking file operations for code that the simulation does not run. */
public final class LocalFiles {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private LocalFiles() {}

  /** Returns the UTF-8 text of {@code file} without the byte order mark that some editors add. */
  public static String readText(Path file) throws IOException {
    String text = Files.readString(file);
    return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
  }

  /**
   * Replaces {@code file} with a file that only its owner can read. After a power loss it has the
   * old or the new content.
   */
  public static void writeAtomically(Path file, byte[] content) throws IOException {
    // createTempFile sets the permissions to 0600.
    Path temporaryFile = Files.createTempFile(getDirectory(file), ".faro", null);
    try {
      Files.write(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /** As {@link #writeAtomically}, and the new content survives a power loss. */
  public static void writeDurably(Path file, byte[] content) throws IOException {
    writeAtomically(file, content);
    try (FileChannel directory = FileChannel.open(getDirectory(file))) {
      directory.force(true);
    }
  }

  /** Deletes {@code directory} and everything in it. */
  public static void deleteRecursively(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(file);
      }
    }
  }

  private static Path getDirectory(Path file) {
    return file.toAbsolutePath().resolveSibling(".");
  }
}
