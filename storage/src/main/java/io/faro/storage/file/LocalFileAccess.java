package io.faro.storage.file;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operating system's files. Only their owner can read the files that it creates. */
public final class LocalFileAccess implements FileAccess {
  private static final Logger LOG = LoggerFactory.getLogger(LocalFileAccess.class);
  private static final String LOCK_FILE = "lock";
  private static final int BOUNCE_BUFFER_BYTES = 1 << 20;

  /**
   * The file keys of the directories that this process has locked. Their lock files must not be
   * opened again under any path, because closing any descriptor of a file releases its POSIX lock.
   */
  private static final Set<Object> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private final boolean directIo;
  private final @Nullable Path bufferDirectory;
  private final Set<Path> directIoDirectories = ConcurrentHashMap.newKeySet();

  /** Looking a file store up parses the mount table. */
  private final Map<Path, FileStore> fileStores = new ConcurrentHashMap<>();

  @SuppressWarnings("ThreadLocalUsage") // The buffers must not outlive this instance.
  private final ThreadLocal<ByteBuffer> bounceBuffers =
      ThreadLocal.withInitial(
          () -> ByteBuffer.allocateDirect(BOUNCE_BUFFER_BYTES + ALIGNMENT).alignedSlice(ALIGNMENT));

  /** With {@code directIo}, segment data bypasses the page cache where the file system allows. */
  public LocalFileAccess(boolean directIo) {
    this(directIo, null);
  }

  /** With a {@code bufferDirectory}, the buffer is in a file there. */
  public LocalFileAccess(boolean directIo, @Nullable Path bufferDirectory) {
    this.directIo = directIo;
    this.bufferDirectory = bufferDirectory;
  }

  @Override
  public OpenFile open(Path file, Mode mode) throws IOException {
    boolean direct =
        (mode == Mode.BULK_READ || mode == Mode.BULK_WRITE)
            && directIoDirectories.contains(file.getParent());
    boolean writable = mode == Mode.WRITE || mode == Mode.BULK_WRITE;
    return new LocalFile(openChannel(file, writable, direct), direct);
  }

  @Override
  public List<String> list(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(Path file) throws IOException {
    Files.deleteIfExists(file);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  @Override
  public Space getSpace(Path directory) throws IOException {
    FileStore store = fileStores.get(directory);
    if (store == null) {
      store = Files.getFileStore(directory);
      fileStores.put(directory, store);
    }
    return new Space(store.getTotalSpace(), store.getUsableSpace());
  }

  @Override
  public Path findMountPoint(Path directory) throws IOException {
    return MountTables.SYSTEM.findMountPoint(directory);
  }

  @Override
  public @Nullable Path findAbsentMount(Path directory) throws IOException {
    return MountTables.SYSTEM.findAbsentMount(directory);
  }

  @Override
  public Closeable lockDirectory(Path directory) throws IOException {
    createDirectory(directory);
    Object key =
        Objects.requireNonNullElse(
            Files.readAttributes(directory, BasicFileAttributes.class).fileKey(),
            directory.toRealPath());
    if (!LOCKED_DIRECTORIES.add(key)) {
      throw new DirectoryLockedException(directory);
    }
    try {
      FileChannel channel = openLockedFile(directory);
      return () -> {
        try {
          channel.close();
        } finally {
          LOCKED_DIRECTORIES.remove(key);
        }
      };
    } catch (IOException | RuntimeException e) {
      LOCKED_DIRECTORIES.remove(key);
      throw e;
    }
  }

  @Override
  public @Nullable SharedMemory openSharedMemory(List<Path> dataDirectories, long bufferBytes)
      throws IOException {
    if (bufferDirectory == null) {
      return null;
    }
    LocalSharedMemory.checkDirectory(bufferDirectory, bufferBytes);
    return new LocalSharedMemory(bufferDirectory, dataDirectories);
  }

  /** On a read-only file system the lock is shared, which still excludes every writing process. */
  private FileChannel openLockedFile(Path directory) throws IOException {
    Path lockFile = directory.resolve(LOCK_FILE);
    // The path may now lead to another file system.
    fileStores.remove(directory);
    directIoDirectories.remove(directory);
    if (directIo && supportsDirectIo(lockFile)) {
      directIoDirectories.add(directory);
    }
    FileChannel channel;
    boolean readOnly = false;
    try {
      channel = openChannel(lockFile, true, false);
    } catch (IOException e) {
      // After an error, ext4 refuses writes although its mount and access(2) still permit them.
      if (!Files.exists(lockFile)) {
        throw e;
      }
      readOnly = true;
      channel = openChannel(lockFile, false, false);
    }
    try {
      if (channel.tryLock(0, Long.MAX_VALUE, readOnly) == null) {
        throw new DirectoryLockedException(directory);
      }
      return channel;
    } catch (IOException | OverlappingFileLockException e) {
      channel.close();
      throw e instanceof IOException failure ? failure : new DirectoryLockedException(directory);
    }
  }

  private void createDirectory(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectory(parent);
      Files.createDirectories(directory);
      syncDirectory(parent);
    }
  }

  private static boolean supportsDirectIo(Path file) {
    try {
      openChannel(file, true, true).close();
      long blockBytes = Files.getFileStore(file).getBlockSize();
      if (ALIGNMENT % blockBytes != 0) {
        throw new IOException("the block size is " + blockBytes + " bytes");
      }
      return true;
    } catch (IOException | UnsupportedOperationException e) {
      LOG.warn("Using the page cache in {}: direct I/O failed: {}", file.getParent(), e.toString());
      return false;
    }
  }

  private static FileChannel openChannel(Path file, boolean writable, boolean direct)
      throws IOException {
    Set<OpenOption> options = new HashSet<>(writable ? List.of(CREATE, WRITE) : List.of(READ));
    if (direct) {
      options.add(ExtendedOpenOption.DIRECT);
    }
    return writable
        ? FileChannel.open(
            file,
            options,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))
        : FileChannel.open(file, options);
  }

  private static boolean isAligned(ByteBuffer buffer, long position) {
    return buffer.isDirect()
        && position % ALIGNMENT == 0
        && buffer.remaining() % ALIGNMENT == 0
        && buffer.alignmentOffset(buffer.position(), ALIGNMENT) == 0;
  }

  /** The JDK copies a heap buffer through a direct one of the same size, which its thread keeps. */
  private static ByteBuffer limitHeapBytes(ByteBuffer buffer) {
    int length =
        buffer.isDirect() ? buffer.remaining() : Math.min(buffer.remaining(), BOUNCE_BUFFER_BYTES);
    return buffer.slice(buffer.position(), length);
  }

  private static int advance(ByteBuffer buffer, int byteCount) {
    buffer.position(buffer.position() + Math.max(0, byteCount));
    return byteCount;
  }

  private final class LocalFile implements OpenFile {
    private final FileChannel channel;
    private final boolean direct;

    LocalFile(FileChannel channel, boolean direct) {
      this.channel = channel;
      this.direct = direct;
    }

    @Override
    public void read(ByteBuffer destination, long position) throws IOException {
      long offset = position;
      while (destination.hasRemaining()) {
        int byteCount =
            direct && !isAligned(destination, offset)
                ? readUnaligned(destination, offset)
                : advance(destination, channel.read(limitHeapBytes(destination), offset));
        if (byteCount <= 0) {
          throw new EOFException("the file ends before byte " + offset);
        }
        offset += byteCount;
      }
    }

    private int readUnaligned(ByteBuffer destination, long position) throws IOException {
      int skippedBytes = (int) (position % ALIGNMENT);
      int end = Math.min(BOUNCE_BUFFER_BYTES, skippedBytes + destination.remaining());
      ByteBuffer bounce = bounceBuffers.get().clear().limit((end + ALIGNMENT - 1) & -ALIGNMENT);
      int byteCount = Math.min(end, channel.read(bounce, position - skippedBytes)) - skippedBytes;
      if (byteCount > 0) {
        destination.put(bounce.slice(skippedBytes, byteCount));
      }
      return byteCount;
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
      long offset = position;
      while (source.hasRemaining()) {
        offset += advance(source, channel.write(limitHeapBytes(source), offset));
      }
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
