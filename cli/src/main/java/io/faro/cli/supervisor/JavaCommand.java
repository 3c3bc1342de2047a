package io.faro.cli.supervisor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;

/** The parts of a command line that starts another JVM of this version. */
public final class JavaCommand {
  /** The JVM options of servers and coordinators: a resource, and a file in a distribution. */
  public static final String NODE_OPTIONS_FILE = "node.jvm-options";

  /** As {@link #NODE_OPTIONS_FILE}, for administrative commands and supervisors. */
  public static final String COMMAND_OPTIONS_FILE = "command.jvm-options";

  private JavaCommand() {}

  public static String getExecutable() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  public static String getClassPath() {
    return System.getProperty("java.class.path");
  }

  /** Returns the options in this version's resource {@code fileName}. */
  public static List<String> readOptions(String fileName) throws IOException {
    try (InputStream stream = requireNonNull(JavaCommand.class.getResourceAsStream(fileName))) {
      return new String(stream.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    }
  }
}
