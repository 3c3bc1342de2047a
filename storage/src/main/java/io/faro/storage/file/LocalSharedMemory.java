package io.faro.storage.file;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A buffer in a file of a tmpfs. Its process locks the file until it exits or calls {@link
 * #unlock}, so that no two processes write its pages. A file that was handed over ends with the
 * manifest and the manifest's int32 length. See journal/buffer-handoff.md.
 *
 * <p>The file is {@code faro-buffer-HASH-RANDOM_ID}, with a hash of the data directories. A planned
 * stop renames it to {@code faro-buffer-HASH-INCARNATION.handoff}.
 */
public final class LocalSharedMemory implements SharedMemory, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(LocalSharedMemory.class);
  private static final String PREFIX = "faro-buffer-";
  private static final int MAX_MAPPING_BYTES = 1 << 30;
  private static final int MAX_MANIFEST_BYTES = 256 << 20;
  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(256 << 10);

  private final Path directory;

  /** Starts the file names of all processes of one server. */
  private final String serverPrefix;

  private final Path file;
  private final BufferReaper reaper;
  private volatile FileChannel channel;

  /** Creates an empty file in {@code directory}, for the server of {@code dataDirectories}. */
  public LocalSharedMemory(Path directory, List<Path> dataDirectories) throws IOException {
    this.directory = directory;
    this.serverPrefix =
        PREFIX + HexFormat.of().toHexDigits(dataDirectories.toString().hashCode()) + "-";
    this.file =
        directory.resolve(
            serverPrefix + HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits()));
    this.reaper = new BufferReaper(file);
    try {
      this.channel =
          FileChannel.open(
              file,
              Set.of(CREATE_NEW, READ, WRITE),
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      channel.lock();
    } catch (IOException e) {
      reaper.close();
      throw e;
    }
  }

  /** Throws unless {@code directory} is on a tmpfs that is larger than {@code bufferBytes}. */
  static void checkDirectory(Path directory, long bufferBytes) throws IOException {
    FileStore fileSystem = Files.getFileStore(directory);
    if (!fileSystem.type().equals("tmpfs") || fileSystem.getTotalSpace() <= bufferBytes) {
      throw new IOException(
          "buffer-directory %s is a %s of %d MiB; expected a tmpfs larger than the buffer's %d MiB"
              .formatted(
                  directory,
                  fileSystem.type(),
                  fileSystem.getTotalSpace() >> 20,
                  bufferBytes >> 20));
    }
  }

  @Override
  public @Nullable ByteBuffer readManifest(long incarnation) throws IOException {
    try (FileChannel source = FileChannel.open(getHandoffFile(incarnation), READ, NOFOLLOW_LINKS)) {
      long endPosition = source.size() - Integer.BYTES;
      int length = readRange(source, endPosition, Integer.BYTES).getInt();
      return readRange(source, endPosition - length, length);
    } catch (NoSuchFileException e) {
      return null;
    }
  }

  @Override
  public List<ByteBuffer> claim(long incarnation, int slabCount, int slabBytes) throws IOException {
    Path handoffFile = getHandoffFile(incarnation);
    long byteCount = (long) slabCount * slabBytes;
    FileChannel claimed = FileChannel.open(handoffFile, READ, WRITE, NOFOLLOW_LINKS);
    try {
      if (!Files.getOwner(handoffFile, NOFOLLOW_LINKS).equals(Files.getOwner(file))
          || !tryLock(claimed)
          || claimed.size() < byteCount) {
        throw new IOException(handoffFile + " is another user's, in use or truncated");
      }
      // Only the manifest is removed, because the previous process may still read a later slab.
      long endPosition = claimed.size() - Integer.BYTES;
      claimed.truncate(
          Math.max(
              byteCount, endPosition - readRange(claimed, endPosition, Integer.BYTES).getInt()));
      List<ByteBuffer> slabs = new ArrayList<>(slabCount);
      for (long position = 0; position < byteCount; position += MAX_MAPPING_BYTES) {
        ByteBuffer mapping =
            claimed.map(
                MapMode.READ_WRITE, position, Math.min(MAX_MAPPING_BYTES, byteCount - position));
        for (int offset = 0; offset < mapping.capacity(); offset += slabBytes) {
          slabs.add(mapping.slice(offset, slabBytes));
        }
      }
      Files.move(handoffFile, file, ATOMIC_MOVE);
      channel.close();
      channel = claimed;
      return slabs;
    } catch (IOException e) {
      claimed.close();
      throw e;
    }
  }

  /** Finds the files whose reaper was killed together with its server. */
  @Override
  public void deleteStaleFiles() throws IOException {
    try (DirectoryStream<Path> candidates = Files.newDirectoryStream(directory, PREFIX + "*")) {
      for (Path candidate : candidates) {
        if (!candidate.equals(file)) {
          deleteIfStale(candidate);
        }
      }
    }
  }

  @Override
  public ByteBuffer allocate(long position, int byteCount) throws IOException {
    // A write to a full tmpfs fails with an error, whereas a page fault would raise SIGBUS.
    for (int offset = 0; offset < byteCount; ) {
      offset +=
          channel.write(
              ZEROS.slice(0, Math.min(ZEROS.capacity(), byteCount - offset)), position + offset);
    }
    return channel.map(MapMode.READ_WRITE, position, byteCount).load();
  }

  @Override
  public void handOver(long incarnation, ByteBuffer manifest, Path checkpointFile)
      throws IOException {
    ByteBuffer length = ByteBuffer.allocate(Integer.BYTES).putInt(0, manifest.remaining());
    channel.position(channel.size());
    while (length.hasRemaining()) {
      channel.write(new ByteBuffer[] {manifest, length});
    }
    reaper.announceHandoff(getHandoffFile(incarnation), checkpointFile);
    Files.move(file, getHandoffFile(incarnation), ATOMIC_MOVE);
  }

  @Override
  public void unlock() throws IOException {
    channel.close();
  }

  @Override
  public void release() {
    try (reaper) {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      LOG.warn("Cannot delete {}: {}", file, e.toString());
    }
  }

  /** Ends the lock and starts the reaper's work, as the exit of the process does. */
  @Override
  public void close() throws IOException {
    reaper.close();
    channel.close();
  }

  private Path getHandoffFile(long incarnation) {
    return directory.resolve(serverPrefix + HexFormat.of().toHexDigits(incarnation) + ".handoff");
  }

  private void deleteIfStale(Path candidate) {
    try {
      Instant modificationTime = Files.getLastModifiedTime(candidate, NOFOLLOW_LINKS).toInstant();
      if (candidate.getFileName().toString().startsWith(serverPrefix)
          || modificationTime
              .plus(BufferReaper.HANDOFF_TIMEOUT)
              .isBefore(Files.getLastModifiedTime(file).toInstant())) {
        try (FileChannel stale = FileChannel.open(candidate, READ, WRITE, NOFOLLOW_LINKS)) {
          if (tryLock(stale)) {
            Files.delete(candidate);
          }
        }
      }
    } catch (IOException e) {
      LOG.debug("{} is another user's file, or was just deleted", candidate, e);
    }
  }

  private static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  private static ByteBuffer readRange(FileChannel source, long position, int length)
      throws IOException {
    if (position < 0 || length < 0 || length > MAX_MANIFEST_BYTES) {
      throw new IOException(
          "the manifest cannot have " + length + " bytes at position " + position);
    }
    ByteBuffer content = ByteBuffer.allocate(length);
    while (content.hasRemaining()) {
      if (source.read(content, position + content.position()) < 0) {
        throw new IOException("the manifest is truncated");
      }
    }
    return content.flip();
  }
}
