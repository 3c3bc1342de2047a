package io.faro.cli;

import ch.qos.logback.classic.Level;
import io.faro.cli.command.FaroCommand;
import io.faro.cli.config.Logging;

/** The entry point of the {@code faro} command. */
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    Logging.configure(Level.ERROR);
    System.exit(FaroCommand.createCommandLine(args).execute(args));
  }
}
