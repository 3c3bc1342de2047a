package io.faro.testing.bench.fanout;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.Level;
import io.faro.cli.config.Logging;
import io.faro.cli.supervisor.JavaCommand;
import io.faro.testing.scenario.Json;
import io.faro.testing.support.Processes;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A JVM that answers each line of JSON on its standard input with one on its standard output. */
final class ChildJvm implements AutoCloseable {
  /** The child's side. */
  interface RequestHandler<Q> {
    Object handleRequest(Q request) throws Exception;
  }

  private final Process process;
  private final Path logFile;
  private final Writer requests;
  private final BufferedReader responses;

  /** {@code launcher} precedes the Java executable, and may be empty. */
  ChildJvm(List<String> launcher, List<String> jvmOptions, Class<?> mainClass, Path logFile)
      throws IOException {
    List<String> command = new ArrayList<>(launcher);
    command.add(JavaCommand.getExecutable());
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", JavaCommand.getClassPath(), mainClass.getName()));
    this.logFile = logFile;
    this.process = new ProcessBuilder(command).redirectError(logFile.toFile()).start();
    this.requests = process.outputWriter(UTF_8);
    this.responses = process.inputReader(UTF_8);
  }

  /** Runs in the child. It ends the JVM when the parent exits or {@code handler} fails. */
  static <Q> void serveRequests(Class<Q> requestType, RequestHandler<Q> handler) {
    Logging.configure(Level.WARN);
    Thread.currentThread()
        .setUncaughtExceptionHandler(
            (thread, failure) -> {
              thread.getThreadGroup().uncaughtException(thread, failure);
              System.exit(1);
            });
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    try {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        Object response = handler.handleRequest(Json.MAPPER.readValue(line, requestType));
        System.out.println(Json.MAPPER.writeValueAsString(response));
      }
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
    System.exit(0);
  }

  /** Sends {@code request}, and waits for the response. */
  synchronized <R> R call(Object request, Class<R> responseType) {
    try {
      requests.write(Json.MAPPER.writeValueAsString(request) + "\n");
      requests.flush();
      String line = responses.readLine();
      if (line == null) {
        throw new IOException("process " + process.pid() + " has exited; see " + logFile);
      }
      return Json.MAPPER.readValue(line, responseType);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Process getProcess() {
    return process;
  }

  @Override
  public void close() {
    Processes.kill(process);
  }
}
