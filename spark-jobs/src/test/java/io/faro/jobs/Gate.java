package io.faro.jobs;

import java.io.File;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Future;

/** A barrier between processes: tasks wait at it until a test opens it. */
final class Gate implements Serializable {
  private static final int POLL_INTERVAL_MILLIS = 10;

  private final File directory;

  Gate(Path emptyDirectory) {
    this.directory = emptyDirectory.toFile();
  }

  /** Returns when the gate is open. */
  void pass() throws IOException, InterruptedException {
    Files.createTempFile(directory.toPath(), "arrival", null);
    while (!isOpen()) {
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  /** Returns when {@code count} tasks wait, or {@code job} has ended. */
  void awaitArrivals(int count, Future<?> job) throws InterruptedException {
    while (directory.list().length < count && !job.isDone()) {
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  boolean isOpen() {
    return new File(directory, "open").exists();
  }

  void open() throws IOException {
    Files.writeString(directory.toPath().resolve("open"), "");
  }
}
