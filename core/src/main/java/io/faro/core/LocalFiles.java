package io.faro.core;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
    replaceFile(file, content, null);
  }

  /** As {@link #writeAtomically}, and the new content survives a power loss. */
  public static void writeDurably(Path file, byte[] content) throws IOException {
    writeAtomically(file, content);
    syncDirectory(file);
  }

  /**
   * As {@link #writeDurably}, for an existing file that keeps its owner, group and mode. It follows
   * symbolic links, and changes nothing if this process may not assign that owner or group.
   */
  public static void replaceContent(Path file, byte[] content) throws IOException {
    Path realFile = file.toRealPath();
    replaceFile(realFile, content, Files.readAttributes(realFile, PosixFileAttributes.class));
    syncDirectory(realFile);
  }

  private static void replaceFile(Path file, byte[] content, @Nullable PosixFileAttributes access)
      throws IOException {
    // createTempFile sets the permissions to 0600.
    Path temporaryFile = Files.createTempFile(getDirectory(file), ".faro", null);
    try {
      Files.write(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      if (access != null) {
        copyAccess(file, access, temporaryFile);
      }
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  private static void copyAccess(Path source, PosixFileAttributes access, Path target)
      throws IOException {
    PosixFileAttributeView view = Files.getFileAttributeView(target, PosixFileAttributeView.class);
    try {
      view.setOwner(access.owner());
      view.setGroup(access.group());
      view.setPermissions(access.permissions());
    } catch (IOException e) {
      throw new IOException(
          "%s is unchanged, because this user cannot create a file that belongs to %s:%s"
              .formatted(source, access.owner(), access.group()),
          e);
    }
    try (FileChannel channel = FileChannel.open(target)) {
      channel.force(true);
    }
  }

  private static void syncDirectory(Path file) throws IOException {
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
