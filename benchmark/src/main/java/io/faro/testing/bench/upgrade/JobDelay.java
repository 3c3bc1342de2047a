package io.faro.testing.bench.upgrade;

import io.faro.testing.bench.upgrade.UpgradeRecording.Interval;
import io.faro.testing.load.JobRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How much longer a run of a job took than a reference run of the same job. */
record JobDelay(JobRecord job, double seconds) {
  /**
   * Returns the delay of each successful run after the warm-up against the job's last undisturbed
   * run, except for these references themselves and the runs of jobs that have none.
   *
   * @param jobs the runs of each job are in order of arrival
   */
  static List<JobDelay> computeDelays(List<JobRecord> jobs, Interval undisturbed) {
    List<JobRecord> runs =
        jobs.stream()
            .filter(job -> job.outcome() != null)
            .filter(job -> job.arrivalEpochMillis() >= undisturbed.startEpochMillis())
            .toList();
    Map<Long, JobRecord> referencesBySeed = new HashMap<>();
    runs.stream()
        .filter(undisturbed::contains)
        .forEach(job -> referencesBySeed.put(job.seed(), job));
    List<JobDelay> delays = new ArrayList<>();
    for (JobRecord job : runs) {
      JobRecord reference = referencesBySeed.get(job.seed());
      if (reference != null && !reference.equals(job)) {
        delays.add(new JobDelay(job, job.seconds() - reference.seconds()));
      }
    }
    return delays;
  }

  /** Returns the delay of each successful run against its best time in {@code allRuns}. */
  static List<JobDelay> computeDelaysOverBest(List<JobRecord> jobs, Stream<JobRecord> allRuns) {
    Map<Long, Double> bestSecondsBySeed =
        allRuns
            .filter(job -> job.outcome() != null)
            .collect(Collectors.toMap(JobRecord::seed, JobRecord::seconds, Math::min));
    return jobs.stream()
        .filter(job -> job.outcome() != null)
        .map(
            job ->
                new JobDelay(
                    job, job.seconds() - bestSecondsBySeed.getOrDefault(job.seed(), job.seconds())))
        .toList();
  }

  /** Returns the least delay that the jobs with {@code percent} of the bytes do not exceed. */
  static double computeByteWeightedPercentile(List<JobDelay> delays, double percent) {
    double remainingBytes =
        delays.stream().mapToLong(delay -> delay.job.plannedByteCount()).sum() * percent / 100;
    for (JobDelay delay :
        delays.stream().sorted(Comparator.comparingDouble(JobDelay::seconds)).toList()) {
      remainingBytes -= (double) delay.job.plannedByteCount();
      if (remainingBytes <= 0) {
        return delay.seconds;
      }
    }
    return Double.NaN;
  }
}
