package io.faro.testing.bench.upgrade;

import io.faro.testing.bench.upgrade.UpgradeRecording.Interval;
import io.faro.testing.load.JobRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How much longer a run of a job took than its reference: the job's last undisturbed run. */
record JobDelay(JobRecord job, double seconds) {
  /**
   * Returns the delay of each successful run after the warm-up, except the references themselves
   * and the runs of jobs that have none.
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
}
