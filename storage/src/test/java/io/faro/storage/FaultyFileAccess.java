package io.faro.storage;

import io.faro.storage.file.ForwardingFileAccess;
import io.faro.storage.file.LocalFileAccess;
import io.faro.storage.file.LocalSharedMemory;
import io.faro.storage.file.SharedMemory;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Local files with faults that a test sets for each directory. */
final class FaultyFileAccess extends ForwardingFileAccess {
  enum Fault {
    NONE,
    FULL,
    WRITES_FAIL,
    ALL_FAILS,
    HUNG,
    /** Only the reads of segments fail. */
    SEGMENT_READS_FAIL,
    /** Writes and the reads of segments fail, so a start can still identify the disk. */
    DYING,
    /** The directory can be opened but not read. */
    LISTING_FAILS,
    /** No file can be created, but any can be deleted. */
    NO_INODES,
    /** Only the writes to segments block. */
    FLUSH_BLOCKED
  }

  final AtomicLong readBytes = new AtomicLong();
  final AtomicInteger segmentSyncCount = new AtomicInteger();
  final AtomicInteger spaceReadCount = new AtomicInteger();
  final AtomicInteger blockedCount = new AtomicInteger();

  /** The directories that are reported as mount points. */
  final Set<Path> mountPoints = ConcurrentHashMap.newKeySet();

  /** The directories that are reported as configured mount points that are not mounted. */
  final Set<Path> absentMounts = ConcurrentHashMap.newKeySet();

  /** If positive, the size of each directory's file system, which its files then fill. */
  volatile long capacityBytes;

  /** If set, what each directory's file system reports. */
  volatile @Nullable Space fixedSpace;

  volatile Runnable syncObserver = () -> {};
  volatile Runnable readObserver = () -> {};
  volatile Consumer<Path> segmentReadObserver = directory -> {};

  /** If set, the buffer is in a file there. */
  volatile @Nullable Path bufferDirectory;

  volatile @Nullable LocalSharedMemory sharedMemory;

  private record State(Fault fault, CompletableFuture<Void> ended) {}

  private final Map<Path, State> states = new ConcurrentHashMap<>();

  FaultyFileAccess() {
    super(new LocalFileAccess(true));
  }

  void setFault(Path directory, Fault fault) {
    State previous = states.put(directory, new State(fault, new CompletableFuture<>()));
    if (previous != null) {
      previous.ended.complete(null);
    }
  }

  void clearFaults() {
    states.keySet().forEach(directory -> setFault(directory, Fault.NONE));
  }

  @Override
  public OpenFile open(Path path, Mode mode) throws IOException {
    Path directory = path.getParent();
    check(directory, mode == Mode.WRITE || mode == Mode.BULK_WRITE);
    if (check(directory, false) == Fault.NO_INODES
        && (mode == Mode.WRITE || mode == Mode.BULK_WRITE)
        && !Files.exists(path)) {
      throw new IOException("No space left on device");
    }
    return new ForwardingFile(super.open(path, mode)) {
      @Override
      public void read(ByteBuffer destination, long position) throws IOException {
        Fault fault = check(directory, false);
        if (mode == Mode.BULK_READ && (fault == Fault.SEGMENT_READS_FAIL || fault == Fault.DYING)) {
          throw new IOException("Input/output error");
        }
        readObserver.run();
        if (mode == Mode.BULK_READ) {
          segmentReadObserver.accept(directory);
        }
        readBytes.addAndGet(destination.remaining());
        super.read(destination, position);
      }

      @Override
      public void write(ByteBuffer source, long position) throws IOException {
        if (mode == Mode.BULK_WRITE) {
          blockDuring(directory, Fault.FLUSH_BLOCKED);
        }
        if (check(directory, true) == Fault.FULL
            || (capacityBytes > 0 && getSpace(directory).freeBytes() < source.remaining())) {
          throw new IOException("No space left on device");
        }
        super.write(source, position);
      }

      @Override
      public void sync() throws IOException {
        // Durability is tested on simulated disks, and a real sync would only slow these tests.
        check(directory, true);
        syncObserver.run();
        segmentSyncCount.addAndGet(mode == Mode.BULK_WRITE ? 1 : 0);
      }
    };
  }

  @Override
  public List<String> list(Path directory) throws IOException {
    if (check(directory, false) == Fault.LISTING_FAILS) {
      throw new UncheckedIOException(new IOException("Bad message"));
    }
    return super.list(directory);
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    check(source.getParent(), true);
    super.rename(source, target);
  }

  @Override
  public void delete(Path file) throws IOException {
    check(file.getParent(), true);
    super.delete(file);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    check(directory, true);
  }

  @Override
  public Space getSpace(Path directory) throws IOException {
    spaceReadCount.incrementAndGet();
    if (fixedSpace != null) {
      return fixedSpace;
    }
    if (capacityBytes > 0) {
      long usedBytes =
          list(directory).stream()
              .mapToLong(name -> directory.resolve(name).toFile().length())
              .sum();
      return new Space(capacityBytes, Math.max(0, capacityBytes - usedBytes));
    }
    return new Space(1L << 34, check(directory, false) == Fault.FULL ? 0 : 1L << 33);
  }

  @Override
  public Path findMountPoint(Path directory) throws IOException {
    return mountPoints.contains(directory) ? directory : super.findMountPoint(directory);
  }

  @Override
  public @Nullable Path findAbsentMount(Path directory) {
    return absentMounts.contains(directory) ? directory : null;
  }

  @Override
  public Closeable lockDirectory(Path directory) throws IOException {
    check(directory, false);
    return super.lockDirectory(directory);
  }

  @Override
  public @Nullable SharedMemory openSharedMemory(List<Path> dataDirectories, long bufferBytes)
      throws IOException {
    if (bufferDirectory == null) {
      return null;
    }
    sharedMemory = new LocalSharedMemory(bufferDirectory, dataDirectories);
    return sharedMemory;
  }

  private Fault check(Path directory, boolean writing) throws IOException {
    Fault fault = blockDuring(directory, Fault.HUNG);
    if (fault == Fault.ALL_FAILS
        || (writing && (fault == Fault.WRITES_FAIL || fault == Fault.DYING))) {
      throw new IOException("Input/output error");
    }
    return fault;
  }

  private Fault blockDuring(Path directory, Fault blockingFault) {
    State state = states.get(directory);
    while (state != null && state.fault == blockingFault) {
      blockedCount.incrementAndGet();
      state.ended.join();
      blockedCount.decrementAndGet();
      state = states.get(directory);
    }
    return state == null ? Fault.NONE : state.fault;
  }
}
