package io.faro.storage.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The mount points of a machine. Both files have the format of fstab(5), and may be absent.
 *
 * @param mountedFile lists what is mounted
 * @param configuredFile lists what should be
 */
record MountTables(Path mountedFile, Path configuredFile) {
  static final MountTables SYSTEM =
      new MountTables(Path.of("/proc/self/mounts"), Path.of("/etc/fstab"));

  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-3][0-7]{2})");

  /** As {@link FileAccess#findMountPoint}. */
  Path findMountPoint(Path directory) throws IOException {
    return findEnclosing(directory.toRealPath(), readMountPoints(mountedFile));
  }

  /** As {@link FileAccess#findAbsentMount}. */
  @Nullable Path findAbsentMount(Path directory) throws IOException {
    Path existing = directory;
    while (existing.getParent() != null && !Files.exists(existing)) {
      existing = existing.getParent();
    }
    Path realPath = existing.toRealPath().resolve(existing.relativize(directory));
    Path configured = findEnclosing(realPath, readMountPoints(configuredFile));
    return findMountPoint(existing).startsWith(configured) ? null : configured;
  }

  private static Path findEnclosing(Path path, Set<String> mountPoints) {
    Path enclosing = path;
    while (enclosing.getParent() != null && !mountPoints.contains(enclosing.toString())) {
      enclosing = enclosing.getParent();
    }
    return enclosing;
  }

  /** The second field is the mount point, and the fourth has the options. */
  private static Set<String> readMountPoints(Path file) throws IOException {
    Set<String> mountPoints = new HashSet<>();
    for (String line :
        Files.isReadable(file) ? Files.readAllLines(file, ISO_8859_1) : List.<String>of()) {
      String[] fields = line.strip().split("[ \t]+", 5);
      if (fields.length >= 2
          && !fields[0].startsWith("#")
          && (fields.length < 4 || !List.of(fields[3].split(",", -1)).contains("noauto"))) {
        mountPoints.add(decodePath(fields[1]).replaceFirst("(?<=.)/+$", ""));
      }
    }
    return mountPoints;
  }

  private static String decodePath(String field) {
    String unescaped =
        OCTAL_ESCAPE
            .matcher(field)
            .replaceAll(
                escape ->
                    Matcher.quoteReplacement(
                        Character.toString(Integer.parseInt(escape.group(1), 8))));
    return new String(unescaped.getBytes(ISO_8859_1), UTF_8);
  }
}
