package io.faro.spark.driver;

import java.util.HashMap;
import java.util.Map;
import java.util.WeakHashMap;
import org.apache.spark.rdd.RDD;
import org.apache.spark.rdd.ZippedWithIndexRDD;

/**
 * The RDDs that contain data from a shuffle which their dependencies do not show, and which Spark
 * cannot recompute: checkpoints, and the offsets of {@code zipWithIndex}. Confined to the
 * scheduler's thread.
 */
final class EmbeddedContent {
  private final ShuffleRegistry shuffles;

  /** For each RDD, the last change of each shuffle at the time when the data was computed. */
  private final Map<RDD<?>, Map<Integer, ContentChange>> changesByRdd = new WeakHashMap<>();

  EmbeddedContent(ShuffleRegistry shuffles) {
    this.shuffles = shuffles;
  }

  /** Returns the version of a checkpoint, whose dependencies no longer show it. */
  ContentChange getVersion(RDD<?> rdd) {
    return rdd.isCheckpointed()
        ? changesByRdd.getOrDefault(rdd, Map.of()).values().stream()
            .reduce(ContentChange.NONE, ContentChange::selectLatest)
        : ContentChange.NONE;
  }

  /** Records that {@code rdd} contains data from the given versions of shuffles. */
  private void addContent(RDD<?> rdd, Map<Integer, ContentChange> changesByShuffleId) {
    changesByShuffleId.forEach(
        changesByRdd.computeIfAbsent(rdd, ignored -> new HashMap<>())::putIfAbsent);
  }

  /** Returns the last change of each shuffle on which the root of {@code lineage} depends. */
  private Map<Integer, ContentChange> listChanges(Lineage lineage) {
    Map<Integer, ContentChange> changes = new HashMap<>();
    for (RDD<?> rdd : lineage.getRdds()) {
      if (rdd.isCheckpointed()) {
        changes.putAll(changesByRdd.getOrDefault(rdd, Map.of()));
      }
    }
    changes
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().equals(ContentChange.NONE)
                    && shuffles.findShuffle(entry.getKey()).isEmpty());
    for (int shuffleId : lineage.getShuffleIds()) {
      changes.put(shuffleId, getLastChange(shuffleId));
    }
    return changes;
  }

  /**
   * Throws if {@code lineage} has both a shuffle and data from an earlier content of it. Records
   * the data of the RDDs that the stage attempt may checkpoint.
   */
  void prepareAttempt(Lineage lineage) {
    for (RDD<?> rdd : lineage.getRdds()) {
      if (rdd.checkpointData().isDefined() && !rdd.isCheckpointed()) {
        changesByRdd.put(rdd, listChanges(new Lineage(rdd)));
      } else if (rdd instanceof ZippedWithIndexRDD && !changesByRdd.containsKey(rdd)) {
        addContent(rdd, listChanges(new Lineage(rdd)));
      }
      changesByRdd
          .getOrDefault(rdd, Map.of())
          .forEach(
              (shuffleId, change) -> {
                if (lineage.getShuffleIds().contains(shuffleId)
                    && !change.equals(getLastChange(shuffleId))) {
                  throw createConflict(getLastChange(shuffleId));
                }
              });
    }
  }

  static ContentConflictException createConflict(ContentChange change) {
    return new ContentConflictException(
        change.describeConflict(
            "a broadcast, subquery, checkpoint or zipWithIndex of this job may have read",
            "Create the Dataset or RDD again"));
  }

  private ContentChange getLastChange(int shuffleId) {
    return shuffles
        .findShuffle(shuffleId)
        .map(shuffle -> shuffle.getContent().getLastChange())
        .orElse(ContentChange.NONE);
  }
}
