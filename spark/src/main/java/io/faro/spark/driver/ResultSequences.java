package io.faro.spark.driver;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.Map;
import java.util.WeakHashMap;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.ResultStage;
import org.jspecify.annotations.Nullable;

/**
 * Groups the jobs that deliver one result. {@code toLocalIterator}, {@code take} and {@code tail}
 * start at one end of an RDD, and run a job for each further range of its partitions. Confined to
 * the scheduler's thread.
 */
final class ResultSequences {
  /** Every {@code take} leaves a sequence that no job continues. */
  private static final int MAX_SEQUENCES_PER_CURSOR = 1024;

  /** The jobs of one result, all of whose partitions must have the same version. */
  static final class Sequence {
    private @Nullable ContentChange deliveredVersion;

    /** Throws if partitions of another version have been delivered. */
    void checkVersion(ContentChange version) {
      if (deliveredVersion != null && !deliveredVersion.equals(version)) {
        throw new ContentConflictException(
            ContentChange.selectLatest(version, deliveredVersion)
                .describeConflict(
                    "finished tasks of this job or iterator have read", "Run the job again"));
      }
    }

    void recordResult(ContentChange version) {
      checkVersion(version);
      deliveredVersion = version;
    }
  }

  /** The partition at which the next job of a sequence starts. */
  private record Cursor(int partition, boolean ascending) {}

  private final Map<RDD<?>, Map<Cursor, Deque<Sequence>>> sequencesByRdd = new WeakHashMap<>();

  /** Returns the sequence that the job of a new {@code stage} starts or continues. */
  Sequence addJob(ResultStage stage) {
    IntSummaryStatistics range = Arrays.stream(stage.partitions()).summaryStatistics();
    int lastPartition = stage.rdd().getNumPartitions() - 1;
    if (range.getCount() > lastPartition) {
      return new Sequence();
    }
    Map<Cursor, Deque<Sequence>> sequences =
        sequencesByRdd.computeIfAbsent(stage.rdd(), ignored -> new HashMap<>());
    boolean ascending = true;
    Sequence sequence =
        range.getMin() == 0 && !sequences.containsKey(new Cursor(range.getMax(), false))
            ? new Sequence()
            : removeNewest(sequences, new Cursor(range.getMin(), true));
    if (sequence == null) {
      ascending = false;
      sequence =
          range.getMax() == lastPartition
              ? new Sequence()
              : removeNewest(sequences, new Cursor(range.getMax(), false));
    }
    if (sequence == null) {
      return new Sequence();
    }
    int nextPartition = ascending ? range.getMax() + 1 : range.getMin() - 1;
    if (nextPartition >= 0 && nextPartition <= lastPartition) {
      Deque<Sequence> waiting =
          sequences.computeIfAbsent(
              new Cursor(nextPartition, ascending), ignored -> new ArrayDeque<>());
      waiting.push(sequence);
      if (waiting.size() > MAX_SEQUENCES_PER_CURSOR) {
        waiting.removeLast();
      }
    }
    return sequence;
  }

  private static @Nullable Sequence removeNewest(
      Map<Cursor, Deque<Sequence>> sequences, Cursor cursor) {
    Deque<Sequence> waiting = sequences.get(cursor);
    if (waiting == null) {
      return null;
    }
    if (waiting.size() == 1) {
      sequences.remove(cursor);
    }
    return waiting.pop();
  }
}
