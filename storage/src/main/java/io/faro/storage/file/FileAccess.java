package io.faro.storage.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Every file operation of a store. Methods block and are thread-safe.
 *
 * <p>The store assumes no more than POSIX gives: a crash may lose or tear any write before its
 * file's {@link OpenFile#sync}, and any creation, rename or deletion before {@link #syncDirectory}.
 */
public interface FileAccess {
  /** Position, length and memory address of each bulk write are multiples of this. */
  int ALIGNMENT = 4096;

  /** How a file is opened. Writing creates the file if needed, and never truncates it. */
  enum Mode {
    READ,
    WRITE,
    /** Reads segment data, at any alignment. It need not be cached. */
    BULK_READ,
    /** Writes segment data, at {@link #ALIGNMENT}. It need not be cached. */
    BULK_WRITE
  }

  /** The size and the usable bytes of a file system. */
  record Space(long capacityBytes, long freeBytes) {}

  /** A file that one thread uses at a time. */
  interface OpenFile extends Closeable {
    /** Fills {@code destination} from {@code position}, or throws {@link java.io.EOFException}. */
    void read(ByteBuffer destination, long position) throws IOException;

    /** Writes all remaining bytes of {@code source} at {@code position}. */
    void write(ByteBuffer source, long position) throws IOException;

    /** Makes the file's content and size durable. */
    void sync() throws IOException;

    long getSize() throws IOException;
  }

  /** Opens a file, or throws {@link NoSuchFileException}. */
  OpenFile open(Path file, Mode mode) throws IOException;

  /** Returns the names in {@code directory}, sorted. */
  List<String> list(Path directory) throws IOException;

  /** Renames {@code source} atomically, replacing {@code target}. */
  void rename(Path source, Path target) throws IOException;

  /** Deletes {@code file} if it exists. */
  void delete(Path file) throws IOException;

  void syncDirectory(Path directory) throws IOException;

  Space getSpace(Path directory) throws IOException;

  /** Returns the mount point of the file system that holds {@code directory}, or the root. */
  Path findMountPoint(Path directory) throws IOException;

  /**
   * Returns the mount point that /etc/fstab gives {@code directory}, if it is not mounted. The
   * directory need not exist.
   */
  @Nullable Path findAbsentMount(Path directory) throws IOException;

  /**
   * Creates {@code directory} durably if needed, and locks it until the result is closed.
   *
   * @throws DirectoryLockedException if another store holds the lock
   */
  Closeable lockDirectory(Path directory) throws IOException;

  /**
   * Creates this process's memory file, or returns null if buffers are configured to be private.
   *
   * @param dataDirectories identifies the server, whose processes can take over each other's files
   * @throws IOException if there is no shared memory for {@code bufferBytes}
   */
  @Nullable SharedMemory openSharedMemory(List<Path> dataDirectories, long bufferBytes)
      throws IOException;
}
