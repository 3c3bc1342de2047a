package io.faro.storage.catalog;

import io.faro.storage.file.FileAccess.Mode;
import io.faro.storage.file.FileAccess.OpenFile;
import io.faro.storage.format.CorruptDataException;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The segments that one task has open for reading. No descriptor outlives its task, so their number
 * is bounded by the threads. Not thread-safe.
 */
public final class SegmentFiles implements Closeable {
  private static final int MAX_OPEN_FILES = 4;

  /** The read needs a disk, and the task must not block. */
  public static final class WouldBlockException extends IOException {
    private static final long serialVersionUID = 1;
  }

  private final Map<Segment, OpenFile> files = new LinkedHashMap<>();
  private final boolean mayBlock;
  private final boolean salvage;
  private boolean readError;

  public SegmentFiles(boolean mayBlock) {
    this(mayBlock, false);
  }

  /** {@code salvage} is as in {@link io.faro.storage.ReadControl}. */
  public SegmentFiles(boolean mayBlock, boolean salvage) {
    this.mayBlock = mayBlock;
    this.salvage = salvage;
  }

  /** Returns whether the task goes on with the rest of a run after {@code failure} of a read. */
  public boolean continuesAfter(IOException failure) {
    return salvage && !provesLoss(failure);
  }

  /**
   * Returns whether {@code failure} of a read shows that its data is gone, not only unavailable.
   */
  public static boolean provesLoss(IOException failure) {
    return failure instanceof CorruptDataException
        || failure instanceof NoSuchFileException
        || failure instanceof EOFException;
  }

  /** Returns whether a read has failed for data that may be intact. */
  public boolean hasReadError() {
    return readError;
  }

  public void read(Segment segment, long position, ByteBuffer destination) throws IOException {
    if (!mayBlock) {
      throw new WouldBlockException();
    }
    try {
      readFile(segment, position, destination);
    } catch (IOException e) {
      readError |= !provesLoss(e);
      throw e;
    }
  }

  private void readFile(Segment segment, long position, ByteBuffer destination) throws IOException {
    OpenFile file = files.get(segment);
    if (file == null) {
      if (files.size() == MAX_OPEN_FILES) {
        closeOldest();
      }
      file = openSegment(segment);
      files.put(segment, file);
    }
    file.read(destination, position);
  }

  @Override
  public void close() throws IOException {
    while (!files.isEmpty()) {
      closeOldest();
    }
  }

  private static OpenFile openSegment(Segment segment) throws IOException {
    try {
      return segment.getDisk().io.open(segment.getFile(), Mode.BULK_READ);
    } catch (NoSuchFileException e) {
      segment.getDisk().checkMounted();
      throw e;
    }
  }

  private void closeOldest() throws IOException {
    Iterator<OpenFile> iterator = files.values().iterator();
    OpenFile file = iterator.next();
    iterator.remove();
    file.close();
  }
}
