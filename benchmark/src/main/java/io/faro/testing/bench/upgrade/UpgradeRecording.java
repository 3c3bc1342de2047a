package io.faro.testing.bench.upgrade;

import io.faro.testing.harness.FleetSample;
import io.faro.testing.load.JobRecord;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that one or more shards of the upgrade scenario measured: the content of a result file.
 *
 * @param undisturbed the time between the warm-up and the burst or upgrade
 * @param fleet null unless shard 0 is included
 * @param burstJobs checked, but not part of the delay figures
 * @param openMapAttempts by epoch second
 */
record UpgradeRecording(
    int shardCount,
    List<Integer> shardIndexes,
    Workload workload,
    Interval undisturbed,
    @Nullable Fleet fleet,
    List<JobRecord> jobs,
    List<JobRecord> burstJobs,
    SortedMap<Long, Integer> openMapAttempts) {
  /** The options of the load that the targets depend on. */
  record Workload(
      double readDelaySeconds,
      double megabytesPerSecondPerServer,
      int copyCount,
      @Nullable UpgradeFault fault) {}

  record Interval(long startEpochMillis, long endEpochMillis) {
    double computeSeconds() {
      return (endEpochMillis - startEpochMillis) / 1000.0;
    }

    boolean overlaps(JobRecord job) {
      return job.arrivalEpochMillis() <= endEpochMillis
          && job.computeEndEpochMillis() >= startEpochMillis;
    }

    boolean contains(long epochMillis) {
      return epochMillis >= startEpochMillis && epochMillis <= endEpochMillis;
    }

    boolean contains(JobRecord job) {
      return job.arrivalEpochMillis() >= startEpochMillis
          && job.computeEndEpochMillis() <= endEpochMillis;
    }
  }

  /**
   * What shard 0 observed of the servers.
   *
   * @param failure why the upgrade did not finish; null if it did
   * @param fault when the fault lasted; null if there was none
   */
  record Fleet(
      Interval upgrade,
      @Nullable String failure,
      double restartDelaySeconds,
      int restartedServerCount,
      List<Interval> waves,
      List<FleetSample> samples,
      @Nullable Interval fault) {}

  /** Combines the recordings of different shards of one run. */
  UpgradeRecording merge(UpgradeRecording other) {
    if (shardCount != other.shardCount
        || !workload.equals(other.workload)
        || !undisturbed.equals(other.undisturbed)
        || other.shardIndexes.stream().anyMatch(shardIndexes::contains)) {
      throw new IllegalArgumentException(
          "shard " + other.shardIndexes + " is repeated or belongs to another run");
    }
    SortedMap<Long, Integer> mergedAttempts = new TreeMap<>(openMapAttempts);
    other.openMapAttempts.forEach(
        (epochSecond, count) -> mergedAttempts.merge(epochSecond, count, Integer::sum));
    return new UpgradeRecording(
        shardCount,
        concatenateLists(shardIndexes, other.shardIndexes),
        workload,
        undisturbed,
        fleet != null ? fleet : other.fleet,
        concatenateLists(jobs, other.jobs),
        concatenateLists(burstJobs, other.burstJobs),
        mergedAttempts);
  }

  private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
