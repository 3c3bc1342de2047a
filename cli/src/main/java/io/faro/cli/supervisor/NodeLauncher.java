package io.faro.cli.supervisor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.faro.core.Version;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Builds the command line that runs a node in a given version. This process's version runs from
 * {@code classPath}. Any other version V is an unpacked distribution {@code faro-V} in {@code
 * versionsDirectory}, whose jars precede {@code classPath}.
 *
 * @param mainClass takes {@code configurationFile} as its only argument
 * @param jvmOptions follow, and so override, the version's default options
 */
public record NodeLauncher(
    Path versionsDirectory,
    String classPath,
    String mainClass,
    List<String> jvmOptions,
    Path configurationFile) {
  private static final String JVM_OPTIONS_FILE = "node.jvm-options";

  /** Excludes path separators, because a version arrives over the network. */
  private static final Pattern VERSION_FORMAT = Pattern.compile("\\w[\\w.+-]{0,99}");

  /** Returns the path of this JVM's launcher. */
  public static String getJavaExecutable() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  public boolean isInstalled(String version) {
    return version.equals(Version.CURRENT)
        || (VERSION_FORMAT.matcher(version).matches()
            && Files.isRegularFile(getLibraryDirectory(version).resolve(JVM_OPTIONS_FILE)));
  }

  List<String> buildCommand(String version) throws IOException {
    if (!isInstalled(version)) {
      throw new IOException("version " + version + " is not installed in " + versionsDirectory);
    }
    boolean isOwnVersion = version.equals(Version.CURRENT);
    List<String> command = new ArrayList<>(List.of(getJavaExecutable()));
    if (isOwnVersion) {
      command.addAll(readOwnJvmOptions());
    } else {
      command.add("@" + getLibraryDirectory(version).resolve(JVM_OPTIONS_FILE));
    }
    command.addAll(jvmOptions);
    command.add("-cp");
    command.add(
        isOwnVersion
            ? classPath
            : getLibraryDirectory(version).resolve("*") + File.pathSeparator + classPath);
    command.add(mainClass);
    command.add(configurationFile.toString());
    return command;
  }

  private Path getLibraryDirectory(String version) {
    return versionsDirectory.resolve("faro-" + version).resolve("lib");
  }

  private static List<String> readOwnJvmOptions() throws IOException {
    try (InputStream stream =
        requireNonNull(NodeLauncher.class.getResourceAsStream(JVM_OPTIONS_FILE))) {
      return new String(stream.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    }
  }
}
