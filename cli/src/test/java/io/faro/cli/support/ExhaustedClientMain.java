package io.faro.cli.support;

import ch.qos.logback.classic.Level;
import io.faro.cli.config.Logging;
import io.faro.cli.config.PropertiesFiles;
import io.faro.client.ClientOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A client process that writes and reads while it has no free file descriptor, and prints the
 * outcomes. Its argument is the client properties file.
 */
public final class ExhaustedClientMain {
  private static final int EXHAUSTION_SECONDS = 3;
  private static final int TIMEOUT_SECONDS = 60;

  private ExhaustedClientMain() {}

  public static void main(String[] args) throws Exception {
    Logging.configure(Level.INFO);
    Map<String, String> properties = PropertiesFiles.read(Path.of(args[0]));
    DescriptorLimit limit = new DescriptorLimit();
    // Each application has its own client, which has no connection to a server yet.
    try (TestApplication reader = new TestApplication(properties, "reader")) {
      TestApplication.Shuffle shuffle;
      try (TestApplication writer = new TestApplication(properties, "writer")) {
        shuffle = runThroughExhaustion(limit, () -> writer.writeShuffleOf(reader));
      }
      runThroughExhaustion(
          limit,
          () -> {
            reader.verifyShuffle(shuffle);
            return shuffle;
          });
      System.out.println("verified the shuffle");
    }

    properties.put(ClientOptions.WRITE_TIMEOUT.key(), "1s");
    try (TestApplication writer = new TestApplication(properties, "short timeout")) {
      limit.exhaustDescriptors();
      try {
        writer.writeShuffle();
      } catch (IOException e) {
        System.out.println("write failed: " + e.getMessage());
      }
      limit.restoreDescriptors();
      writer.verifyShuffle(writer.writeShuffle());
    }
  }

  /** Starts {@code operation} without descriptors, frees them, and returns its result. */
  private static <T> T runThroughExhaustion(DescriptorLimit limit, Callable<T> operation)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    FutureTask<T> task = new FutureTask<>(operation);
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    limit.exhaustDescriptors();
    thread.start();
    TimeUnit.SECONDS.sleep(EXHAUSTION_SECONDS);
    boolean endedEarly = task.isDone();
    limit.restoreDescriptors();
    T result = task.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    if (endedEarly) {
      throw new IllegalStateException("the operation needed no new file descriptor");
    }
    return result;
  }

  /**
   * Sets the soft limit of open files. Filling the table with files would not do, because a client
   * frees descriptors, such as its coordinator's socket after a lease renewal.
   */
  private static final class DescriptorLimit {
    /** Descriptors 0 to 2 are in use, so no closed descriptor can be reused. */
    private static final int EXHAUSTED_LIMIT = 3;

    private static final int RESTORED_LIMIT = 1024;

    /** It starts in advance, because a new process needs descriptors, and ends with its input. */
    private final Process shell;

    DescriptorLimit() throws IOException {
      String script =
          "while read limit; do prlimit --nofile=$limit: --pid $PPID && echo || exit; done";
      shell =
          new ProcessBuilder("sh", "-c", script)
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
    }

    void exhaustDescriptors() throws IOException {
      setLimit(EXHAUSTED_LIMIT);
    }

    void restoreDescriptors() throws IOException {
      setLimit(RESTORED_LIMIT);
    }

    private void setLimit(int limit) throws IOException {
      shell.getOutputStream().write((limit + "\n").getBytes(StandardCharsets.US_ASCII));
      shell.getOutputStream().flush();
      if (shell.getInputStream().read() < 0) {
        throw new IOException("prlimit could not set the limit of open files to " + limit);
      }
    }
  }
}
