package io.faro.storage.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The base of decorators, which override the operations that they change. */
public abstract class ForwardingFileAccess implements FileAccess {
  private final FileAccess delegate;

  protected ForwardingFileAccess(FileAccess delegate) {
    this.delegate = delegate;
  }

  @Override
  public OpenFile open(Path file, Mode mode) throws IOException {
    return delegate.open(file, mode);
  }

  @Override
  public List<String> list(Path directory) throws IOException {
    return delegate.list(directory);
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    delegate.rename(source, target);
  }

  @Override
  public void delete(Path file) throws IOException {
    delegate.delete(file);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    delegate.syncDirectory(directory);
  }

  @Override
  public Space getSpace(Path directory) throws IOException {
    return delegate.getSpace(directory);
  }

  @Override
  public Path findMountPoint(Path directory) throws IOException {
    return delegate.findMountPoint(directory);
  }

  @Override
  public @Nullable Path findAbsentMount(Path directory) throws IOException {
    return delegate.findAbsentMount(directory);
  }

  @Override
  public Closeable lockDirectory(Path directory) throws IOException {
    return delegate.lockDirectory(directory);
  }

  @Override
  public @Nullable SharedMemory openSharedMemory(List<Path> dataDirectories, long bufferBytes)
      throws IOException {
    return delegate.openSharedMemory(dataDirectories, bufferBytes);
  }

  /** The base of the files that a decorator opens. */
  protected abstract static class ForwardingFile implements OpenFile {
    private final OpenFile delegate;

    protected ForwardingFile(OpenFile delegate) {
      this.delegate = delegate;
    }

    @Override
    public void read(ByteBuffer destination, long position) throws IOException {
      delegate.read(destination, position);
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
      delegate.write(source, position);
    }

    @Override
    public void sync() throws IOException {
      delegate.sync();
    }

    @Override
    public long getSize() throws IOException {
      return delegate.getSize();
    }

    @Override
    public void close() throws IOException {
      delegate.close();
    }
  }
}
