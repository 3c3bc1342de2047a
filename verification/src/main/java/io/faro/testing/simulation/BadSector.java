package io.faro.testing.simulation;

import io.faro.storage.file.FileAccess;
import io.faro.storage.file.ForwardingFileAccess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** One byte of a segment of a machine, whose reads fail while the rest of its disk works. */
final class BadSector {
  private boolean active;
  private @Nullable Path segment;
  private long offset;

  /** Damages a byte of the next read of a segment. */
  void activate() {
    active = true;
  }

  void mend() {
    active = false;
    segment = null;
  }

  boolean isActive() {
    return active;
  }

  FileAccess wrap(FileAccess files) {
    return new ForwardingFileAccess(files) {
      @Override
      public OpenFile open(Path path, Mode mode) throws IOException {
        OpenFile file = super.open(path, mode);
        return mode != Mode.BULK_READ
            ? file
            : new ForwardingFile(file) {
              @Override
              public void read(ByteBuffer destination, long position) throws IOException {
                checkRead(path, position, destination.remaining());
                super.read(destination, position);
              }
            };
      }
    };
  }

  private void checkRead(Path path, long position, int byteCount) throws IOException {
    if (active && segment == null) {
      segment = path;
      offset = position + byteCount / 2;
    }
    if (path.equals(segment) && position <= offset && offset < position + byteCount) {
      throw new IOException("Input/output error");
    }
  }
}
