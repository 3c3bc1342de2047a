package io.faro.cli.supervisor;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * An optional archive of loaded classes (AppCDS) beside a version's jars, which shortens the start
 * of its JVMs; see journal/jvm-startup.md. A JVM ignores one that another JDK or other jars made.
 */
public final class ClassDataArchive {
  private static final String FILE_NAME = "classes.jsa";
  private static final long STEP_TIMEOUT_MINUTES = 5;

  private ClassDataArchive() {}

  /** Returns the JVM options that use the archive of {@code classPath}, if it has one. */
  public static List<String> getJvmOptions(String classPath) {
    Path file = getArchivePath(classPath);
    return Files.exists(file) ? List.of("-XX:SharedArchiveFile=" + file) : List.of();
  }

  /**
   * Archives the classes that {@code trainingMainClass} loads, and returns the file. The class gets
   * {@code workDirectory} as its argument.
   */
  public static Path create(Class<?> trainingMainClass, Path workDirectory)
      throws IOException, InterruptedException {
    Path file = getArchivePath(JavaCommand.getClassPath());
    if (!Files.isWritable(file.resolveSibling("."))) {
      throw new IOException("cannot write " + file + "; run this as the owner of its directory");
    }
    List<String> javaCommand = new ArrayList<>(List.of(JavaCommand.getExecutable()));
    javaCommand.addAll(JavaCommand.readOptions(JavaCommand.NODE_OPTIONS_FILE));
    javaCommand.addAll(List.of("-cp", JavaCommand.getClassPath()));
    Path classListFile = workDirectory.resolve("classes.list");
    Path logFile = workDirectory.resolve("java.log");
    runJava(
        javaCommand,
        logFile,
        "-XX:DumpLoadedClassList=" + classListFile,
        trainingMainClass.getName(),
        workDirectory.toString());
    dump(javaCommand, classListFile, file, logFile);
    return file;
  }

  /** Archives the classes of {@code classListFile} from the class path of {@code javaCommand}. */
  static void dump(List<String> javaCommand, Path classListFile, Path file, Path logFile)
      throws IOException, InterruptedException {
    // Running JVMs map the old file, so it must be replaced and not overwritten.
    Path newFile = Path.of(file + "." + ProcessHandle.current().pid());
    try {
      runJava(
          javaCommand,
          logFile,
          "-Xshare:dump",
          "-XX:SharedClassListFile=" + classListFile,
          "-XX:SharedArchiveFile=" + newFile);
      // A JVM crashes on an archive that a power loss has truncated.
      try (FileChannel channel = FileChannel.open(newFile)) {
        channel.force(true);
      }
      Files.move(newFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(newFile);
    }
  }

  private static void runJava(List<String> javaCommand, Path logFile, String... arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(javaCommand);
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    try {
      if (!process.waitFor(STEP_TIMEOUT_MINUTES, TimeUnit.MINUTES) || process.exitValue() != 0) {
        throw new IOException("java " + arguments[0] + " failed:\n" + Files.readString(logFile));
      }
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  private static Path getArchivePath(String classPath) {
    return Path.of(classPath.split(File.pathSeparator, 2)[0])
        .toAbsolutePath()
        .resolveSibling(FILE_NAME);
  }
}
