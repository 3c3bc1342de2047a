package io.faro.spark.driver;

import io.faro.spark.shuffle.TaskReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.WeakHashMap;
import org.apache.spark.Dependency;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.ActiveJob;
import org.apache.spark.scheduler.DAGScheduler;
import org.apache.spark.scheduler.ResultStage;
import org.apache.spark.scheduler.ShuffleMapStage;
import org.apache.spark.scheduler.Stage;
import org.jspecify.annotations.Nullable;
import scala.Option;

/**
 * Keeps a job from combining two contents of a nondeterministic shuffle.
 *
 * <p>Before each stage attempt it pins the content of the stage's inputs, and the attempt's tasks
 * can read no other. The whole attempt thus computes one version of its RDD. Nothing in its lineage
 * that derives from an earlier version survives: map outputs and cached partitions are recomputed,
 * and the job fails if it has delivered results, or if such a version has been {@link
 * EmbeddedContent embedded} anywhere.
 *
 * <p>Confined to the scheduler's thread.
 */
final class ReadConsistency {
  /** It references no RDD or shuffle, because a weak map keeps its values reachable. */
  private static final class StageState {
    final Map<Integer, ContentChange> versionsByAttempt = new HashMap<>();
    ResultSequences.@Nullable Sequence sequence;

    /** The shuffles whose content is embedded once the job has finished. */
    Set<Integer> embeddedShuffleIds = Set.of();
  }

  private final DAGScheduler scheduler;
  private final ShuffleRegistry shuffles;
  private final CachedRdds cachedRdds;
  private final ResultSequences sequences = new ResultSequences();
  private final Map<Stage, StageState> statesByStage = new WeakHashMap<>();

  /** The dependencies of a checkpoint no longer show its version. */
  private final Map<RDD<?>, ContentChange> versionsByCheckpoint = new WeakHashMap<>();

  private long changeCount;

  ReadConsistency(SparkContext context, ShuffleRegistry shuffles) {
    this.scheduler = context.dagScheduler();
    this.shuffles = shuffles;
    this.cachedRdds = new CachedRdds(context);
  }

  /** Runs before the tasks of the latest attempt of {@code stage} are created. */
  void prepareAttempt(Stage stage) {
    abortOnConflict(stage, () -> prepareLineage(stage));
  }

  /**
   * Replaces {@link #prepareAttempt} without digests. Even a deterministic plan can skip records,
   * if a loss has unregistered outputs while the scheduler summed their sizes.
   */
  void checkCoverage(Stage stage) {
    Lineage lineage = new Lineage(stage.rdd());
    for (RDD<?> rdd : lineage.getRdds()) {
      for (Dependency<?> dependency : lineage.getDependencies(rdd)) {
        if (lineage.isInStage(rdd) && dependency instanceof ShuffleDependency<?, ?, ?> input) {
          shuffles
              .findShuffle(input.shuffleId())
              .map(shuffle -> shuffle.getOutputs().copyStatuses())
              .ifPresent(
                  statuses ->
                      abortOnConflict(
                          stage, () -> AdaptiveReads.checkCoverage(rdd, input, statuses)));
        }
      }
    }
  }

  private void abortOnConflict(Stage stage, Runnable check) {
    try {
      check.run();
    } catch (ContentConflictException e) {
      // Spark would report the exception as a failure of the task's serialization.
      abortJobs(stage, e);
      throw e;
    }
  }

  /** Runs before the scheduler accepts {@code task}, whose stage reads or writes the shuffle. */
  void checkTask(DriverShuffle shuffle, TaskReport.Success task) {
    Stage stage = scheduler.stageIdToStage().get(task.stageId()).getOrElse(() -> null);
    StageState state = statesByStage.get(stage);
    ContentChange version = state == null ? null : state.versionsByAttempt.get(task.stageAttempt());
    if (state == null || version == null) {
      return;
    }
    if (state.sequence != null) {
      try {
        state.sequence.recordResult(version);
        if (((ResultStage) stage).activeJob().exists(ReadConsistency::lacksOneTask)) {
          markEmbedded(shuffles.listContents(state.embeddedShuffleIds), version);
        }
      } catch (ContentConflictException e) {
        abortJobs(stage, e);
      }
    } else if (stage instanceof ShuffleMapStage mapStage
        && mapStage.shuffleDep().shuffleId() == shuffle.getId()) {
      shuffle.getContent().recordMap(task, version);
    }
  }

  private void prepareLineage(Stage stage) {
    Lineage lineage = new Lineage(stage.rdd());
    Map<RDD<?>, ContentChange> versions = updateVersionsUntilStable(lineage);
    ContentChange version = Objects.requireNonNull(versions.get(stage.rdd()));
    StageState state = statesByStage.computeIfAbsent(stage, ignored -> new StageState());
    state.versionsByAttempt.put(stage.latestInfo().attemptNumber(), version);

    for (ShuffleContent content : shuffles.listContents(lineage.getShuffleIds())) {
      if (content.hasChangedSinceEmbedding()) {
        throw EmbeddedContent.createConflict(content.getLastChange());
      }
    }
    versions.forEach(EmbeddedContent::checkInferredSchema);

    if (stage instanceof ShuffleMapStage mapStage) {
      shuffles
          .findShuffle(mapStage.shuffleDep().shuffleId())
          .ifPresent(output -> output.getContent().discardStaleOutputs(version));
    } else {
      if (state.sequence == null) {
        ResultSequences.Sequence sequence =
            sequences.addJob((ResultStage) stage, findProperties(stage));
        state.sequence = sequence;
        Set<Integer> shuffleIds = lineage.getShuffleIds();
        EmptyCountListener.attachToCount(
            (ResultStage) stage,
            () -> markEmbedded(shuffles.listContents(shuffleIds), sequence.getDeliveredVersion()));
      }
      state.sequence.checkVersion(version);
      state.embeddedShuffleIds =
          EmbeddedContent.listShuffleIds((ResultStage) stage, lineage, findProperties(stage));
    }
    cachedRdds.prepareAttempt(stage, lineage, rdd -> Objects.requireNonNull(versions.get(rdd)));
  }

  /** Throws if another job has found a change while the tasks of {@code version} were running. */
  private static void markEmbedded(List<ShuffleContent> contents, ContentChange version) {
    for (ShuffleContent content : contents) {
      if (content.getLastChange().sequence() > version.sequence()) {
        throw new ContentConflictException(
            content
                .getLastChange()
                .describeConflict("the tasks of this job have read", "Run the job again"));
      }
    }
    contents.forEach(content -> content.markEmbedded(version));
  }

  private static boolean lacksOneTask(ActiveJob job) {
    return job.numFinished() == job.numPartitions() - 1;
  }

  /**
   * A pass may find a shuffle's change only after it has visited another reader of that shuffle.
   */
  private Map<RDD<?>, ContentChange> updateVersionsUntilStable(Lineage lineage) {
    while (true) {
      long initialChangeCount = changeCount;
      Map<RDD<?>, ContentChange> versions = updateVersions(lineage);
      if (changeCount == initialChangeCount) {
        return versions;
      }
    }
  }

  /** Discards stale map outputs, pins the stage's inputs, and returns the version of each RDD. */
  private Map<RDD<?>, ContentChange> updateVersions(Lineage lineage) {
    Map<RDD<?>, ContentChange> versions = new HashMap<>();
    for (RDD<?> rdd : lineage.getRdds()) {
      ContentChange version = versionsByCheckpoint.getOrDefault(rdd, ContentChange.NONE);
      for (Dependency<?> dependency : lineage.getDependencies(rdd)) {
        ContentChange parentVersion = Objects.requireNonNull(versions.get(dependency.rdd()));
        version = ContentChange.selectLatest(version, parentVersion);
        if (dependency instanceof ShuffleDependency<?, ?, ?> input) {
          ShuffleContent content =
              shuffles.findShuffle(input.shuffleId()).map(DriverShuffle::getContent).orElse(null);
          if (content != null) {
            content.discardStaleOutputs(parentVersion);
            if (lineage.isInStage(rdd)) {
              AdaptiveReads.checkCoverage(rdd, input, content.pinOutputs(() -> addChange(input)));
            }
            version = ContentChange.selectLatest(version, content.getLastChange());
          }
        }
      }
      versions.put(rdd, version);
      if (EmbeddedContent.awaitsCheckpoint(rdd)) {
        versionsByCheckpoint.put(rdd, version);
      }
    }
    return versions;
  }

  private ContentChange addChange(ShuffleDependency<?, ?, ?> dependency) {
    return new ContentChange(
        ++changeCount, dependency.shuffleId(), dependency.rdd().getCreationSite());
  }

  private Properties findProperties(Stage stage) {
    ActiveJob job =
        stage
            .jobIds()
            .iterator()
            .map(scheduler.jobIdToActiveJob()::get)
            .find(Option::isDefined)
            .fold(() -> null, Option::get);
    return job == null || job.properties() == null ? new Properties() : job.properties();
  }

  private void abortJobs(Stage stage, ContentConflictException conflict) {
    scheduler.abortStage(stage, conflict.getMessage(), Option.empty());
  }
}
