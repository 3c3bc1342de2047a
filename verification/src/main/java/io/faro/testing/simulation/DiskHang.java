package io.faro.testing.simulation;

import io.faro.storage.file.FileAccess;
import io.faro.storage.file.ForwardingFileAccess;
import io.faro.testing.support.Scheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Blocks the file operations of a machine, so that its server sees them in progress. The simulation
 * has one thread, so a blocked operation runs the scheduler until the hang ends. No file stays open
 * between two tasks, so it suffices to block the operations with which a task can start.
 */
final class DiskHang {
  private final Scheduler scheduler;
  private long endNanos;

  DiskHang(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Hangs the disks for {@code duration}, and returns at its end. */
  void runFor(Duration duration) {
    endNanos = scheduler.getNanoTime() + duration.toNanos();
    scheduler.runFor(duration);
  }

  FileAccess wrap(FileAccess files) {
    return new ForwardingFileAccess(files) {
      @Override
      public Space getSpace(Path directory) throws IOException {
        waitUntilEnded();
        return super.getSpace(directory);
      }

      @Override
      public OpenFile open(Path path, Mode mode) throws IOException {
        waitUntilEnded();
        return super.open(path, mode);
      }

      @Override
      public void delete(Path file) throws IOException {
        waitUntilEnded();
        super.delete(file);
      }
    };
  }

  private void waitUntilEnded() {
    long remainingNanos = endNanos - scheduler.getNanoTime();
    if (remainingNanos > 0) {
      scheduler.runFor(Duration.ofNanos(remainingNanos));
    }
  }
}
