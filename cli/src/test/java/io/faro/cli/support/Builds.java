package io.faro.cli.support;

import io.faro.core.Version;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Installs further versions, from the distribution that this build has packaged. */
public final class Builds {
  private static final Path LIBRARY_DIRECTORY = Path.of("target/distribution/lib").toAbsolutePath();

  private Builds() {}

  /** Installs the jars that {@code mvn -Drevision=VERSION package} builds, and returns lib. */
  public static Path install(Path versionsDirectory, String version) throws IOException {
    Path target = Files.createDirectories(versionsDirectory.resolve("faro-" + version + "/lib"));
    try (Stream<Path> files = Files.list(LIBRARY_DIRECTORY)) {
      for (Path file : files.toList()) {
        Path copy = target.resolve(file.getFileName());
        if (file.getFileName().toString().startsWith("faro-")) {
          setManifestVersion(Files.copy(file, copy), version);
        } else {
          Files.createSymbolicLink(copy, file);
        }
      }
    }
    return target;
  }

  private static void setManifestVersion(Path jar, String version) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(jar)) {
      Path manifest = archive.getPath("META-INF/MANIFEST.MF");
      String attribute = "Implementation-Version: ";
      Files.writeString(
          manifest,
          Files.readString(manifest).replace(attribute + Version.CURRENT, attribute + version));
    }
  }
}
