package io.faro.cli.supervisor;

import io.faro.core.Version;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Builds the command line that runs a node in a given version. This process's version runs from
 * {@code classPath}. Any other version V is an unpacked distribution {@code faro-V} in {@code
 * versionsDirectory}, whose jars are followed by {@code classPath} only for a custom {@code
 * mainClass}.
 *
 * @param mainClass takes {@code configurationFile} as its only argument
 * @param jvmOptions follow, and so override, the version's default options
 */
public record NodeLauncher(
    NodeKind kind,
    Path versionsDirectory,
    String classPath,
    String mainClass,
    List<String> jvmOptions,
    Path configurationFile) {
  /** Excludes path separators, because a version arrives over the network. */
  private static final Pattern VERSION_FORMAT = Pattern.compile("\\w[\\w.+-]{0,99}");

  private static final String DIRECTORY_PREFIX = "faro-";

  public boolean isInstalled(String version) {
    return version.equals(Version.CURRENT)
        || (VERSION_FORMAT.matcher(version).matches()
            && Files.isRegularFile(
                getLibraryDirectory(version).resolve(JavaCommand.NODE_OPTIONS_FILE)));
  }

  /** Returns whether {@code version} can take over from a running server. */
  boolean supportsHandover(String version) throws IOException {
    checkInstalled(version);
    return version.equals(Version.CURRENT)
        || Files.readAllLines(getLibraryDirectory(version).resolve(JavaCommand.NODE_OPTIONS_FILE))
            .contains(HandoverFiles.PROTOCOL_OPTION);
  }

  /** Returns the versions in {@code versionsDirectory}, the most recently modified first. */
  List<String> listInstalledVersions() throws IOException {
    if (!Files.isDirectory(versionsDirectory)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(versionsDirectory)) {
      return entries
          .sorted(Comparator.comparingLong(entry -> -entry.resolve("lib").toFile().lastModified()))
          .map(entry -> entry.toFile().getName())
          .filter(name -> name.startsWith(DIRECTORY_PREFIX))
          .map(name -> name.substring(DIRECTORY_PREFIX.length()))
          .filter(this::isInstalled)
          .toList();
    }
  }

  /** Returns the command line. {@code archiveOptions} override the version's own class archive. */
  List<String> buildCommand(String version, List<String> archiveOptions) throws IOException {
    List<String> command = new ArrayList<>(buildJavaCommand(version));
    command.addAll(ClassDataArchive.getJvmOptions(getClassPath(version)));
    command.addAll(archiveOptions);
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", getClassPath(version), mainClass, configurationFile.toString()));
    return command;
  }

  /** Returns the executable and the default JVM options of {@code version}. */
  List<String> buildJavaCommand(String version) throws IOException {
    checkInstalled(version);
    List<String> command = new ArrayList<>(List.of(JavaCommand.getExecutable()));
    if (version.equals(Version.CURRENT)) {
      command.addAll(JavaCommand.readOptions(JavaCommand.NODE_OPTIONS_FILE));
    } else {
      command.add("@" + getLibraryDirectory(version).resolve(JavaCommand.NODE_OPTIONS_FILE));
    }
    return command;
  }

  String getClassPath(String version) {
    if (version.equals(Version.CURRENT)) {
      return classPath;
    }
    String jars = getLibraryDirectory(version).resolve("*").toString();
    return mainClass.equals(kind.getMainClass()) ? jars : jars + File.pathSeparator + classPath;
  }

  private void checkInstalled(String version) throws IOException {
    if (!isInstalled(version)) {
      throw new IOException("version " + version + " is not installed in " + versionsDirectory);
    }
  }

  private Path getLibraryDirectory(String version) {
    return versionsDirectory.resolve(DIRECTORY_PREFIX + version).resolve("lib");
  }
}
