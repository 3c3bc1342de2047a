package io.faro.storage.format;

import io.faro.core.ShuffleKey;
import io.faro.core.placement.GroupPlacement;
import io.faro.storage.format.Checkpoint.RunAddress;
import io.faro.storage.format.Checkpoint.SegmentEntry;
import io.faro.storage.format.Checkpoint.Watermark;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/** Reads a {@link Checkpoint} of any size through a window of fixed size. Not thread-safe. */
public final class CheckpointDecoder {
  private static final int INCARNATION_OFFSET = Formats.PREFIX_BYTES + Long.BYTES;
  private static final int HEAD_BYTES = INCARNATION_OFFSET + Long.BYTES;

  /** The file of a checkpoint. */
  public interface Source {
    void read(ByteBuffer destination, long position) throws IOException;
  }

  private interface ElementDecoder<T> {
    T decode() throws IOException;
  }

  private final Source source;
  private final long fileBytes;
  private final ByteBuffer window;
  private final ByteBuffer head = ByteBuffer.allocate(HEAD_BYTES);
  private final CRC32C checksum = new CRC32C();

  /** The checksum of the same file with a stopped incarnation of 0. */
  private final CRC32C revokedChecksum = new CRC32C();

  private final Map<ByteBuffer, GroupPlacement> placements = new HashMap<>();
  private long readOffset;

  public CheckpointDecoder(Source source, long fileBytes) {
    this.source = source;
    this.fileBytes = fileBytes;
    this.window =
        ByteBuffer.allocate((int) Math.min(fileBytes, CheckpointEncoder.WINDOW_BYTES)).limit(0);
  }

  /** Reads the file. Call it once. */
  public Checkpoint decode() throws IOException {
    require(HEAD_BYTES);
    Formats.checkMagic(window, Checkpoint.MAGIC);
    window.position(Formats.PREFIX_BYTES);
    Checkpoint checkpoint;
    try {
      checkpoint = decodeBody();
    } catch (BufferUnderflowException | IllegalArgumentException e) {
      checkSeal();
      throw Formats.newMalformedException(e);
    }
    checkSeal();
    return checkpoint;
  }

  /**
   * Returns the first bytes of the decoded file with a stopped incarnation of 0. They lie within
   * one sector, so they can be written in place.
   */
  public ByteBuffer getRevokingHeader() {
    return head.duplicate().putInt(Formats.CHECKSUM_OFFSET, (int) revokedChecksum.getValue());
  }

  private Checkpoint decodeBody() throws IOException {
    return new Checkpoint(
        window.getLong(),
        window.getLong(),
        decodeList(() -> require(Long.BYTES).getLong()),
        decodeList(this::decodeWatermark),
        decodeList(this::decodeSegment),
        require(1).hasRemaining() ? decodeList(this::decodeRunAddress) : List.of());
  }

  private <T> List<T> decodeList(ElementDecoder<T> elementDecoder) throws IOException {
    int count = require(Integer.BYTES).getInt();
    if (count < 0) {
      throw new IllegalArgumentException("length " + count + " is negative");
    }
    List<T> elements = new ArrayList<>();
    for (; count > 0; count--) {
      elements.add(elementDecoder.decode());
    }
    return elements;
  }

  private Watermark decodeWatermark() throws IOException {
    require(CheckpointEncoder.WATERMARK_BYTES);
    return new Watermark(new ShuffleKey(window.getLong(), window.getInt()), window.getLong());
  }

  private SegmentEntry decodeSegment() throws IOException {
    require(CheckpointEncoder.SEGMENT_BYTES);
    return new SegmentEntry(window.getLong(), decodeOffset(), decodeList(this::decodeRun));
  }

  private StoredRun decodeRun() throws IOException {
    require(CheckpointEncoder.RUN_BYTES + RunSummary.MAX_BLOCKS / Byte.SIZE);
    long offset = decodeOffset();
    RunDescriptor descriptor = RunDescriptor.decode(window, placements);
    byte[] corruptEntries = Formats.getBytes(window);
    return new StoredRun(
        offset,
        descriptor,
        corruptEntries.length == 0 ? StoredRun.NO_ENTRIES : BitSet.valueOf(corruptEntries));
  }

  private RunAddress decodeRunAddress() throws IOException {
    require(CheckpointEncoder.RUN_ADDRESS_BYTES);
    return new RunAddress(window.getLong(), window.getLong());
  }

  private long decodeOffset() {
    long offset = window.getLong();
    if (offset < 0 || offset % RecordHeader.ALIGNMENT != 0) {
      throw new IllegalArgumentException("offset " + offset + " is not a record boundary");
    }
    return offset;
  }

  private void checkSeal() throws IOException {
    while (readOffset < fileBytes) {
      window.position(window.limit());
      require(1);
    }
    Formats.checkSeal(head, (int) checksum.getValue());
  }

  /** Returns the window, with {@code byteCount} bytes remaining unless the file ends earlier. */
  private ByteBuffer require(int byteCount) throws IOException {
    if (window.remaining() >= byteCount || readOffset == fileBytes) {
      return window;
    }
    int start = window.compact().position();
    int readBytes = (int) Math.min(window.remaining(), fileBytes - readOffset);
    source.read(window.slice(start, readBytes), readOffset);
    window.position(0).limit(start + readBytes);
    if (readOffset == 0) {
      start = Math.min(HEAD_BYTES, readBytes);
      int sealedBytes = Math.max(0, start - Formats.VERSION_OFFSET);
      checksum.update(head.put(0, window, 0, start).slice(Formats.VERSION_OFFSET, sealedBytes));
      revokedChecksum.update(
          head.putLong(INCARNATION_OFFSET, 0).slice(Formats.VERSION_OFFSET, sealedBytes));
    }
    checksum.update(window.duplicate().position(start));
    revokedChecksum.update(window.duplicate().position(start));
    readOffset += readBytes;
    return window;
  }
}
