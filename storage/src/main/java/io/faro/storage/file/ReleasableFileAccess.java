package io.faro.storage.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Lets a process give up its data directories while it still reads them. All files of a server go
 * through one instance, so no part of it can write after another process has taken the locks.
 */
public final class ReleasableFileAccess extends ForwardingFileAccess {
  /** A change after {@link #release}. It says nothing about the disk. */
  public static final class ReleasedException extends IOException {
    private static final long serialVersionUID = 1;

    ReleasedException() {
      super("the data directories belong to the next process");
    }
  }

  private interface Change {
    void run() throws IOException;
  }

  private final Set<Closeable> locks = new LinkedHashSet<>();
  private final CompletableFuture<Void> changesFinished = new CompletableFuture<>();
  private int changeCount;
  private boolean released;

  public ReleasableFileAccess(FileAccess delegate) {
    super(delegate);
  }

  /**
   * Rejects later changes, and unlocks the directories on {@code executor} when those in progress
   * have finished, which on a hung disk may be never.
   */
  public CompletableFuture<Void> release(Executor executor) {
    synchronized (this) {
      released = true;
      changeCount++;
    }
    finishChange();
    return changesFinished.thenComposeAsync(ignored -> unlockDirectories(), executor);
  }

  @Override
  public OpenFile open(Path file, Mode mode) throws IOException {
    if (mode == Mode.READ || mode == Mode.BULK_READ) {
      return super.open(file, mode);
    }
    startChange();
    try {
      return new ForwardingFile(super.open(file, mode)) {
        @Override
        public void write(ByteBuffer source, long position) throws IOException {
          runChange(() -> super.write(source, position));
        }
      };
    } finally {
      finishChange();
    }
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    runChange(() -> super.rename(source, target));
  }

  @Override
  public void delete(Path file) throws IOException {
    runChange(() -> super.delete(file));
  }

  @Override
  public Closeable lockDirectory(Path directory) throws IOException {
    startChange();
    try {
      Closeable lock = super.lockDirectory(directory);
      synchronized (this) {
        locks.add(lock);
      }
      return () -> unlock(lock);
    } finally {
      finishChange();
    }
  }

  private CompletableFuture<Void> unlockDirectories() {
    try {
      for (Closeable lock : listLocks()) {
        unlock(lock);
      }
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private synchronized List<Closeable> listLocks() {
    return List.copyOf(locks);
  }

  private void unlock(Closeable lock) throws IOException {
    synchronized (this) {
      if (!locks.remove(lock)) {
        return;
      }
    }
    lock.close();
  }

  private void runChange(Change change) throws IOException {
    startChange();
    try {
      change.run();
    } finally {
      finishChange();
    }
  }

  private synchronized void startChange() throws ReleasedException {
    if (released) {
      throw new ReleasedException();
    }
    changeCount++;
  }

  private void finishChange() {
    synchronized (this) {
      if (--changeCount > 0 || !released) {
        return;
      }
    }
    changesFinished.complete(null);
  }
}
