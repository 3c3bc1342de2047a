package io.faro.spark.driver;

import io.faro.spark.compat.SparkVersions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.spark.Dependency;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.rdd.RDD;

/** A snapshot of an RDD and all its ancestors. It takes linear time, and does not recurse. */
final class Lineage {
  private record Visit(RDD<?> rdd, Iterator<Dependency<?>> remainingDependencies) {}

  private final Map<RDD<?>, List<Dependency<?>>> dependencies = new HashMap<>();
  private final List<RDD<?>> rdds = new ArrayList<>();
  private final Set<RDD<?>> stageRdds = new HashSet<>();
  private final Set<Integer> shuffleIds = new HashSet<>();

  Lineage(RDD<?> root) {
    Deque<Visit> path = new ArrayDeque<>(List.of(startVisit(root)));
    while (!path.isEmpty()) {
      Iterator<Dependency<?>> remaining = path.element().remainingDependencies();
      if (remaining.hasNext()) {
        RDD<?> parent = remaining.next().rdd();
        if (!dependencies.containsKey(parent)) {
          path.push(startVisit(parent));
        }
      } else {
        rdds.add(path.pop().rdd());
      }
    }
    stageRdds.add(root);
    for (int index = rdds.size() - 1; index >= 0; index--) {
      RDD<?> rdd = rdds.get(index);
      for (Dependency<?> dependency : getDependencies(rdd)) {
        if (dependency instanceof ShuffleDependency<?, ?, ?> shuffle) {
          shuffleIds.add(shuffle.shuffleId());
        } else if (stageRdds.contains(rdd)) {
          stageRdds.add(dependency.rdd());
        }
      }
    }
  }

  /** Returns the RDDs, each after its parents. */
  List<RDD<?>> getRdds() {
    return rdds;
  }

  Set<Integer> getShuffleIds() {
    return shuffleIds;
  }

  /** Returns the shuffles on which any RDD that matches {@code filter} depends. */
  Set<Integer> listShuffleIdsOf(Predicate<RDD<?>> filter) {
    Set<RDD<?>> ancestors = new HashSet<>();
    Set<Integer> ancestorShuffleIds = new HashSet<>();
    for (int index = rdds.size() - 1; index >= 0; index--) {
      RDD<?> rdd = rdds.get(index);
      if (ancestors.contains(rdd) || filter.test(rdd)) {
        for (Dependency<?> dependency : getDependencies(rdd)) {
          ancestors.add(dependency.rdd());
          if (dependency instanceof ShuffleDependency<?, ?, ?> shuffle) {
            ancestorShuffleIds.add(shuffle.shuffleId());
          }
        }
      }
    }
    return ancestorShuffleIds;
  }

  List<Dependency<?>> getDependencies(RDD<?> rdd) {
    return Objects.requireNonNull(dependencies.get(rdd));
  }

  /** Returns whether the tasks that compute the root can compute {@code rdd}. */
  boolean isInStage(RDD<?> rdd) {
    return stageRdds.contains(rdd);
  }

  private Visit startVisit(RDD<?> rdd) {
    List<Dependency<?>> parents = new ArrayList<>();
    SparkVersions.getSequence(rdd, "dependencies", Object.class)
        .forEach(dependency -> parents.add((Dependency<?>) dependency));
    dependencies.put(rdd, parents);
    return new Visit(rdd, parents.iterator());
  }
}
