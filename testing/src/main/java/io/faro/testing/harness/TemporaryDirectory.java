package io.faro.testing.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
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

  /** Deletes {@code directory} and everything in it. */
  public static void deleteRecursively(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(file);
      }
    }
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
        deleteRecursively(path);
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Cannot delete {}: {}", path, e.toString());
    }
  }
}
