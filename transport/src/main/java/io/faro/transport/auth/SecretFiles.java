package io.faro.transport.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.faro.core.LocalFiles;
import io.faro.core.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.function.Function;

/** Reads and writes key and credential files. */
public final class SecretFiles {
  private SecretFiles() {}

  /**
   * Writes {@code file} atomically and durably. Only its owner can read a new file. An existing
   * file, or the target of a symbolic link, keeps its owner and mode, so its reader keeps access.
   */
  public static void write(Path file, String content) throws IOException {
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      LocalFiles.replaceContent(file, content.getBytes(UTF_8));
    } else {
      LocalFiles.writeDurably(file, content.getBytes(UTF_8));
    }
  }

  static <T> T read(Path file, Function<String, T> parser) {
    try {
      return parser.apply(LocalFiles.readText(file));
    } catch (IOException e) {
      throw new ConfigurationException("cannot read " + file + ": " + e, e);
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(file + ": " + e.getMessage(), e);
    }
  }
}
