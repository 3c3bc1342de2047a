package io.faro.testing.spark;

import io.faro.testing.harness.TemporaryDirectory;
import io.faro.testing.spark.DriverProtocol.Request;
import io.faro.testing.spark.DriverProtocol.Response;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * A Spark driver in a separate JVM, which runs jobs of the {@code spark-jobs} module on request and
 * exits with this process. Thread-safe.
 */
public final class SparkDriver implements AutoCloseable {
  private static final int STOP_TIMEOUT_SECONDS = 30;

  private final TemporaryDirectory socketDirectory = new TemporaryDirectory();
  private final Process process;
  private final Path logFile;
  private final ObjectOutputStream requests;
  private final AtomicLong nextRequestId = new AtomicLong();
  private final Map<Long, CompletableFuture<Serializable>> pendingResults =
      new ConcurrentHashMap<>();
  private volatile boolean exited;

  /** Starts the JVM, with its log and temporary files in {@code directory}. Does not wait. */
  public SparkDriver(SparkSetup setup, Path directory) throws IOException {
    Path workingDirectory = Files.createDirectories(directory).toAbsolutePath();
    logFile = workingDirectory.resolve("driver.log");
    // The standard output cannot carry the responses, because the JVM and its agents write to it.
    Path socketFile = socketDirectory.getPath().resolve("responses");
    ServerSocketChannel listener =
        ServerSocketChannel.open(StandardProtocolFamily.UNIX)
            .bind(UnixDomainSocketAddress.of(socketFile));
    process =
        setup
            .createProcessBuilder(
                workingDirectory, "io.faro.jobs.DriverMain", socketFile.toString())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    requests = new ObjectOutputStream(process.getOutputStream());
    sendMessage(setup.createProperties(workingDirectory));
    Thread receiver = new Thread(() -> receiveResponses(listener), "spark-driver-responses");
    receiver.setDaemon(true);
    receiver.start();
    // The interrupt closes the channel on which the receiver waits.
    process.onExit().thenRun(receiver::interrupt);
  }

  public Path getLogFile() {
    return logFile;
  }

  /** Runs {@code io.faro.jobs.<jobName>}. A failure's message is the job's stack trace. */
  public <R> CompletableFuture<R> submitJob(String jobName, Serializable argument, Class<R> type) {
    long id = nextRequestId.getAndIncrement();
    CompletableFuture<Serializable> result = new CompletableFuture<>();
    pendingResults.put(id, result);
    try {
      sendMessage(new Request(id, "io.faro.jobs." + jobName, argument));
    } catch (IOException e) {
      result.completeExceptionally(new IOException("cannot submit a job; see " + logFile, e));
    }
    if (exited) {
      failPendingResults();
    }
    return result.thenApply(type::cast);
  }

  /** Returns the CPU time of the driver and of the executors that it has started itself. */
  public Duration getCpuTime() {
    return listProcesses().stream()
        .map(handle -> handle.info().totalCpuDuration().orElse(Duration.ZERO))
        .reduce(Duration.ZERO, Duration::plus);
  }

  private List<ProcessHandle> listProcesses() {
    return Stream.concat(Stream.of(process.toHandle()), process.descendants()).toList();
  }

  private synchronized void sendMessage(Serializable message) throws IOException {
    requests.writeObject(message);
    requests.reset();
    requests.flush();
  }

  private void receiveResponses(ServerSocketChannel listener) {
    try (listener;
        ObjectInputStream responses =
            new ObjectInputStream(
                new BufferedInputStream(Channels.newInputStream(listener.accept())))) {
      while (true) {
        Response response = (Response) responses.readObject();
        CompletableFuture<Serializable> result = pendingResults.remove(response.id());
        if (result != null && response.stackTrace() != null) {
          result.completeExceptionally(new IllegalStateException(response.stackTrace()));
        } else if (result != null) {
          result.complete(response.result());
        }
      }
    } catch (IOException | ClassNotFoundException e) {
      exited = true;
      failPendingResults();
    }
  }

  private void failPendingResults() {
    IOException failure = new IOException("the Spark driver has exited; see " + logFile);
    pendingResults.values().forEach(result -> result.completeExceptionally(failure));
  }

  /** Stops the Spark application, and kills what is left of it after a timeout. */
  @Override
  public void close() {
    List<ProcessHandle> processes = listProcesses();
    try {
      process.getOutputStream().close();
      process.waitFor(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (IOException e) {
      // The driver has already exited.
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    processes.forEach(ProcessHandle::destroyForcibly);
    socketDirectory.close();
  }
}
