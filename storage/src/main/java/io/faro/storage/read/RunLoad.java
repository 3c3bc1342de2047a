package io.faro.storage.read;

import static java.util.Objects.requireNonNull;

import io.faro.storage.StorageException;
import io.faro.storage.buffer.PinnedRun;
import io.faro.storage.buffer.RunBuffer;
import io.faro.storage.catalog.SegmentFiles;
import io.faro.storage.context.StoreContext;
import io.faro.storage.format.CorruptDataException;
import io.faro.storage.format.RecordHeader;
import io.faro.storage.memory.PagedBytes;
import io.faro.storage.memory.RunMemory;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Reads one stored run into memory, in steps that run one at a time and with no lock held. */
final class RunLoad {
  /** One step reads this fraction of a full run, which bounds how long it delays other work. */
  private static final int STEPS_PER_RUN = 32;

  final PinnedRun pin;
  final RunMemory memory;
  private final StoreContext context;
  private final RunBuffer buffer;
  private final Deque<Selection> remainingParts = new ArrayDeque<>();
  private @Nullable Selection allEntries;

  RunLoad(StoreContext context, RunBuffer buffer, PinnedRun pin) {
    this.context = context;
    this.buffer = buffer;
    this.pin = pin;
    this.memory = new RunMemory(new PagedBytes(buffer.getPool()), context.platform.getNanoTime());
  }

  /** Returns whether {@link #memory} now holds the whole run. */
  boolean readNextPart() throws IOException {
    try (SegmentFiles files = new SegmentFiles(true)) {
      if (allEntries == null) {
        allEntries = selectAllEntries(files);
        remainingParts.addAll(allEntries.split(context.settings.runBytes() / STEPS_PER_RUN));
      }
      appendBlocks(remainingParts.remove(), files);
      if (remainingParts.isEmpty()) {
        appendIndex(allEntries, files);
      }
      return remainingParts.isEmpty();
    }
  }

  private Selection selectAllEntries(SegmentFiles files) throws IOException {
    Selection entries =
        new IndexSearch(context, new RunPartCache(0), files, pin)
            .select(BlockFilter.ALL, 0, 0, Integer.MAX_VALUE);
    if (entries.size() != pin.run().getSummary().blockCount()) {
      throw new CorruptDataException("the index of " + pin.run() + " lacks entries");
    }
    return entries;
  }

  /** Verifies the checksums, because reads from the buffer do not. */
  private void appendBlocks(Selection part, SegmentFiles files) throws IOException {
    int byteCount = part.getByteCount();
    ByteBuf blocks = context.allocator.directBuffer(byteCount, byteCount);
    try {
      ByteBuffer view = blocks.nioBuffer(0, byteCount).slice();
      if (new BlockLoader(context).load(part, files, false, view, 0) != byteCount) {
        throw new CorruptDataException(pin.run() + " has a corrupt block");
      }
      append(view);
    } finally {
      blocks.release();
    }
  }

  private void appendIndex(Selection entries, SegmentFiles files) throws IOException {
    ByteBuffer index = ByteBuffer.allocate(pin.run().getIndexBytes());
    files.read(requireNonNull(pin.segment()), pin.segmentOffset() + RecordHeader.BYTES, index);
    int indexEnd = append(index) + index.capacity();
    append(ByteBuffer.allocate(-indexEnd & (Long.BYTES - 1)));
    ByteBuffer locations = ByteBuffer.allocate(entries.size() * Long.BYTES);
    for (int entry = 0; entry < entries.size(); entry++) {
      locations.putInt(entries.getDataOffset(entry)).putInt(entries.getBlockLength(entry));
    }
    memory.locationsOffset = append(locations);
  }

  /** Appends the whole capacity of {@code source}, and returns its offset. */
  private int append(ByteBuffer source) {
    int byteCount = source.clear().capacity();
    buffer.getPool().preallocate(byteCount);
    int offset =
        context.lock.call(
            () -> {
              if (context.overlapping) {
                throw new StorageException("the buffer belongs to the next process");
              }
              buffer.ensureCapacity(buffer.getPool().roundUp(byteCount));
              return memory.bytes.extend(byteCount);
            });
    memory.bytes.write(offset, source, 0, byteCount);
    return offset;
  }
}
