package io.faro.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs {@code recomputation.py} with each PySpark installation, on that installation's jars. */
@ExtendWith(SparkEnvironment.Resolver.class)
@EnabledIfEnvironmentVariable(
    named = PySparkIT.PYTHONS_VARIABLE,
    matches = ".+",
    disabledReason =
        "set FARO_PYSPARK_PYTHONS to Python executables with PySpark, separated by ':'")
class PySparkIT {
  static final String PYTHONS_VARIABLE = "FARO_PYSPARK_PYTHONS";

  static String[] listPythons() {
    return System.getenv(PYTHONS_VARIABLE).split(File.pathSeparator);
  }

  @ParameterizedTest
  @MethodSource("listPythons")
  void failsOnlyNondeterministicJobAfterLoss(String python, SparkEnvironment environment)
      throws Exception {
    runScript(python, environment, 3);
  }

  @Test
  @ExpectedToFail("cloudpickle gives each definition of a class a random id")
  void acceptsClassesThatATaskDefines(SparkEnvironment environment) throws Exception {
    runScript(listPythons()[0], environment, 0, "check_class_of_a_task");
  }

  private static void runScript(
      String python, SparkEnvironment environment, int gateCount, String... checkNames)
      throws Exception {
    List<Path> gateDirectories = new ArrayList<>();
    List<String> command =
        new ArrayList<>(
            List.of(
                python,
                Path.of("src/test/resources/recomputation.py").toAbsolutePath().toString()));
    command.addAll(List.of(checkNames));
    for (int index = 0; index < gateCount; index++) {
      gateDirectories.add(environment.createDirectory());
      command.add(gateDirectories.get(index).toString());
    }
    Path directory = environment.createDirectory();
    Path logFile = directory.resolve("driver.log");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    String submitArguments =
        "--master local[2] --properties-file '%s' --driver-class-path '%s' %s pyspark-shell"
            .formatted(
                environment.getCluster().getSparkPropertiesFile(),
                Path.of("../spark/target/faro-spark.jar").toAbsolutePath(),
                "--conf spark.ui.enabled=false --conf spark.faro.fallback=false");
    builder.environment().remove("SPARK_HOME");
    builder
        .environment()
        .putAll(
            Map.of(
                "PYSPARK_PYTHON",
                python,
                "PYSPARK_SUBMIT_ARGS",
                submitArguments,
                "SPARK_LOCAL_IP",
                "127.0.0.1",
                "JAVA_HOME",
                System.getProperty("java.home")));
    Process process = builder.start();
    try {
      var exit = process.onExit().orTimeout(5, TimeUnit.MINUTES);
      for (Path gateDirectory : gateDirectories) {
        environment.eraseServersAtGate(new Gate(gateDirectory), 2, exit);
      }
      assertThat(exit.join().exitValue()).as(Files.readString(logFile)).isZero();
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
  }
}
