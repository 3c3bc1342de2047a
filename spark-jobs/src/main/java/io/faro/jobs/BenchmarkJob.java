package io.faro.jobs;

import io.faro.testing.load.JobOutcome;
import io.faro.testing.load.JobSpec;
import io.faro.testing.spark.SparkEngine.Submission;
import java.io.Serializable;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.spark.Partitioner;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.util.LongAccumulator;
import scala.Tuple2;
import scala.collection.Seq;
import scala.concurrent.Await;
import scala.concurrent.duration.Duration;

/**
 * Runs a {@link JobSpec} as one Spark shuffle and checks every byte. Spark's task slots replace the
 * job's own limit, and a speculative attempt becomes one that fails after writing all its records.
 */
final class BenchmarkJob implements DriverJob {
  /** The result of a reduce task whose input was wrong. The others return their byte count. */
  private static final long WRONG_ANSWER = -1;

  private static final Queue<RDD<?>> retainedShuffles = new ConcurrentLinkedQueue<>();

  /** Deletes the retained shuffles. */
  static final class Cleanup implements DriverJob {
    @Override
    public Serializable run(SparkSession session, Serializable argument) {
      for (RDD<?> rdd = retainedShuffles.poll(); rdd != null; rdd = retainedShuffles.poll()) {
        rdd.cleanShuffleDependencies(true);
      }
      return true;
    }
  }

  /** Keeps the shuffles of {@code rdd} until the next {@link Cleanup}. */
  static void retainShuffles(RDD<?> rdd) {
    retainedShuffles.add(rdd);
  }

  @Override
  public Serializable run(SparkSession session, Serializable argument) throws Exception {
    Submission submission = (Submission) argument;
    JobSpec job = submission.job();
    BenchmarkRecords.checkLimits(job);
    JavaSparkContext context = JavaSparkContext.fromSparkContext(session.sparkContext());
    LongAccumulator successfulMaps = context.sc().longAccumulator();
    JavaPairRDD<Long, byte[]> shuffled =
        context
            .parallelize(List.of(), job.mapCount())
            .mapPartitionsToPair(
                ignored -> {
                  successfulMaps.add(1);
                  TaskContext task = TaskContext.get();
                  return BenchmarkRecords.generate(job, task.partitionId(), task.attemptNumber());
                })
            .partitionBy(new KeyPartitioner(job.partitionCount()));
    try {
      if (job.pacing().readDelayMillis() > 0) {
        Await.result(context.sc().submitMapStage(getDependency(shuffled.rdd())), Duration.Inf());
        Thread.sleep(job.pacing().readDelayMillis());
      }
      List<Long> results =
          shuffled
              .mapPartitions(
                  records -> Collections.singleton(reducePartition(job, records)).iterator())
              .collect();
      return new JobOutcome(
          Collections.frequency(results, WRONG_ANSWER),
          (int) (successfulMaps.sum() - job.mapCount()),
          results.stream().mapToLong(result -> Math.max(result, 0)).sum(),
          null);
    } finally {
      if (submission.retainsShuffle()) {
        retainShuffles(shuffled.rdd());
      } else {
        shuffled.rdd().cleanShuffleDependencies(false);
      }
    }
  }

  /** Uses reflection because the return type differs between Scala 2.12 and 2.13. */
  private static ShuffleDependency<?, ?, ?> getDependency(RDD<?> shuffled)
      throws ReflectiveOperationException {
    Seq<?> dependencies = (Seq<?>) RDD.class.getMethod("dependencies").invoke(shuffled);
    return (ShuffleDependency<?, ?, ?>) dependencies.head();
  }

  private static long reducePartition(JobSpec job, Iterator<Tuple2<Long, byte[]>> records)
      throws InterruptedException {
    long byteCount =
        BenchmarkRecords.verify(job, TaskContext.getPartitionId(), records).orElse(WRONG_ANSWER);
    int slotCount = Math.min(job.taskSlotCount(), job.partitionCount());
    Thread.sleep(job.pacing().reduceMillis() * slotCount / job.partitionCount());
    return byteCount;
  }

  private static final class KeyPartitioner extends Partitioner {
    private final int partitionCount;

    KeyPartitioner(int partitionCount) {
      this.partitionCount = partitionCount;
    }

    @Override
    public int numPartitions() {
      return partitionCount;
    }

    @Override
    public int getPartition(Object key) {
      return BenchmarkRecords.getPartition((Long) key);
    }
  }
}
