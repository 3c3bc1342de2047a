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

  /**
   * It expects equal locations for attempts with different records. A location holds the digest.
   */
  private static final String CASE_WITHOUT_DIGEST =
      "multiple simultaneous attempts for one task (SPARK-8029)";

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
    SharedApplication.stop();
    FaroShuffleSuite.settings = settings;
    System.setProperty("spark.test.home", System.getenv("SPARK_HOME"));
    List<String> names = new ArrayList<>();
    new FaroShuffleSuite().testNames().iterator().foreach(names::add);
    int caseCount = names.size();
    names.removeIf(name -> EXCLUDED_CASES.stream().anyMatch(name::contains));
    assertThat(names).hasSize(caseCount - EXCLUDED_CASES.size());
    assertThat(names.remove(CASE_WITHOUT_DIGEST)).isTrue();
    boolean passed = runCases(names);
    settings.set("spark.faro.digest", "false");
    return runCases(List.of(CASE_WITHOUT_DIGEST)) && passed;
  }

  private static boolean runCases(List<String> names) {
    List<String> arguments =
        new ArrayList<>(List.of("-eWD", "-s", FaroShuffleSuite.class.getName()));
    names.forEach(name -> arguments.addAll(List.of("-t", name)));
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
