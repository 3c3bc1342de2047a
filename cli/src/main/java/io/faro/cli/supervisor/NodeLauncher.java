package io.faro.cli.supervisor;

import io.faro.core.Version;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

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

  public boolean isInstalled(String version) {
    return version.equals(Version.CURRENT)
        || (VERSION_FORMAT.matcher(version).matches()
            && Files.isRegularFile(
                getLibraryDirectory(version).resolve(JavaCommand.NODE_OPTIONS_FILE)));
  }

  List<String> buildCommand(String version) throws IOException {
    if (!isInstalled(version)) {
      throw new IOException("version " + version + " is not installed in " + versionsDirectory);
    }
    boolean isOwnVersion = version.equals(Version.CURRENT);
    List<String> command = new ArrayList<>(List.of(JavaCommand.getExecutable()));
    if (isOwnVersion) {
      command.addAll(JavaCommand.readOptions(JavaCommand.NODE_OPTIONS_FILE));
    } else {
      command.add("@" + getLibraryDirectory(version).resolve(JavaCommand.NODE_OPTIONS_FILE));
    }
    String versionClassPath = isOwnVersion ? classPath : getInstalledClassPath(version);
    command.addAll(ClassDataArchive.getJvmOptions(versionClassPath));
    command.addAll(jvmOptions);
    command.add("-cp");
    command.add(versionClassPath);
    command.add(mainClass);
    command.add(configurationFile.toString());
    return command;
  }

  private String getInstalledClassPath(String version) {
    String jars = getLibraryDirectory(version).resolve("*").toString();
    return mainClass.equals(kind.getMainClass()) ? jars : jars + File.pathSeparator + classPath;
  }

  private Path getLibraryDirectory(String version) {
    return versionsDirectory.resolve("faro-" + version).resolve("lib");
  }
}
