package io.faro.transport.auth;

import io.faro.core.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.function.Function;

/** Reads and writes key and credential files. */
public final class SecretFiles {
  private SecretFiles() {}

  /** Replaces {@code file} atomically with a file that only its owner can read. */
  public static void write(Path file, String content) throws IOException {
    // createTempFile sets the permissions to 0600.
    Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), ".secret", null);
    Files.writeString(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  static <T> T read(Path file, Function<String, T> parser) {
    try {
      return parser.apply(Files.readString(file));
    } catch (IOException e) {
      throw new ConfigurationException("cannot read " + file + ": " + e, e);
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(file + ": " + e.getMessage(), e);
    }
  }
}
