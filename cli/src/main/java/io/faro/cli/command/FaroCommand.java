package io.faro.cli.command;

import static io.faro.cli.command.CommandFailure.EXIT_FAILED;
import static io.faro.cli.command.CommandFailure.EXIT_INVALID;
import static io.faro.cli.command.CommandFailure.EXIT_TIMED_OUT;

import io.faro.cli.output.Json;
import io.faro.cli.output.StatusText;
import io.faro.core.Version;
import io.faro.core.config.Values;
import io.faro.transport.proto.ClusterStatus;
import io.faro.transport.rpc.RpcException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The root of the command tree, and the mapping of failures to messages and exit codes. */
@Command(
    name = "faro",
    description = "Runs and administers Faro, a remote shuffle service.",
    versionProvider = FaroCommand.VersionProvider.class,
    synopsisSubcommandLabel = "COMMAND",
    footer = {
      "",
      "Exit codes:",
      "  0  success",
      "  1  the operation was refused or failed",
      "  2  an argument or configuration file is invalid",
      "  3  the cluster has removed this node (run, supervise)",
      "  4  the cluster did not answer or finish in time"
    },
    subcommands = {
      LocalCommand.class,
      ServerCommand.class,
      CoordinatorCommand.class,
      UpgradeCommand.class,
      MaintenanceCommand.class,
      ApplicationCommand.class,
      DiskCommand.class,
      KeyCommand.class,
      CredentialCommand.class
    })
public final class FaroCommand {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Print this help.")
  boolean helpRequested;

  @Option(names = "--version", versionHelp = true, description = "Print the version.")
  boolean versionRequested;

  /** Returns the parser of the {@code faro} command. */
  public static CommandLine createCommandLine() {
    return new CommandLine(new FaroCommand())
        .registerConverter(Duration.class, FaroCommand::parseDuration)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(30)
        .setParameterExceptionHandler((failure, args) -> reportInvalidArguments(failure))
        .setExecutionExceptionHandler(FaroCommand::reportFailure);
  }

  @Command(name = "status", description = "Summarize the fleet, the coordinators and the upgrade.")
  void printStatus(@Mixin Connection connection, @Mixin Output output) {
    try (connection) {
      ClusterStatus status = connection.getClient().getStatus();
      output.printResult(status, StatusText.formatCluster(status));
    }
  }

  private static Duration parseDuration(String text) {
    try {
      return Values.parseDuration(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  private static int reportInvalidArguments(ParameterException failure) {
    CommandLine command = failure.getCommandLine();
    command.getErr().println("faro: " + failure.getMessage());
    UnmatchedArgumentException.printSuggestions(failure, command.getErr());
    if (command.getSubcommands().isEmpty()) {
      command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    } else {
      command.usage(command.getErr());
    }
    return EXIT_INVALID;
  }

  private static int reportFailure(Exception failure, CommandLine command, ParseResult parsed)
      throws Exception {
    int exitCode = getExitCode(failure);
    // The message of a FileSystemException is often only the path.
    String message =
        failure instanceof FileSystemException
            ? failure.toString()
            : Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    command.getErr().println("faro: " + message);
    if (command.getParseResult().hasMatchedOption("--json")) {
      command.getOut().println(Json.encode(Map.of("error", message)));
    }
    return exitCode;
  }

  /** Rethrows an unexpected {@code failure}, so that its stack trace is printed. */
  private static int getExitCode(Exception failure) throws Exception {
    if (failure instanceof CommandFailure commandFailure) {
      return commandFailure.getExitCode();
    }
    if (failure instanceof RpcException rpcFailure) {
      return switch (rpcFailure.getCode()) {
        case ERROR_CODE_UNAVAILABLE, ERROR_CODE_TIMEOUT, ERROR_CODE_CONNECTION_FAILED ->
            EXIT_TIMED_OUT;
        case ERROR_CODE_INVALID_ARGUMENT -> EXIT_INVALID;
        default -> EXIT_FAILED;
      };
    }
    if (failure instanceof IllegalArgumentException) {
      return EXIT_INVALID;
    }
    if (failure instanceof IOException) {
      return EXIT_FAILED;
    }
    throw failure;
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"faro " + Version.CURRENT};
    }
  }
}
