package io.faro.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs {@code recomputation.py} with each PySpark installation, on that installation's jars. */
@ExtendWith(SparkEnvironment.Resolver.class)
class PySparkIT {
  private static final String PYTHONS_VARIABLE = "FARO_PYSPARK_PYTHONS";

  static String[] listPythons() {
    return System.getenv(PYTHONS_VARIABLE).split(File.pathSeparator);
  }

  @ParameterizedTest
  @MethodSource("listPythons")
  @EnabledIfEnvironmentVariable(
      named = PYTHONS_VARIABLE,
      matches = ".+",
      disabledReason =
          "set FARO_PYSPARK_PYTHONS to Python executables with PySpark, separated by ':'")
  void failsOnlyNondeterministicJobAfterLoss(String python, SparkEnvironment environment)
      throws Exception {
    Path firstGate = environment.createDirectory();
    Path secondGate = environment.createDirectory();
    Path thirdGate = environment.createDirectory();
    Path directory = environment.createDirectory();
    Path logFile = directory.resolve("driver.log");
    ProcessBuilder builder =
        new ProcessBuilder(
                python,
                Path.of("src/test/resources/recomputation.py").toAbsolutePath().toString(),
                firstGate.toString(),
                secondGate.toString(),
                thirdGate.toString())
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
      environment.eraseServersAtGate(new Gate(firstGate), 2, exit);
      environment.eraseServersAtGate(new Gate(secondGate), 2, exit);
      environment.eraseServersAtGate(new Gate(thirdGate), 2, exit);
      assertThat(exit.join().exitValue()).as(Files.readString(logFile)).isZero();
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
  }
}
