package io.faro.storage.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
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

  private static final int MAX_LINK_DEPTH = 8;
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-3][0-7]{2})");

  /** As {@link FileAccess#findMountPoint}. */
  Path findMountPoint(Path directory) throws IOException {
    return findEnclosing(directory.toRealPath(), readMountPoints(mountedFile));
  }

  /** As {@link FileAccess#findAbsentMount}. */
  @Nullable Path findAbsentMount(Path directory) throws IOException {
    Set<String> mounted = readMountPoints(mountedFile);
    Set<String> configured = new HashSet<>();
    for (String entry : readMountPoints(configuredFile)) {
      try {
        configured.add(resolveLinks(Path.of("/", entry), mounted, MAX_LINK_DEPTH).toString());
      } catch (InvalidPathException e) {
        // The locale cannot encode the entry, so no data directory has that path.
      }
    }
    Path realPath = resolveLinks(directory.toAbsolutePath(), mounted, MAX_LINK_DEPTH);
    Path expected = findEnclosing(realPath, configured);
    return findEnclosing(realPath, mounted).startsWith(expected) ? null : expected;
  }

  /**
   * Follows symbolic links, as mount(8) does. Unlike {@link Path#toRealPath}, it accepts an absent
   * target, and does not examine a mount point, whose file system may hang.
   */
  private static Path resolveLinks(Path path, Set<String> mounted, int maxDepth)
      throws IOException {
    Path resolved = path.getRoot();
    for (Path name : path) {
      resolved = resolved.resolve(name).normalize();
      if (maxDepth > 0
          && !mounted.contains(resolved.toString())
          && Files.isSymbolicLink(resolved)) {
        resolved =
            resolveLinks(
                resolved.resolveSibling(Files.readSymbolicLink(resolved)), mounted, maxDepth - 1);
      }
    }
    return resolved;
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
