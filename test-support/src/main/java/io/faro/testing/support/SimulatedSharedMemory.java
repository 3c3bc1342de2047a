package io.faro.testing.support;

import io.faro.storage.file.SharedMemory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The tmpfs of one machine. It has no reaper, so only the next process deletes a stale file. */
public final class SimulatedSharedMemory {
  private static final Path DIRECTORY = Path.of("/dev/shm");

  private static final class MemoryFile {
    final SortedMap<Long, ByteBuffer> slabsByPosition = new TreeMap<>();
    ByteBuffer manifest = ByteBuffer.allocate(0);

    /** The incarnation that handed it over, or 0. */
    long incarnation;
  }

  private final RandomGenerator random;
  private final List<MemoryFile> files = new ArrayList<>();
  private boolean full;
  private int claimCount;

  SimulatedSharedMemory(RandomGenerator random) {
    this.random = random;
  }

  public int getFileCount() {
    return files.size();
  }

  /** Returns how many processes have taken over a buffer. */
  public int getClaimCount() {
    return claimCount;
  }

  /** Sets whether allocations and handoffs fail for lack of space. */
  public void setFull(boolean full) {
    this.full = full;
  }

  /** Flips {@code count} random bits in each file that was handed over. */
  public void flipBits(int count) {
    for (MemoryFile file : files) {
      List<ByteBuffer> parts = new ArrayList<>(file.slabsByPosition.values());
      parts.add(file.manifest);
      for (int index = 0; file.incarnation != 0 && index < count; index++) {
        ByteBuffer part = parts.get(random.nextInt(parts.size()));
        int offset = random.nextInt(part.limit());
        part.put(offset, (byte) (part.get(offset) ^ (1 << random.nextInt(Byte.SIZE))));
      }
    }
  }

  public void clear() {
    files.clear();
  }

  SharedMemory open(SimulatedDisks.StepListener stepListener) {
    return new Handle(stepListener);
  }

  private final class Handle implements SharedMemory {
    private final SimulatedDisks.StepListener stepListener;
    private MemoryFile ownFile = new MemoryFile();

    Handle(SimulatedDisks.StepListener stepListener) {
      this.stepListener = stepListener;
      stepListener.beforeStep("createBuffer", DIRECTORY);
      files.add(ownFile);
    }

    @Override
    public @Nullable ByteBuffer readManifest(long incarnation) {
      MemoryFile file = findFile(incarnation);
      return file == null ? null : file.manifest.duplicate();
    }

    @Override
    public List<ByteBuffer> claim(long incarnation, int slabCount, int slabBytes)
        throws IOException {
      stepListener.beforeStep("claimBuffer", DIRECTORY);
      MemoryFile file = findFile(incarnation);
      if (file == null) {
        throw new IOException("No such file");
      }
      files.remove(ownFile);
      ownFile = file;
      file.incarnation = 0;
      file.slabsByPosition.tailMap((long) slabCount * slabBytes).clear();
      claimCount++;
      return List.copyOf(file.slabsByPosition.values());
    }

    @Override
    public void deleteStaleFiles() {
      stepListener.beforeStep("deleteStaleBuffers", DIRECTORY);
      files.removeIf(file -> !file.equals(ownFile));
    }

    @Override
    public ByteBuffer allocate(long position, int byteCount) throws IOException {
      checkSpace();
      ByteBuffer slab = ByteBuffer.allocateDirect(byteCount);
      ownFile.slabsByPosition.put(position, slab);
      return slab;
    }

    @Override
    public void handOver(long incarnation, ByteBuffer manifest, Path checkpointFile)
        throws IOException {
      stepListener.beforeStep("writeManifest", DIRECTORY);
      checkSpace();
      ownFile.manifest = manifest;
      stepListener.beforeStep("handOverBuffer", DIRECTORY);
      ownFile.incarnation = incarnation;
    }

    @Override
    public void unlock() {
      stepListener.beforeStep("unlockBuffer", DIRECTORY);
    }

    @Override
    public void release() {
      if (ownFile.incarnation == 0) {
        files.remove(ownFile);
      }
    }

    private @Nullable MemoryFile findFile(long incarnation) {
      return files.stream().filter(file -> file.incarnation == incarnation).findAny().orElse(null);
    }

    private void checkSpace() throws IOException {
      if (full) {
        throw new IOException("No space left on device");
      }
    }
  }
}
