package io.faro.spark.driver;

import io.faro.spark.compat.SparkVersions;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.spark.Dependency;
import org.apache.spark.api.python.PythonRDD;
import org.apache.spark.rdd.AsyncRDDActions;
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

  /** The call sites of the actions that, unlike an iterator, never pause between their jobs. */
  private static final Pattern TAKE_CALL_SITE = Pattern.compile("(take|first|isEmpty|runJob) at ");

  /** PySpark's {@code take} sets no call site, so its jobs can have any that their thread has. */
  private static final Pattern PYTHON_TAKE_FUNCTION = Pattern.compile("RDD\\.take\\.<locals>");

  /** A false match would disable the check, so this excludes longer class names. */
  private static final Pattern PYTHON_LOOKUP_FUNCTION =
      Pattern.compile("(?<![\\w.])RDD\\.lookup\\.<locals>");

  /** The jobs of one result, all of whose partitions must have the same version. */
  static final class Sequence {
    private @Nullable ContentChange deliveredVersion;
    private boolean lastJobDelivered;
    private long lastJobStartNanos;
    private long lastResultNanos;

    /** The versions of the other iterators to which the last job may belong. */
    private Set<ContentChange> ambiguousVersions = Set.of();

    /** Throws if partitions of another version have been delivered. */
    void checkVersion(ContentChange version) {
      if (deliveredVersion != null && !deliveredVersion.equals(version)) {
        throw new ContentConflictException(
            ContentChange.selectLatest(version, deliveredVersion)
                .describeConflict(
                    "finished tasks of this job or iterator have read", "Run the job again"));
      }
      for (ContentChange other : ambiguousVersions) {
        if (!other.equals(version)) {
          throw new ContentConflictException(
              ContentChange.selectLatest(version, other)
                  .describeConflict(
                      "an unfinished iterator over this RDD has read", "Create the RDD again"));
        }
      }
    }

    ContentChange getDeliveredVersion() {
      return Objects.requireNonNullElse(deliveredVersion, ContentChange.NONE);
    }

    void recordResult(ContentChange version) {
      checkVersion(version);
      deliveredVersion = version;
      lastJobDelivered = true;
      lastResultNanos = System.nanoTime();
    }
  }

  /**
   * What all jobs of one sequence share, so that a job of another action does not continue it.
   *
   * @param declaringClasses the top-level classes that declare the job's function
   */
  private record Action(boolean isTake, boolean mayBePythonTake, List<String> declaringClasses) {}

  /** The partition at which the next job of a sequence starts. */
  private record Cursor(int partition, boolean ascending, Action action) {}

  private final Map<RDD<?>, Map<Cursor, Deque<Sequence>>> sequencesByRdd = new WeakHashMap<>();

  /** Returns the sequence that the job of a new {@code stage} starts or continues. */
  Sequence addJob(ResultStage stage, Properties properties) {
    IntSummaryStatistics range = Arrays.stream(stage.partitions()).summaryStatistics();
    int lastPartition = stage.rdd().getNumPartitions() - 1;
    if (range.getCount() > lastPartition || isLookup(stage, properties)) {
      return new Sequence();
    }
    Optional<Boolean> isPythonTake =
        stage.rdd() instanceof PythonRDD python
            ? PythonFunctions.searchName(python, PYTHON_TAKE_FUNCTION)
            : Optional.of(false);
    List<String> declaringClasses =
        ScalaFunctions.listWrappedClassNames(stage.func())
            .map(name -> name.replaceFirst("\\$.*", ""))
            .toList();
    boolean isTake =
        isPythonTake.orElse(false)
            // The later jobs of takeAsync can have the call site of a thread pool.
            || declaringClasses.contains(AsyncRDDActions.class.getName())
            || TAKE_CALL_SITE.matcher(stage.name()).lookingAt();
    // PySpark's take creates a new RDD for each job.
    RDD<?> rdd =
        (isTake || isPythonTake.isEmpty()) && stage.rdd() instanceof PythonRDD python
            ? SparkVersions.getSequence(python, "dependencies", Dependency.class).get(0).rdd()
            : stage.rdd();
    Map<Cursor, Deque<Sequence>> sequences =
        sequencesByRdd.computeIfAbsent(rdd, ignored -> new HashMap<>());
    Action action = new Action(isTake, isPythonTake.orElse(true), declaringClasses);
    Cursor descendingCursor = new Cursor(range.getMax(), false, action);
    boolean ascending = true;
    Sequence sequence =
        range.getMin() == 0 && !sequences.containsKey(descendingCursor)
            ? new Sequence()
            : continueSequence(sequences, new Cursor(range.getMin(), true, action));
    if (sequence == null) {
      ascending = false;
      sequence =
          range.getMax() == lastPartition
              ? new Sequence()
              : continueSequence(sequences, descendingCursor);
    }
    if (sequence == null) {
      return new Sequence();
    }
    int nextPartition = ascending ? range.getMax() + 1 : range.getMin() - 1;
    if (nextPartition >= 0 && nextPartition <= lastPartition) {
      Deque<Sequence> waiting =
          sequences.computeIfAbsent(
              new Cursor(nextPartition, ascending, action), ignored -> new ArrayDeque<>());
      sequence.lastJobStartNanos = System.nanoTime();
      waiting.push(sequence);
      if (waiting.size() > MAX_SEQUENCES_PER_CURSOR) {
        waiting.removeLast();
      }
    }
    return sequence;
  }

  /** Each {@code lookup} is a whole result, although it reads one partition. */
  private static boolean isLookup(ResultStage stage, Properties properties) {
    return stage.rdd() instanceof PythonRDD python
        ? PythonFunctions.searchName(python, PYTHON_LOOKUP_FUNCTION).orElse(false)
        : properties.getProperty("spark.rdd.scope", "").contains("\"name\":\"lookup\"");
  }

  /** A job does not identify its iterator, so it must match all that wait at {@code cursor}. */
  private static @Nullable Sequence continueSequence(
      Map<Cursor, Deque<Sequence>> sequences, Cursor cursor) {
    Deque<Sequence> waiting = sequences.get(cursor);
    if (waiting == null) {
      return null;
    }
    Sequence newest = waiting.pop();
    if (waiting.isEmpty()) {
      sequences.remove(cursor);
    }
    newest.lastJobDelivered = false;
    newest.ambiguousVersions =
        waiting.stream()
            .filter(other -> other.lastJobDelivered)
            // A take does not pause, so only one that has overlapped the newest can still run.
            .filter(
                other ->
                    !cursor.action().isTake()
                        || other.lastResultNanos - newest.lastJobStartNanos > 0)
            .map(other -> Objects.requireNonNull(other.deliveredVersion))
            .collect(Collectors.toSet());
    return newest;
  }
}
