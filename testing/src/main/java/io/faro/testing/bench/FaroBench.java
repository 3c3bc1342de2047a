package io.faro.testing.bench;

import io.faro.core.Address;
import io.faro.core.config.Values;
import io.faro.testing.bench.upgrade.MergeCommand;
import io.faro.testing.bench.upgrade.UpgradeScenario;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code faro-bench} command. */
@Command(
    name = "faro-bench",
    mixinStandardHelpOptions = true,
    description = "Runs a scenario on real processes and prints its result as one line of JSON.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:Every promise held.",
      "1:A promise was broken, or the scenario could not run.",
      "2:The arguments are invalid."
    },
    subcommands = {
      UpgradeScenario.class,
      MergeCommand.class,
      FullBufferScenario.class,
      SplitStormScenario.class,
      SlowRestartScenario.class,
      ThroughputScenario.class,
      HotPartitionScenario.class,
      RecoveryScenario.class,
      CommandLine.HelpCommand.class,
    })
public final class FaroBench {
  private FaroBench() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  /** Returns the parser, with converters for {@link Duration} and {@link Address}. */
  public static CommandLine createCommandLine() {
    return new CommandLine(new FaroBench())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Duration.class, Values::parseDuration)
        .registerConverter(Address.class, Address::parse);
  }

  /** Converts an option value such as {@code 256m} to a byte count. */
  public static final class SizeConverter implements CommandLine.ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return Values.parseSize(text);
    }
  }
}
