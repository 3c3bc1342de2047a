package io.faro.jobs;

import static io.faro.jobs.Datasets.createIntegers;
import static io.faro.jobs.Datasets.shuffle;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.rdd.RDD;
import org.junit.jupiter.api.Test;
import scala.collection.Iterator;

/** The driver's work for a stage must be linear in its lineage. */
@ForEachSparkVersion
class LineageTraversalIT {
  private final RemoteSpark spark;

  LineageTraversalIT(int majorVersion, SparkEnvironment environment) throws IOException {
    this.spark = environment.getSpark(majorVersion);
  }

  @Test
  void visitsAnRddEquallyOftenWhateverTheNumberOfCachesAboveIt() {
    spark.runApplication(
        (session, context) ->
            assertThat(countVisits(context, 40)).isPositive().isEqualTo(countVisits(context, 5)));
  }

  private static long countVisits(JavaSparkContext context, int cacheCount) {
    VisitedRdd bottom = new VisitedRdd(shuffle(createIntegers(context, 1, 1), 1).keys().rdd());
    JavaRDD<Integer> state = bottom.toJavaRDD();
    for (int index = 0; index < cacheCount; index++) {
      state = state.map(id -> id).cache();
    }
    assertThat(state.count()).isOne();
    return bottom.visitCount.get();
  }

  /** A traversal looks up each RDD in a hash table. This counts the plugin's lookups. */
  private static final class VisitedRdd extends RDD<Integer> {
    private final AtomicLong visitCount = new AtomicLong();
    private final RDD<Integer> input;

    VisitedRdd(RDD<Integer> input) {
      super(input, input.elementClassTag());
      this.input = input;
    }

    @Override
    public Partition[] getPartitions() {
      return input.partitions();
    }

    @Override
    public Iterator<Integer> compute(Partition partition, TaskContext task) {
      return input.iterator(partition, task);
    }

    @Override
    public int hashCode() {
      if (StackWalker.getInstance()
          .walk(
              frames ->
                  frames.anyMatch(
                      frame -> frame.getClassName().startsWith("io.faro.spark.driver.")))) {
        visitCount.incrementAndGet();
      }
      return id();
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof VisitedRdd rdd && rdd.id() == id();
    }
  }
}
