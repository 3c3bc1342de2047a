package io.faro.testing.faults;

import io.faro.testing.history.Event;
import io.faro.testing.history.HistoryFile;
import io.faro.testing.history.HistorySummary;
import io.faro.testing.history.Impact;
import io.faro.testing.scenario.Report;
import io.faro.testing.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** Checks the histories that {@link RecordLoadScenario} or {@link FaultsScenario} wrote. */
@Command(name = "check-history", description = "Checks history files against each promise.")
public final class CheckHistoryScenario extends Scenario {
  private static final String FAULT_FORMAT = "KIND,START,END,IMPACT";

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "The files of one cluster's run.")
  private List<Path> paths = new ArrayList<>();

  @Option(
      names = "--fault",
      paramLabel = FAULT_FORMAT,
      converter = FaultConverter.class,
      description = {
        "A fault that the files lack, from START until the recovery at END, in seconds since the"
            + " epoch. IMPACT decides which errors and delays are allowed; none allows a wrong"
            + " byte.",
        "masked: one domain or disk fails and recovers, or coordinators fail. Only reads with"
            + " disk durability wait.",
        "saturated_disks: reads exceed the disks' bandwidth. A stage that reads over 1 MiB waits.",
        "outage: several domains are down for less than 120 s, or the fleet is overloaded. Any"
            + " read or write waits.",
        "long_outage: the same for longer. Operations fail, but not with a loss error.",
        "one_copy_erased, one_copy_corrupted: one server's disks are erased, rolled back or"
            + " damaged. Shuffles with disk durability get loss errors.",
        "one_copy_withdrawn: a server is removed or replaced while it is down, and runs again at"
            + " END. The same errors, until then.",
        "all_copies_erased, all_copies_corrupted: every server's disks are erased or damaged."
            + " Any shuffle gets loss errors."
      })
  private List<Event.Fault> faults = new ArrayList<>();

  @Override
  protected void runScenario(Report report) throws IOException {
    List<Event> history = new ArrayList<>(HistoryFile.read(paths));
    history.addAll(faults);
    HistorySummary.addToReport(history, report);
  }

  private static final class FaultConverter implements ITypeConverter<Event.Fault> {
    @Override
    public Event.Fault convert(String text) {
      String[] fields = text.split(",", -1);
      if (fields.length != 4) {
        throw new TypeConversionException("expected " + FAULT_FORMAT + ", got '" + text + "'");
      }
      return new Event.Fault(
          fields[0],
          "",
          new Event.Interval(parseMillis(fields[1]), parseMillis(fields[2])),
          Impact.valueOf(fields[3].toUpperCase(Locale.ROOT)));
    }

    private static long parseMillis(String seconds) {
      return Math.round(Double.parseDouble(seconds) * 1000);
    }
  }
}
