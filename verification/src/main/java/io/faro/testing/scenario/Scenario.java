package io.faro.testing.scenario;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * A subcommand of {@code faro-bench}. Progress goes to the log on standard error, and the report to
 * standard output.
 */
@Command(mixinStandardHelpOptions = true, showDefaultValues = true, sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public abstract class Scenario implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Option(names = "--seed", description = "Determines the jobs, their data and any faults.")
  protected long seed = 1;

  /** Runs the scenario, fills {@code report} and stops every process that it started. */
  protected abstract void runScenario(Report report) throws Exception;

  /** Returns the exception that reports invalid options with exit code 2. */
  protected final ParameterException newUsageException(String message) {
    return new ParameterException(command.commandLine(), message);
  }

  @Override
  public final Integer call() throws Exception {
    Report report = new Report(command.name());
    report.put("seed", seed);
    runScenario(report);
    command.commandLine().getOut().println(report.toJson());
    return report.getBrokenPromises().isEmpty() ? 0 : 1;
  }
}
