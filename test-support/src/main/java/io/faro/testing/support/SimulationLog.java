package io.faro.testing.support;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.IThrowableProxy;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import org.slf4j.LoggerFactory;

/** Prints the log of a replayed seed with simulated times and process names. */
public final class SimulationLog extends UnsynchronizedAppenderBase<ILoggingEvent> {
  private static final ThreadLocal<Context> CONTEXT = ThreadLocal.withInitial(Context::new);

  private static final class Context {
    long timeNanos;
    String processName = "";
  }

  /** Sends all logging at {@code level} or above to standard output. */
  public static void install(Level level) {
    Logger root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    SimulationLog appender = new SimulationLog();
    appender.setContext(root.getLoggerContext());
    appender.start();
    root.detachAndStopAllAppenders();
    root.addAppender(appender);
    root.getLoggerContext().getLoggerList().stream()
        .filter(logger -> !logger.equals(root))
        .forEach(logger -> logger.setLevel(null));
    root.setLevel(Level.OFF);
    setLevel(level);
  }

  /** Sets the level of Faro's loggers, and returns a task that restores the previous one. */
  public static Runnable setLevel(Level level) {
    Logger logger = (Logger) LoggerFactory.getLogger("io.faro");
    Level previousLevel = logger.getLevel();
    logger.setLevel(level);
    return () -> logger.setLevel(previousLevel);
  }

  public static void setSource(long timeNanos, String processName) {
    Context context = CONTEXT.get();
    context.timeNanos = timeNanos;
    context.processName = processName;
  }

  @Override
  protected void append(ILoggingEvent event) {
    Context source = CONTEXT.get();
    IThrowableProxy throwable = event.getThrowableProxy();
    System.out.printf(
        "%9.4f %-14s %-5s %s%s%n",
        source.timeNanos / 1e9,
        source.processName,
        event.getLevel(),
        event.getFormattedMessage(),
        throwable == null ? "" : "\n" + ThrowableProxyUtil.asString(throwable));
  }
}
