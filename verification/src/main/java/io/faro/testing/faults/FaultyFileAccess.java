package io.faro.testing.faults;

import io.faro.storage.file.FileAccess;
import io.faro.storage.file.ForwardingFileAccess;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** Applies a {@link DiskFault} to the files of one server. Thread-safe. */
final class FaultyFileAccess extends ForwardingFileAccess {
  static final long SLOW_BYTES_PER_SECOND = 6 << 20;

  private static final Duration HANG_CHECK_INTERVAL = Duration.ofMillis(20);

  private interface Modification {
    void run() throws IOException;
  }

  private final FileAccess delegate;
  private final Map<Path, Long> syncedSizesOfDirtyFiles = new ConcurrentHashMap<>();

  /** Modifications share the lock, and a power loss takes it exclusively. */
  private final ReadWriteLock powerLock = new ReentrantReadWriteLock();

  private volatile DiskFault fault = DiskFault.NONE;

  FaultyFileAccess(FileAccess delegate) {
    super(delegate);
    this.delegate = delegate;
  }

  /** Replaces the current fault. With a power loss it does not return. */
  void setFault(DiskFault newFault) throws IOException {
    fault = newFault;
    if (newFault.type() == DiskFault.Type.POWER_LOSS) {
      powerLock.writeLock().lock();
      for (Map.Entry<Path, Long> entry : syncedSizesOfDirtyFiles.entrySet()) {
        try (FileChannel channel = FileChannel.open(entry.getKey(), StandardOpenOption.WRITE)) {
          channel.truncate(entry.getValue());
        }
      }
      Runtime.getRuntime().halt(1);
    }
  }

  @Override
  public OpenFile open(Path file, Mode mode) throws IOException {
    applyFault(file);
    return new FaultyFile(file, delegate.open(file, mode));
  }

  @Override
  public List<String> list(Path directory) throws IOException {
    applyFault(directory);
    return delegate.list(directory);
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    applyModification(
        source,
        () -> {
          delegate.rename(source, target);
          Long syncedSize = syncedSizesOfDirtyFiles.remove(source);
          syncedSizesOfDirtyFiles.compute(target, (path, previousSize) -> syncedSize);
        });
  }

  @Override
  public void delete(Path file) throws IOException {
    applyModification(
        file,
        () -> {
          delegate.delete(file);
          syncedSizesOfDirtyFiles.remove(file);
        });
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    applyModification(directory, () -> delegate.syncDirectory(directory));
  }

  @Override
  public Space getSpace(Path directory) throws IOException {
    applyFault(directory);
    Space space = delegate.getSpace(directory);
    return fault.getType(directory) == DiskFault.Type.FULL
        ? new Space(space.capacityBytes(), 0)
        : space;
  }

  @Override
  public Closeable lockDirectory(Path directory) throws IOException {
    applyFault(directory);
    return delegate.lockDirectory(directory);
  }

  private void applyFault(Path path) throws IOException {
    while (fault.getType(path) == DiskFault.Type.HUNG) {
      LockSupport.parkNanos(HANG_CHECK_INTERVAL.toNanos());
    }
    if (fault.getType(path) == DiskFault.Type.FAILED) {
      throw new IOException("Input/output error");
    }
  }

  private synchronized void delayWrite(int byteCount) {
    LockSupport.parkNanos(byteCount * 1_000_000_000L / SLOW_BYTES_PER_SECOND);
  }

  private void applyModification(Path path, Modification modification) throws IOException {
    applyFault(path);
    powerLock.readLock().lock();
    try {
      modification.run();
    } finally {
      powerLock.readLock().unlock();
    }
  }

  private final class FaultyFile implements OpenFile {
    private final Path path;
    private final OpenFile file;

    FaultyFile(Path path, OpenFile file) {
      this.path = path;
      this.file = file;
    }

    @Override
    public void read(ByteBuffer destination, long position) throws IOException {
      applyFault(path);
      file.read(destination, position);
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
      if (fault.getType(path) == DiskFault.Type.FULL) {
        throw new IOException("No space left on device");
      }
      if (fault.getType(path) == DiskFault.Type.SLOW) {
        delayWrite(source.remaining());
      }
      applyModification(
          path,
          () -> {
            syncedSizesOfDirtyFiles.putIfAbsent(path, file.getSize());
            file.write(source, position);
          });
    }

    @Override
    public void sync() throws IOException {
      applyModification(
          path,
          () -> {
            file.sync();
            syncedSizesOfDirtyFiles.remove(path);
          });
    }

    @Override
    public long getSize() throws IOException {
      applyFault(path);
      return file.getSize();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
