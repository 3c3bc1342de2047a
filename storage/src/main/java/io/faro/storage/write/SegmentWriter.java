package io.faro.storage.write;

import static io.faro.storage.file.FileAccess.ALIGNMENT;
import static java.util.Objects.requireNonNull;

import io.faro.storage.buffer.PinnedRun;
import io.faro.storage.catalog.Segment;
import io.faro.storage.catalog.SegmentFiles;
import io.faro.storage.file.FileAccess.OpenFile;
import io.faro.storage.format.RecordHeader;
import io.faro.storage.format.RunDescriptor;
import io.faro.storage.memory.RunMemory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Appends one batch of records to a segment, through an aligned staging buffer. A batch starts and
 * ends at a multiple of the alignment, so a torn write never touches an earlier batch.
 */
final class SegmentWriter {
  private static final ByteBuffer ZEROS = ByteBuffer.allocate(ALIGNMENT).asReadOnlyBuffer();

  private interface ByteSource {
    void read(int offset, ByteBuffer destination, int destinationOffset, int length)
        throws IOException;
  }

  private final OpenFile file;
  private final long segmentId;
  private final long startOffset;
  private final ByteBuffer staging;
  private long stagingOffset;
  private int stagedBytes;

  /** The capacity of {@code staging} is the size of each write. */
  SegmentWriter(OpenFile file, long segmentId, long startOffset, ByteBuffer staging) {
    this.file = file;
    this.segmentId = segmentId;
    this.startOffset = startOffset;
    this.staging = staging;
    this.stagingOffset = startOffset;
  }

  long getOffset() {
    return stagingOffset + stagedBytes;
  }

  /** Appends a run's record. {@code onReadFailure} runs if its old segment cannot be read. */
  void appendRun(
      RunDescriptor run, PinnedRun source, SegmentFiles files, Consumer<IOException> onReadFailure)
      throws IOException {
    appendHeader(new RecordHeader(startOffset, run, !source.run().getCorruptEntries().isEmpty()));
    RunMemory memory = source.memory();
    if (memory != null) {
      appendBuffered(run, memory);
    } else {
      appendStored(run, source, files, onReadFailure);
    }
    padToAlignment(RecordHeader.ALIGNMENT);
  }

  /** Gathers the blocks in index order. */
  private void appendBuffered(RunDescriptor run, RunMemory memory) throws IOException {
    ByteSource pages = memory.bytes::read;
    append(pages, run.summary().dataBytes(), run.indexBytes());
    int[] extents = memory.listExtents(entry -> entry, run.summary().blockCount());
    for (int index = 0; index < extents.length; index += 2) {
      append(pages, extents[index], extents[index + 1]);
    }
  }

  /** The index and the blocks are copied unverified, and keep their checksums. */
  private void appendStored(
      RunDescriptor run, PinnedRun source, SegmentFiles files, Consumer<IOException> onReadFailure)
      throws IOException {
    Segment segment = requireNonNull(source.segment());
    append(
        (offset, destination, destinationOffset, length) -> {
          try {
            files.read(
                segment,
                source.segmentOffset() + offset,
                destination.slice(destinationOffset, length));
          } catch (IOException e) {
            onReadFailure.accept(e);
            throw e;
          }
        },
        RecordHeader.BYTES,
        run.indexBytes() + run.summary().dataBytes());
  }

  void sync() throws IOException {
    finishWrite();
    file.sync();
  }

  /** Records that the batch is synced, so that recovery need not read its blocks. */
  void appendCommitRecord() throws IOException {
    appendHeader(new RecordHeader(getOffset(), null, false));
    finishWrite();
  }

  private void appendHeader(RecordHeader header) throws IOException {
    append(header.encode(segmentId, getOffset()), RecordHeader.BYTES);
  }

  private void padToAlignment(int alignment) throws IOException {
    append(ZEROS, -stagedBytes & (alignment - 1));
  }

  private void append(ByteBuffer source, int byteCount) throws IOException {
    append(
        (offset, destination, destinationOffset, length) ->
            destination.put(destinationOffset, source, offset, length),
        0,
        byteCount);
  }

  private void append(ByteSource source, int offset, int length) throws IOException {
    for (int copied = 0; copied < length; ) {
      int byteCount = Math.min(length - copied, staging.capacity() - stagedBytes);
      source.read(offset + copied, staging, stagedBytes, byteCount);
      copied += byteCount;
      stagedBytes += byteCount;
      if (stagedBytes == staging.capacity()) {
        writeStaged();
      }
    }
  }

  private void finishWrite() throws IOException {
    padToAlignment(ALIGNMENT);
    if (stagedBytes > 0) {
      writeStaged();
    }
  }

  private void writeStaged() throws IOException {
    file.write(staging.slice(0, stagedBytes), stagingOffset);
    stagingOffset += stagedBytes;
    stagedBytes = 0;
  }
}
