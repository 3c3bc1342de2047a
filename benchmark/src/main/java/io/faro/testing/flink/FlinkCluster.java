package io.faro.testing.flink;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.faro.cli.local.PortReservations;
import io.faro.testing.harness.Polling;
import io.faro.testing.support.Processes;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;

/** A standalone session cluster of Flink on loopback, with a process for each component. */
public final class FlinkCluster implements AutoCloseable {
  public static final String JOB_MANAGER = "jobmanager";

  private static final String HOST = "127.0.0.1";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final int REST_TIMEOUT_MILLIS = 60_000;
  private static final int HEAP_MEBIBYTES_PER_SLOT = 256;
  private static final int NETWORK_MEBIBYTES_PER_SLOT = 64;
  private static final int FRAMEWORK_MEBIBYTES = 128;
  private static final ObjectMapper JSON = new ObjectMapper();

  private final FlinkSetup setup;
  private final Path directory;
  private final PortReservations ports = new PortReservations();
  private final int restPort;
  private final FlinkClient client;
  private final Map<String, Process> processesByName = new ConcurrentHashMap<>();
  private final Thread shutdownHook = new Thread(this::killProcesses);

  /** Writes the configuration to {@code directory}, which also gets the logs. Starts nothing. */
  public FlinkCluster(FlinkSetup setup, Path directory) throws IOException {
    this.setup = setup;
    this.directory = Files.createDirectories(directory).toAbsolutePath();
    this.restPort = ports.reserveAddress().port();
    this.client = new FlinkClient(setup.getClassPath(), HOST, restPort);
    List<String> lines = new ArrayList<>();
    createSettings()
        .forEach((key, value) -> lines.add(key + ": '" + value.replace("'", "''") + "'"));
    Files.write(this.directory.resolve("config.yaml"), lines);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Returns a cluster whose slots are all registered. */
  public static FlinkCluster start(FlinkSetup setup, Path directory)
      throws IOException, InterruptedException, TimeoutException {
    FlinkCluster cluster = new FlinkCluster(setup, directory);
    try {
      cluster.startMissingProcesses();
      return cluster;
    } catch (IOException | InterruptedException | TimeoutException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  private Map<String, String> createSettings() throws IOException {
    int slotCount = setup.getSlotsPerTaskManager();
    Map<String, String> settings = new LinkedHashMap<>();
    for (String key :
        List.of(
            "jobmanager.rpc.address",
            "jobmanager.bind-host",
            "taskmanager.host",
            "taskmanager.bind-host",
            "rest.address",
            "rest.bind-address")) {
      settings.put(key, HOST);
    }
    settings.put("jobmanager.rpc.port", Integer.toString(ports.reserveAddress().port()));
    settings.put("rest.port", Integer.toString(restPort));
    settings.put("io.tmp.dirs", directory.resolve("tmp").toString());
    settings.put("web.tmpdir", directory.resolve("tmp").toString());
    settings.put("web.refresh-interval", "10");
    settings.put("cluster.registration.error-delay", "200");
    settings.put("cluster.registration.refused-registration-delay", "200");
    settings.put("taskmanager.numberOfTaskSlots", Integer.toString(slotCount));
    // Flink's start scripts derive the following from the process size.
    settings.put("taskmanager.cpu.cores", Integer.toString(slotCount));
    String memory = "taskmanager.memory.";
    settings.put(memory + "framework.heap.size", FRAMEWORK_MEBIBYTES + "m");
    settings.put(memory + "framework.off-heap.size", FRAMEWORK_MEBIBYTES + "m");
    settings.put(memory + "task.heap.size", HEAP_MEBIBYTES_PER_SLOT * slotCount + "m");
    settings.put(memory + "task.off-heap.size", "0m");
    settings.put(memory + "managed.size", HEAP_MEBIBYTES_PER_SLOT * slotCount + "m");
    settings.put(memory + "jvm-metaspace.size", "256m");
    for (String bound : List.of(".min", ".max")) {
      settings.put(memory + "network" + bound, NETWORK_MEBIBYTES_PER_SLOT * slotCount + "m");
      settings.put(memory + "jvm-overhead" + bound, "192m");
    }
    settings.putAll(setup.getSettings());
    return settings;
  }

  public static String getTaskManagerName(int index) {
    return "taskmanager-" + index;
  }

  /** Starts the JobManager and TaskManagers that do not run, and waits for all slots. */
  public void startMissingProcesses() throws IOException, InterruptedException, TimeoutException {
    startProcess(
        JOB_MANAGER,
        "-Xmx1g",
        "org.apache.flink.runtime.entrypoint.StandaloneSessionClusterEntrypoint",
        "--configDir",
        directory.toString());
    // A TaskManager that finds no JobManager waits for 10 s.
    waitForTaskManagers(0);
    int slotCount = setup.getSlotsPerTaskManager();
    for (int index = 0; index < setup.getTaskManagerCount(); index++) {
      startProcess(
          getTaskManagerName(index),
          "-Xmx%dm".formatted(FRAMEWORK_MEBIBYTES + HEAP_MEBIBYTES_PER_SLOT * slotCount),
          "-XX:MaxDirectMemorySize=%dm"
              .formatted(FRAMEWORK_MEBIBYTES + NETWORK_MEBIBYTES_PER_SLOT * slotCount),
          "org.apache.flink.runtime.taskexecutor.TaskManagerRunner",
          "--configDir",
          directory.toString(),
          // Speculative attempts run on another node.
          "-Dinternal.taskmanager.node-id=" + getTaskManagerName(index));
    }
    waitForTaskManagers(setup.getTaskManagerCount());
  }

  private void waitForTaskManagers(int count) throws InterruptedException, TimeoutException {
    Polling.waitUntil(
        count + " TaskManagers of the Flink cluster in " + directory,
        START_TIMEOUT,
        () -> {
          processesByName.forEach(
              (name, process) -> {
                if (!process.isAlive()) {
                  throw new IllegalStateException(name + " has exited; see " + getLogFile(name));
                }
              });
          return getJson("/overview").path("taskmanagers").asInt(-1) >= count;
        });
  }

  /** Starts a JVM with the cluster's class path, unless one of that name runs. */
  public void startProcess(String name, String... javaArguments) throws IOException {
    if (processesByName.containsKey(name)) {
      return;
    }
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--add-opens=java.base/java.lang=ALL-UNNAMED");
    command.add("--add-opens=java.base/java.util=ALL-UNNAMED");
    command.add("-Dlog4j2.configurationFile=classpath:faro-flink-log4j2.properties");
    command.add("-Djava.io.tmpdir=" + Files.createDirectories(directory.resolve("tmp")));
    command.add("-cp");
    command.add(
        setup.getClassPath().stream()
            .map(Path::toString)
            .collect(Collectors.joining(File.pathSeparator)));
    command.addAll(List.of(javaArguments));
    processesByName.put(
        name,
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile(name).toFile()))
            .start());
  }

  public Process getProcess(String name) {
    return Objects.requireNonNull(processesByName.get(name), name);
  }

  /** Sends SIGKILL to a process, which stays down until {@link #startMissingProcesses}. */
  public void killProcess(String name) {
    Processes.kill(getProcess(name));
    processesByName.remove(name);
  }

  public Path getLogFile(String name) {
    return directory.resolve(name + ".log");
  }

  /** See {@link FlinkClient#submitJob}. */
  public CompletableFuture<Map<String, Object>> submitJob(
      String className, Map<String, String> settings) {
    return client.submitJob(className, settings);
  }

  /** Returns a resource of the REST API, or a missing node if the request fails. */
  public JsonNode getJson(String path) {
    try {
      try (InputStream body = openRestConnection(path).getInputStream()) {
        return JSON.readTree(body);
      }
    } catch (IOException e) {
      return MissingNode.getInstance();
    }
  }

  /** Starts an orderly shutdown. After SIGTERM, Flink would halt the JobManager within 5 s. */
  public void requestShutdown() throws IOException {
    HttpURLConnection connection = openRestConnection("/cluster");
    connection.setRequestMethod("DELETE");
    connection.getInputStream().close();
  }

  private HttpURLConnection openRestConnection(String path) throws IOException {
    URLConnection connection =
        URI.create("http://" + HOST + ":" + restPort + path).toURL().openConnection();
    connection.setReadTimeout(REST_TIMEOUT_MILLIS);
    return (HttpURLConnection) connection;
  }

  public Duration getCpuTime() {
    return processesByName.values().stream()
        .map(process -> process.info().totalCpuDuration().orElse(Duration.ZERO))
        .reduce(Duration.ZERO, Duration::plus);
  }

  private void killProcesses() {
    processesByName.values().forEach(Processes::kill);
  }

  @Override
  public void close() {
    client.close();
    killProcesses();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    ports.close();
  }
}
