package io.faro.testing.harness;

import io.faro.core.LocalFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A directory in {@code java.io.tmpdir} that is deleted on close, or when the JVM is signalled. */
public final class TemporaryDirectory implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TemporaryDirectory.class);

  private final Path path;

  public TemporaryDirectory() throws IOException {
    this.path = Files.createTempDirectory("faro-bench-");
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  Path createSubdirectory() throws IOException {
    return Files.createTempDirectory(path, null);
  }

  public Path getPath() {
    return path;
  }

  @Override
  public synchronized void close() {
    try {
      if (Files.exists(path)) {
        LocalFiles.deleteRecursively(path);
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Cannot delete {}: {}", path, e.toString());
    }
  }
}
