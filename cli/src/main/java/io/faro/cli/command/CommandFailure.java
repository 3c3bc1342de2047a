package io.faro.cli.command;

/** Ends a command with a message and a nonzero exit code. */
final class CommandFailure extends RuntimeException {
  /** The operation was refused or failed. */
  static final int EXIT_FAILED = 1;

  /** An argument or configuration file is invalid. */
  static final int EXIT_INVALID = 2;

  /** The cluster did not answer or finish in time. The command may be repeated. */
  static final int EXIT_TIMED_OUT = 4;

  private static final long serialVersionUID = 1L;

  private final int exitCode;

  CommandFailure(int exitCode, String message) {
    super(message);
    this.exitCode = exitCode;
  }

  int getExitCode() {
    return exitCode;
  }
}
