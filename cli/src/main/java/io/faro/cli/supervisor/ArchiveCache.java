package io.faro.cli.supervisor;

import static io.faro.cli.supervisor.StateDirectory.VersionFile.READY_VERSION;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link ClassDataArchive} of the running version and of the newest installed ones in the
 * state directory. The running node lists the classes that it loads, and a JVM of low priority
 * archives the same classes from each version's jars, which runs none of that version's code. See
 * journal/jvm-startup.md.
 */
final class ArchiveCache {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveCache.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(3);
  private static final int NEWEST_VERSION_COUNT = 2;

  /** An archive has about 40 MB, and must not take the space that the version files need. */
  private static final long MIN_FREE_BYTES = 512 << 20;

  private static final Path NICE = Path.of("/usr/bin/nice");

  /** An operator's options that control class data sharing, and may conflict with the cache's. */
  private static final Pattern SHARING_OPTION = Pattern.compile("-Xshare.*|-XX:.*(Archive|AOT).*");

  private final StateDirectory state;
  private final NodeLauncher launcher;
  private final Path directory;
  private final Path classListFile;
  private final Path successorListFile;
  private final Thread thread = new Thread(this::runUpdates, "faro-archive-cache");

  /** The archives that could not be written. They are not tried again until a jar changes. */
  private final Set<Path> failedFiles = new HashSet<>();

  private String loggedFailure = "";

  ArchiveCache(StateDirectory state, NodeLauncher launcher) {
    this.state = state;
    this.launcher = launcher;
    this.directory = state.path().resolve("class-archives");
    this.classListFile = state.path().resolve("loaded-classes");
    this.successorListFile = state.path().resolve("successor-classes");
    thread.setDaemon(true);
  }

  void start() {
    if (launcher.jvmOptions().stream().noneMatch(SHARING_OPTION.asMatchPredicate())) {
      thread.start();
    }
  }

  /** Ends the JVM that writes an archive, if there is one. */
  void stop() throws InterruptedException {
    thread.interrupt();
    thread.join();
  }

  /** Returns the JVM options for a node of {@code version}; none unless the cache has started. */
  List<String> getJvmOptions(String version, boolean successor) {
    if (!thread.isAlive()) {
      return List.of();
    }
    List<String> options =
        new ArrayList<>(
            List.of("-XX:DumpLoadedClassList=" + (successor ? successorListFile : classListFile)));
    try {
      Path file = getArchivePath(version);
      if (Files.exists(file)) {
        // With the checksum verified, a JVM ignores an archive with damaged content.
        options.addAll(List.of("-XX:SharedArchiveFile=" + file, "-XX:+VerifySharedSpaces"));
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Starting version {} without a cached class archive: {}", version, e.toString());
    }
    return options;
  }

  /** Takes later archives from the classes of the successor, which is now the node. */
  void promoteSuccessor() {
    if (thread.isAlive() && !successorListFile.toFile().renameTo(classListFile.toFile())) {
      LOG.warn("Cannot rename {}", successorListFile);
    }
  }

  /**
   * Deletes the archives, since a truncated one crashes the JVM before it verifies the checksum.
   */
  void deleteArchives() {
    try {
      if (Files.isDirectory(directory)) {
        for (Path file : listFiles(directory)) {
          Files.deleteIfExists(file);
        }
      }
    } catch (IOException e) {
      LOG.warn("Cannot delete the class archives in {}: {}", directory, e.toString());
    }
  }

  private void runUpdates() {
    try {
      while (true) {
        Thread.sleep(POLL_INTERVAL.toMillis());
        try {
          updateArchives();
        } catch (IOException | UncheckedIOException e) {
          if (!e.toString().equals(loggedFailure)) {
            loggedFailure = e.toString();
            LOG.warn("Cannot update the class archives in {}: {}", directory, loggedFailure);
          }
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Deletes the outdated archives, and writes the first missing one. */
  private void updateArchives() throws IOException, InterruptedException {
    Optional<String> runningVersion = state.read(READY_VERSION);
    if (runningVersion.isEmpty()) {
      return;
    }
    Map<Path, String> versionsByFile = new LinkedHashMap<>();
    for (String version :
        Stream.concat(
                launcher.listInstalledVersions().stream().limit(NEWEST_VERSION_COUNT),
                runningVersion.stream().filter(launcher::isInstalled))
            .toList()) {
      versionsByFile.put(getArchivePath(version), version);
    }
    failedFiles.retainAll(versionsByFile.keySet());
    for (Path file : listFiles(Files.createDirectories(directory))) {
      if (!versionsByFile.containsKey(file)) {
        Files.delete(file);
      }
    }
    for (Map.Entry<Path, String> entry : versionsByFile.entrySet()) {
      if (!Files.exists(entry.getKey()) && !failedFiles.contains(entry.getKey())) {
        writeArchive(entry.getValue(), entry.getKey());
        return;
      }
    }
  }

  private void writeArchive(String version, Path file) throws IOException, InterruptedException {
    if (Files.getFileStore(directory).getUsableSpace() < MIN_FREE_BYTES) {
      throw new IOException("less than " + MIN_FREE_BYTES + " bytes are free");
    }
    // The node may be in the middle of a line, and a restart begins the list again.
    String classList = Files.readString(classListFile, ISO_8859_1);
    if (!state.exists(READY_VERSION)) {
      return;
    }
    Path listCopy = directory.resolve("classes.list");
    Files.writeString(
        listCopy, classList.substring(0, classList.lastIndexOf('\n') + 1), ISO_8859_1);
    List<String> command = new ArrayList<>();
    if (Files.isExecutable(NICE)) {
      command.addAll(List.of(NICE.toString(), "-n", "10"));
    }
    command.addAll(launcher.buildJavaCommand(version));
    command.addAll(List.of("-cp", launcher.getClassPath(version)));
    try {
      ClassDataArchive.dump(command, listCopy, file, directory.resolve("java.log"));
      LOG.info("{}: archived the classes of version {}", state.path(), version);
    } catch (IOException e) {
      failedFiles.add(file);
      throw e;
    }
  }

  /** The name covers what a JVM validates, so a new JDK or a changed jar gets a new archive. */
  private Path getArchivePath(String version) throws IOException {
    List<Path> inputs = new ArrayList<>();
    inputs.add(Path.of(System.getProperty("java.home"), "lib", "modules"));
    for (String entry : launcher.getClassPath(version).split(File.pathSeparator, -1)) {
      Path path = Path.of(entry).toAbsolutePath();
      inputs.addAll(path.endsWith("*") ? listFiles(path.resolveSibling(".")) : List.of(path));
    }
    StringBuilder description = new StringBuilder();
    for (Path input : inputs) {
      File file = input.toFile();
      description.append(List.of(file, file.length(), file.lastModified()));
    }
    return directory.resolve(
        version + "-" + UUID.nameUUIDFromBytes(description.toString().getBytes(UTF_8)) + ".jsa");
  }

  private static List<Path> listFiles(Path parent) throws IOException {
    try (Stream<Path> files = Files.list(parent)) {
      return files.sorted().toList();
    }
  }
}
