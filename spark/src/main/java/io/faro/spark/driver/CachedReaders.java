package io.faro.spark.driver;

import io.faro.spark.compat.SparkVersions;
import io.faro.spark.shuffle.ReadDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.Stage;
import org.jspecify.annotations.Nullable;

/**
 * The content of one shuffle from which each cached RDD's partitions were computed. Confined to the
 * scheduler's thread.
 */
final class CachedReaders {
  private final ShuffleDependency<?, ?, ?> dependency;
  private final Map<RDD<?>, Long> digestsByRdd = new WeakHashMap<>();
  private ReadDigest.@Nullable Read lastRead;

  CachedReaders(ShuffleDependency<?, ?, ?> dependency) {
    this.dependency = dependency;
  }

  /** Returns the cached RDDs of {@code stage} that have partitions from another content. */
  List<RDD<?>> recordRead(Stage stage, ReadDigest.Read read) {
    if (read.equals(lastRead)) {
      return List.of();
    }
    lastRead = read;
    List<RDD<?>> staleRdds = new ArrayList<>();
    for (RDD<?> rdd : listNarrowLineage(stage.rdd())) {
      if (rdd.getStorageLevel().isValid() && readsShuffle(rdd)) {
        Long previousDigest = digestsByRdd.put(rdd, read.digest());
        if (previousDigest != null && previousDigest != read.digest()) {
          staleRdds.add(rdd);
        }
      }
    }
    return staleRdds;
  }

  private boolean readsShuffle(RDD<?> rdd) {
    return listNarrowLineage(rdd).stream()
        .anyMatch(
            next ->
                SparkVersions.getSequence(next, "dependencies", Object.class).contains(dependency));
  }

  private static List<RDD<?>> listNarrowLineage(RDD<?> rdd) {
    return Stream.concat(
            Stream.of(rdd),
            SparkVersions.getSequence(rdd, "getNarrowAncestors", Object.class).stream())
        .<RDD<?>>map(next -> (RDD<?>) next)
        .toList();
  }
}
