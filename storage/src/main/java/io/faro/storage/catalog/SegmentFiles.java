package io.faro.storage.catalog;

import io.faro.storage.file.FileAccess.Mode;
import io.faro.storage.file.FileAccess.OpenFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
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

  public SegmentFiles(boolean mayBlock) {
    this.mayBlock = mayBlock;
  }

  public void read(Segment segment, long position, ByteBuffer destination) throws IOException {
    if (!mayBlock) {
      throw new WouldBlockException();
    }
    OpenFile file = files.get(segment);
    if (file == null) {
      if (files.size() == MAX_OPEN_FILES) {
        closeOldest();
      }
      file = segment.getDisk().io.open(segment.getFile(), Mode.BULK_READ);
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

  private void closeOldest() throws IOException {
    Iterator<OpenFile> iterator = files.values().iterator();
    OpenFile file = iterator.next();
    iterator.remove();
    file.close();
  }
}
