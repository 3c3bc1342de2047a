package io.faro.testing.scenario;

import io.faro.core.Address;
import io.faro.core.config.Values;
import java.time.Duration;
import picocli.CommandLine;

/** The argument parsing that all scenarios share. */
public final class ScenarioCommandLine {
  private ScenarioCommandLine() {}

  /**
   * Returns the parser of {@code command}, with converters for {@link Duration} and {@link
   * Address}.
   */
  public static CommandLine create(Object command) {
    return new CommandLine(command)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler(ScenarioCommandLine::reportInvalidArgument)
        .registerConverter(Duration.class, Values::parseDuration)
        .registerConverter(Address.class, Address::parse);
  }

  /** Prints an invalid argument without a stack trace, and leaves other failures to picocli. */
  private static int reportInvalidArgument(
      Exception failure, CommandLine commandLine, CommandLine.ParseResult unused) throws Exception {
    if (!(failure instanceof IllegalArgumentException) || failure.getCause() != null) {
      throw failure;
    }
    commandLine.getErr().println("faro-bench: " + failure.getMessage());
    return CommandLine.ExitCode.USAGE;
  }
}
