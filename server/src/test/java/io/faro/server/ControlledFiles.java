package io.faro.server;

import io.faro.storage.file.FileAccess;
import io.faro.storage.file.LocalFileAccess;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Local files whose segment writes a test can block or fail. */
final class ControlledFiles implements FileAccess {
  private final FileAccess files = new LocalFileAccess(false);
  private volatile CompletableFuture<Void> unblocked = CompletableFuture.completedFuture(null);
  private volatile boolean failing;
  private volatile boolean failingReads;

  void blockSegmentWrites() {
    unblocked = new CompletableFuture<>();
  }

  void unblockSegmentWrites() {
    unblocked.complete(null);
  }

  void setFailing(boolean failWrites) {
    failing = failWrites;
  }

  void setFailingReads(boolean failReads) {
    failingReads = failReads;
  }

  @Override
  public OpenFile open(Path path, Mode mode) throws IOException {
    OpenFile file = files.open(path, mode);
    return new OpenFile() {
      @Override
      public void read(ByteBuffer destination, long position) throws IOException {
        if (failingReads) {
          throw new IOException("injected read error");
        }
        file.read(destination, position);
      }

      @Override
      public void write(ByteBuffer source, long position) throws IOException {
        if (mode == Mode.BULK_WRITE) {
          unblocked.join();
        }
        if (failing) {
          throw new IOException("injected write error");
        }
        file.write(source, position);
      }

      @Override
      public void sync() throws IOException {
        file.sync();
      }

      @Override
      public long getSize() throws IOException {
        return file.getSize();
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  @Override
  public List<String> list(Path directory) throws IOException {
    return files.list(directory);
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    files.rename(source, target);
  }

  @Override
  public void delete(Path file) throws IOException {
    files.delete(file);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    files.syncDirectory(directory);
  }

  @Override
  public Space getSpace(Path directory) throws IOException {
    return files.getSpace(directory);
  }

  @Override
  public Closeable lockDirectory(Path directory) throws IOException {
    return files.lockDirectory(directory);
  }
}
