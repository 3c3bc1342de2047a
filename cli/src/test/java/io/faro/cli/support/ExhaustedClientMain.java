package io.faro.cli.support;

import ch.qos.logback.classic.Level;
import io.faro.cli.config.Logging;
import io.faro.cli.config.PropertiesFiles;
import io.faro.client.ClientOptions;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A client process that writes and reads while it has no free file descriptor, and prints the
 * outcomes. Its argument is the client properties file. Start it with a low {@code ulimit -n}.
 */
public final class ExhaustedClientMain {
  private static final int EXHAUSTION_SECONDS = 3;
  private static final int TIMEOUT_SECONDS = 60;

  private ExhaustedClientMain() {}

  public static void main(String[] args) throws Exception {
    Logging.configure(Level.INFO);
    Map<String, String> properties = PropertiesFiles.read(Path.of(args[0]));
    // Each application has its own client, which has no connection to a server yet.
    try (TestApplication reader = new TestApplication(properties, "reader")) {
      TestApplication.Shuffle shuffle;
      // An open writing client could reclaim its idle connections, and so free descriptors.
      try (TestApplication writer = new TestApplication(properties, "writer")) {
        shuffle = runThroughExhaustion(() -> writer.writeShuffleOf(reader));
      }
      runThroughExhaustion(
          () -> {
            reader.verifyShuffle(shuffle);
            return shuffle;
          });
      System.out.println("verified the shuffle");
    }

    properties.put(ClientOptions.WRITE_TIMEOUT.key(), "1s");
    try (TestApplication writer = new TestApplication(properties, "short timeout")) {
      List<FileInputStream> files = exhaustDescriptors();
      try {
        writer.writeShuffle();
      } catch (IOException e) {
        System.out.println("write failed: " + e.getMessage());
      }
      closeFiles(files);
      writer.verifyShuffle(writer.writeShuffle());
    }
  }

  /** Starts {@code operation} without descriptors, frees them, and returns its result. */
  private static <T> T runThroughExhaustion(Callable<T> operation)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    FutureTask<T> task = new FutureTask<>(operation);
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    List<FileInputStream> files = exhaustDescriptors();
    thread.start();
    TimeUnit.SECONDS.sleep(EXHAUSTION_SECONDS);
    boolean endedEarly = task.isDone();
    closeFiles(files);
    T result = task.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    if (endedEarly) {
      throw new IllegalStateException("the operation needed no new file descriptor");
    }
    return result;
  }

  private static List<FileInputStream> exhaustDescriptors() {
    List<FileInputStream> files = new ArrayList<>();
    try {
      while (true) {
        files.add(new FileInputStream("/dev/null"));
      }
    } catch (FileNotFoundException exhausted) {
      return files;
    }
  }

  private static void closeFiles(List<FileInputStream> files) throws IOException {
    for (FileInputStream file : files) {
      file.close();
    }
  }
}
