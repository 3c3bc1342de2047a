package io.faro.testing.bench.upgrade;

import io.faro.testing.bench.upgrade.UpgradeRecording.Fleet;
import io.faro.testing.bench.upgrade.UpgradeRecording.Interval;
import io.faro.testing.harness.FleetSample;
import io.faro.testing.load.JobRecord;
import io.faro.testing.load.TransferStatistics;
import io.faro.testing.scenario.Percentiles;
import io.faro.testing.scenario.Report;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Computes the fields of the upgrade scenario from a recording. */
final class UpgradeAnalysis {
  private record SizeClass(String name, long minBytes, long maxBytes) {
    boolean contains(JobRecord job) {
      return job.plannedByteCount() >= minBytes && job.plannedByteCount() < maxBytes;
    }
  }

  private static final List<SizeClass> SIZE_CLASSES =
      List.of(
          new SizeClass("under_100kb", 0, 100_000),
          new SizeClass("100kb_to_10mb", 100_000, 10_000_000),
          new SizeClass("over_10mb", 10_000_000, Long.MAX_VALUE));

  private final UpgradeRecording recording;
  private final List<JobDelay> delays;

  UpgradeAnalysis(UpgradeRecording recording) {
    this.recording = recording;
    this.delays = JobDelay.computeDelays(recording.jobs(), recording.undisturbed());
  }

  List<JobDelay> getDelays() {
    return delays;
  }

  void fillReport(Report report) {
    List<JobRecord> allJobs =
        Stream.concat(recording.jobs().stream(), recording.burstJobs().stream()).toList();
    report.addJobs(allJobs);
    report.put("shards", recording.shardIndexes().size());
    Fleet fleet = recording.fleet();
    if (fleet != null) {
      reportDelays(report, fleet.upgrade());
      reportFleet(report, fleet);
    }
    report.put("noise_p99_s", selectDelays(recording.undisturbed()::contains).getPercentile(99));
    Map<Boolean, List<JobRecord>> jobsByMeasured =
        allJobs.stream()
            .collect(
                Collectors.partitioningBy(
                    job ->
                        job.computeEndEpochMillis() >= recording.undisturbed().startEpochMillis()));
    report.addTransferStatistics(jobsByMeasured.getOrDefault(true, List.of()), 1, 1);
    TransferStatistics.mergeAll(jobsByMeasured.getOrDefault(false, List.of()))
        .ifPresent(
            statistics -> {
              report.put("warm_up_max_write_redirect_s", statistics.maxWriteRedirectSeconds());
              report.put("warm_up_max_read_wait_s", statistics.maxReadWaitSeconds());
            });
    recording.openMapAttempts().values().stream()
        .max(Integer::compare)
        .ifPresent(count -> report.put("max_open_map_attempts", count));
    report.put("top_percent_byte_share", computeTopPercentShare());
  }

  private void reportDelays(Report report, Interval upgrade) {
    Percentiles disturbed = selectDelays(upgrade::overlaps);
    report.put("disturbed_jobs", recording.jobs().stream().filter(upgrade::overlaps).count());
    report.put("compared_jobs", disturbed.getCount());
    report.put("added_delay_p50_s", disturbed.getPercentile(50));
    report.put("added_delay_p99_s", disturbed.getPercentile(99)).expectAtMost(0.5);
    report.put("added_delay_max_s", disturbed.getPercentile(100));
    for (SizeClass sizeClass : SIZE_CLASSES) {
      report.put(
          "added_delay_p99_s_" + sizeClass.name(),
          selectDelays(job -> upgrade.overlaps(job) && sizeClass.contains(job)).getPercentile(99));
    }
  }

  private static void reportFleet(Report report, Fleet fleet) {
    if (fleet.failure() != null) {
      report.addBrokenPromise("the upgrade did not finish: " + fleet.failure());
    }
    report.put("restart_delay_s", fleet.restartDelaySeconds());
    // 120 s without a restart delay, and 1,920 s with 20 waves of 90 s.
    report
        .put("upgrade_duration_s", fleet.upgrade().computeSeconds())
        .expectAtMost(120 + 20 * fleet.restartDelaySeconds());
    List<FleetSample> samples = fleet.samples();
    if (samples.size() < 2) {
      return;
    }
    FleetSample first = samples.get(0);
    FleetSample last = samples.get(samples.size() - 1);
    double seconds = (last.epochMillis() - first.epochMillis()) / 1000.0;
    report.put("servers", last.serverCount());
    report.put("restarted_servers", fleet.restartedServerCount());
    report.put("waves", fleet.waves().size());
    report.put(
        "pushed_mb_per_s_per_server", last.pushedBytes() / 1e6 / seconds / last.serverCount());
    report.put(
        "max_applications",
        samples.stream().mapToInt(FleetSample::applicationCount).max().orElse(0));
    report.put(
        "max_dirty_fraction",
        samples.stream().mapToDouble(FleetSample::maxDirtyFraction).max().orElse(0));
  }

  private Percentiles selectDelays(Predicate<JobRecord> condition) {
    return new Percentiles(
        delays.stream()
            .filter(delay -> condition.test(delay.job()))
            .mapToDouble(JobDelay::seconds));
  }

  private double computeTopPercentShare() {
    List<Long> sizes = recording.jobs().stream().map(JobRecord::plannedByteCount).sorted().toList();
    return sizes.stream().skip(sizes.size() * 99L / 100).mapToDouble(size -> size).sum()
        / sizes.stream().mapToDouble(size -> size).sum();
  }
}
