package io.faro.jobs;

import static io.faro.jobs.Datasets.createIntegers;
import static io.faro.jobs.Fallbacks.getFallbackCount;
import static io.faro.jobs.Fallbacks.waitUntilShuffleFallsBack;
import static io.faro.jobs.Losses.loseAllShuffles;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalClusterSpec;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;
import scala.Tuple2;

/** Concurrent deterministic jobs that compete for memory must survive the loss of all shuffles. */
@ForEachSparkVersion
class DeterministicJobsIT {
  private static final String ROWS =
      "WITH t AS (SELECT id, pmod(hash(id), 30000) k, 1D / (id % 997 + 1) v"
          + " FROM range(0, 240000, 1, 3)) ";

  private static final List<String> QUERIES =
      List.of(
          "SELECT k % 7, sum(s) FROM (SELECT k, sum(v) s FROM t GROUP BY k) GROUP BY 1",
          "SELECT a.k % 10, sum(a.v * b.s) FROM t a"
              + " JOIN (SELECT k, sum(v) s FROM t GROUP BY k) b ON a.k = b.k GROUP BY 1",
          "SELECT /*+ SHUFFLE_HASH(b) */ a.k % 10, sum(a.v) FROM t a"
              + " JOIN range(30000) b ON a.k = b.id GROUP BY 1",
          "SELECT id % 5, sum(v) FROM (SELECT *, row_number() OVER (PARTITION BY k ORDER BY id % 2) n"
              + " FROM t) WHERE n = 1 GROUP BY 1",
          "SELECT k % 3, sum(hash(l)) FROM (SELECT k, collect_list(id) l, collect_set(id % 9) s,"
              + " first(v) FROM t GROUP BY k) GROUP BY 1",
          "SELECT k % 3, percentile_approx(v, 0.5), count(DISTINCT k) FROM"
              + " (SELECT /*+ REPARTITION(3) */ * FROM t) GROUP BY 1",
          // A subquery, a reused exchange and the sampled bounds of a sort.
          ", s AS (SELECT k, sum(v) s FROM t GROUP BY k) SELECT a.k, a.s + b.s FROM s a"
              + " JOIN s b ON a.k = b.k WHERE a.s > (SELECT max(s) / 2 FROM s) ORDER BY 2, 1",
          "SELECT k, sum(v) FROM t WHERE id % 2 = 2 OR id < 3 GROUP BY k");

  private final SparkEnvironment environment;
  private final RemoteSpark spark;

  DeterministicJobsIT(int majorVersion, SparkEnvironment environment) throws IOException {
    this.environment = environment;
    this.spark = environment.getSpark(majorVersion);
  }

  @Test
  void repeatsResultsInFaroAndInTheBuiltInShuffle() throws Exception {
    Gate gate = new Gate(environment.createDirectory());
    CompletableFuture<?> application;
    try (LocalCluster cluster =
        LocalCluster.start(
            LocalClusterSpec.builder(environment.createDirectory()).serverCount(2).build())) {
      application =
          spark.submitApplication(
              addSettings(Fallbacks.createSettings(cluster)),
              (session, context) -> {
                waitUntilShuffleFallsBack(context, false);
                Map<String, JavaRDD<String>> jobs = createJobs(session, context);
                Map<String, Integer> expected = runJobs(jobs);
                loseAllShuffles(context);
                assertThat(runJobs(jobs)).isEqualTo(expected);
                gate.pass();
                waitUntilShuffleFallsBack(context, true);
                long fallbackCount = getFallbackCount(context);
                loseAllShuffles(context);
                assertThat(runJobs(jobs)).isEqualTo(expected);
                assertThat(getFallbackCount(context) - fallbackCount).isGreaterThan(jobs.size());
              });
      gate.awaitArrivals(1, application);
    }
    gate.open();
    application.join();
  }

  private static Map<String, String> addSettings(Map<String, String> settings) {
    settings.putAll(
        Map.of(
            "spark.master", "local[4,4]",
            "spark.testing.memory", Long.toString(60 << 20),
            "spark.testing.reservedMemory", "0",
            "spark.buffer.pageSize", "256k",
            "spark.shuffle.spill.initialMemoryThreshold", "1",
            "spark.sql.autoBroadcastJoinThreshold", "-1",
            "spark.sql.adaptive.advisoryPartitionSizeInBytes", "1m",
            "spark.sql.shuffle.partitions", "4"));
    return settings;
  }

  private static Map<String, JavaRDD<String>> createJobs(
      SparkSession session, JavaSparkContext context) {
    Map<String, JavaRDD<String>> jobs = new LinkedHashMap<>();
    for (String query : QUERIES) {
      jobs.put(query, session.sql(ROWS + query).javaRDD().map(row -> row.mkString(",")));
    }
    JavaPairRDD<String, Double> pairs =
        createIntegers(context, 120_000, 2)
            .mapToPair(id -> new Tuple2<>("key " + id % 40_009, 1.0 / (id % 997 + 1)));
    jobs.put("reduceByKey", sumValues(pairs.reduceByKey(Double::sum, 2)));
    jobs.put("groupByKey", sumValues(pairs.groupByKey(2).flatMapValues(Iterable::iterator)));
    jobs.put("sortByKey", sumValues(pairs.sortByKey(true, 2)));
    jobs.put("repartition", sumValues(pairs.repartition(3).repartition(2)));
    jobs.put("join", sumValues(pairs.join(pairs, 2).mapValues(pair -> pair._1() * pair._2())));
    return jobs;
  }

  /** The sums depend on the order of {@code pairs}. */
  private static JavaRDD<String> sumValues(JavaPairRDD<String, Double> pairs) {
    return pairs
        .mapToPair(pair -> new Tuple2<>(pair._1().hashCode() % 5, pair._2()))
        .reduceByKey(Double::sum, 2)
        .map(pair -> pair._1() + ": " + pair._2());
  }

  /** Returns a hash of each job's rows. */
  private static Map<String, Integer> runJobs(Map<String, JavaRDD<String>> jobs) throws Exception {
    ExecutorService threads = Executors.newFixedThreadPool(3);
    try {
      Map<String, Future<Integer>> futures = new LinkedHashMap<>();
      jobs.forEach(
          (name, rdd) ->
              futures.put(
                  name, threads.submit(() -> rdd.collect().stream().sorted().toList().hashCode())));
      Map<String, Integer> results = new LinkedHashMap<>();
      for (var future : futures.entrySet()) {
        results.put(future.getKey(), future.getValue().get());
      }
      return results;
    } finally {
      threads.shutdown();
    }
  }
}
