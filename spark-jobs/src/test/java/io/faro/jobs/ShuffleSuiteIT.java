package io.faro.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.ShuffleSuite;
import org.apache.spark.SparkConf;
import org.junit.jupiter.api.Test;
import org.scalatest.tools.Runner;
import scala.Tuple2;

/** Runs Spark's own {@link ShuffleSuite}. Its report is in the driver's log. */
@ForEachSparkVersion
class ShuffleSuiteIT {
  /** These cases delete, corrupt or inspect local shuffle files. */
  private static final List<String> EXCLUDED_CASES =
      List.of(
          "SPARK-3426",
          "SPARK-4085",
          "SPARK-36206",
          "cannot find its local shuffle file if no execution of the stage and rerun shuffle");

  private final RemoteSpark spark;

  ShuffleSuiteIT(int majorVersion, SparkEnvironment environment) throws IOException {
    spark = environment.getSpark(majorVersion);
  }

  @Test
  void passes() {
    Object passed = spark.submitCall(ShuffleSuiteIT::runSuite).join();
    assertThat(passed).as("see %s", spark.getLogFile().toAbsolutePath()).isEqualTo(true);
  }

  private static boolean runSuite(SparkConf settings) {
    FaroShuffleSuite.settings = settings;
    System.setProperty("spark.test.home", System.getenv("SPARK_HOME"));
    List<String> arguments =
        new ArrayList<>(List.of("-eWD", "-s", FaroShuffleSuite.class.getName()));
    int excludedCount = 0;
    for (var names = new FaroShuffleSuite().testNames().iterator(); names.hasNext(); ) {
      String name = names.next();
      if (EXCLUDED_CASES.stream().anyMatch(name::contains)) {
        excludedCount++;
      } else {
        arguments.addAll(List.of("-t", name));
      }
    }
    assertThat(excludedCount).isEqualTo(EXCLUDED_CASES.size());
    return Runner.run(arguments.toArray(String[]::new));
  }

  public static final class FaroShuffleSuite extends ShuffleSuite {
    private static SparkConf settings;

    public FaroShuffleSuite() {
      for (Tuple2<String, String> setting : settings.getAll()) {
        conf().set(setting._1(), setting._2());
      }
    }
  }
}
