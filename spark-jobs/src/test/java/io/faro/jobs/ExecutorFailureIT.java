package io.faro.jobs;

import static io.faro.jobs.Datasets.assertComplete;
import static io.faro.jobs.Datasets.createIntegers;
import static io.faro.jobs.Datasets.shuffle;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.testing.spark.SparkSetup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.ExtendWith;

/** Uses a standalone cluster on two loopback addresses, because Spark speculates on other hosts. */
@ExtendWith(SparkEnvironment.Resolver.class)
@EnabledOnOs(OS.LINUX)
class ExecutorFailureIT {
  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void stopStandaloneCluster() {
    for (Process process : processes) {
      List<ProcessHandle> executors = process.descendants().toList();
      process.destroyForcibly();
      executors.forEach(ProcessHandle::destroyForcibly);
    }
  }

  @Test
  void survivesSpeculationAndExecutorLossWithoutRecomputation(SparkEnvironment environment)
      throws IOException {
    Gate closedGate = new Gate(environment.createDirectory());
    environment
        .getSpark(4)
        .runApplication(
            Map.of(
                "spark.master", startStandaloneCluster(environment.createDirectory()),
                "spark.speculation", "true",
                "spark.speculation.quantile", "0.75",
                "spark.speculation.multiplier", "1",
                "spark.speculation.efficiency.enabled", "false",
                "spark.serializer", RemoteSpark.KRYO,
                "spark.faro.write.buffer-size", "1m"),
            (session, context) -> {
              TaskLog log = TaskLog.attach(context);
              // The first attempt of map 3 pushes wrong records and hangs until it is killed.
              JavaRDD<Integer> integers =
                  createIntegers(context, 200_000, 4)
                      .map(
                          key -> {
                            boolean hangs =
                                key >= 150_000 && TaskContext.get().attemptNumber() == 0;
                            if (hangs && key == 199_999) {
                              closedGate.pass();
                            }
                            return hangs ? key + 1 : key;
                          });
              JavaPairRDD<Integer, String> shuffled = shuffle(integers, 4);
              assertComplete(shuffled, 200_000);
              assertThat(log.getTasks()).anyMatch(task -> task.taskInfo().speculative());
              int mapExecutionCount = log.getSuccessfulMapIndexes().size();

              // The first attempt of each task ends its executor.
              createIntegers(context, 2, 2)
                  .foreach(
                      key -> {
                        if (TaskContext.get().attemptNumber() == 0) {
                          Runtime.getRuntime().halt(1);
                        }
                      });
              assertComplete(shuffled, 200_000);
              assertThat(log.getFailures()).anyMatch(text -> text.contains("ExecutorLostFailure"));
              assertThat(log.getSuccessfulMapIndexes()).hasSize(mapExecutionCount);
            });
  }

  private String startStandaloneCluster(Path directory) throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    int port;
    try (ServerSocket socket = new ServerSocket(0, 1, loopback)) {
      port = socket.getLocalPort();
    }
    startDaemon(directory, "master.Master", "127.0.0.1", "--port", Integer.toString(port));
    Awaitility.await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .untilAsserted(() -> new Socket(loopback, port).close());
    String url = "spark://127.0.0.1:" + port;
    for (String host : List.of("127.0.0.1", "127.0.0.2")) {
      String workDirectory = directory.resolve(host).toString();
      startDaemon(
          directory, "worker.Worker", host, "-c", "1", "-m", "1g", "-d", workDirectory, url);
    }
    return url;
  }

  private void startDaemon(Path directory, String className, String host, String... options)
      throws IOException {
    List<String> arguments = new ArrayList<>(List.of("--host", host, "--webui-port", "0"));
    arguments.addAll(List.of(options));
    SparkSetup setup =
        RemoteSpark.createSetup(4).addJvmOptions(List.of("-Dspark.master.rest.enabled=false"));
    processes.add(
        setup
            .createProcessBuilder(
                directory, "org.apache.spark.deploy." + className, arguments.toArray(String[]::new))
            .redirectErrorStream(true)
            .redirectOutput(Path.of("target", className + "-" + host + ".log").toFile())
            .start());
  }
}
