package io.faro.testing.support;

import java.io.EOFException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** The content of a file, and what is needed to undo the writes that are not yet synced. */
final class SimulatedFile {
  private static final int SECTOR_BYTES = 512;

  /** An unsynced write of at most one sector, with the bytes that it replaced. */
  @SuppressWarnings("ArrayRecordComponent")
  private record SectorWrite(int offset, byte[] oldBytes, byte[] newBytes) {}

  private final List<SectorWrite> unsyncedWrites = new ArrayList<>();
  private byte[] bytes = new byte[0];
  private int size;
  private int syncedSize;

  int getSize() {
    return size;
  }

  void read(ByteBuffer destination, long position) throws EOFException {
    if (position + destination.remaining() > size) {
      throw new EOFException("read past the file size " + size);
    }
    destination.put(bytes, (int) position, destination.remaining());
  }

  void write(ByteBuffer source, long position) {
    int offset = Math.toIntExact(position);
    size = Math.max(size, offset + source.remaining());
    if (size > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size, 2 * bytes.length));
    }
    while (source.hasRemaining()) {
      int end = Math.min(offset + source.remaining(), (offset / SECTOR_BYTES + 1) * SECTOR_BYTES);
      byte[] oldBytes = Arrays.copyOfRange(bytes, offset, end);
      source.get(bytes, offset, end - offset);
      unsyncedWrites.add(new SectorWrite(offset, oldBytes, Arrays.copyOfRange(bytes, offset, end)));
      offset = end;
    }
  }

  void sync() {
    unsyncedWrites.clear();
    syncedSize = size;
  }

  /** Keeps each unsynced sector with {@code survivalProbability}, and any unsynced size. */
  void losePower(RandomGenerator random, double survivalProbability) {
    for (int index = unsyncedWrites.size() - 1; index >= 0; index--) {
      applySector(unsyncedWrites.get(index).offset(), unsyncedWrites.get(index).oldBytes());
    }
    for (SectorWrite write : unsyncedWrites) {
      if (random.nextDouble() < survivalProbability) {
        applySector(write.offset(), write.newBytes());
      }
    }
    if (random.nextBoolean()) {
      size = random.nextInt(syncedSize, size + 1);
      Arrays.fill(bytes, size, bytes.length, (byte) 0);
    }
    sync();
  }

  void flipBit(RandomGenerator random) {
    if (size > 0) {
      bytes[random.nextInt(size)] ^= (byte) (1 << random.nextInt(8));
    }
  }

  SimulatedFile copy() {
    SimulatedFile copy = new SimulatedFile();
    copy.bytes = Arrays.copyOf(bytes, size);
    copy.size = size;
    copy.syncedSize = size;
    return copy;
  }

  private void applySector(int offset, byte[] sector) {
    System.arraycopy(sector, 0, bytes, offset, sector.length);
  }
}
