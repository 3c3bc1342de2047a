package io.faro.testing.bench.upgrade;

import io.faro.testing.bench.upgrade.UpgradeRecording.Interval;
import io.faro.testing.bench.upgrade.UpgradeRecording.Workload;
import io.faro.testing.harness.FleetSample;
import io.faro.testing.load.JobRecord;
import io.faro.testing.scenario.Report;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import org.apache.commons.math3.stat.regression.SimpleRegression;

/** Computes the fields that describe the servers' network, cache and disk traffic. */
final class TrafficAnalysis {
  private static final double MIN_OFFERED_LOAD_RATIO = 0.95;

  private TrafficAnalysis() {}

  /**
   * Reports the bytes that reached the servers over the stated load, in the worst of {@code
   * intervals}. Each must last several periods, because single jobs are a large part of one.
   */
  static void reportOfferedLoad(
      Report report, List<FleetSample> allSamples, Workload workload, Interval... intervals) {
    double statedRate = workload.megabytesPerSecondPerServer() * 1e6 * workload.copyCount();
    double ratio =
        Arrays.stream(intervals)
            .map(interval -> selectSamples(allSamples, interval))
            .mapToDouble(
                samples ->
                    samples.size() < 2
                        ? 0
                        : computeIncrease(samples, FleetSample::pushedBytes)
                            / computeServerSeconds(samples)
                            / statedRate)
            .min()
            .orElseThrow();
    report.put("offered_load_ratio", ratio).expectAtLeast(MIN_OFFERED_LOAD_RATIO);
    if (ratio < MIN_OFFERED_LOAD_RATIO) {
      UpgradeAnalysis.markVoid(
          report, "it offered %d%% of its stated load".formatted((int) (100 * ratio)));
    }
  }

  /** Reports the bytes that the servers sent over the bytes that {@code jobs} received. */
  static void reportServedBytes(Report report, List<FleetSample> samples, List<JobRecord> jobs) {
    long payloadBytes =
        jobs.stream().mapToLong(job -> job.outcome() == null ? 0 : job.outcome().byteCount()).sum();
    report
        .put(
            "served_bytes_ratio",
            computeIncrease(samples, FleetSample::fetchedBytes) / payloadBytes)
        .expectAtMost(1.05);
  }

  /** Reports the traffic during {@code interval}, in fields that start with {@code prefix}. */
  static void reportInterval(
      Report report, String prefix, List<FleetSample> allSamples, Interval interval) {
    List<FleetSample> samples = selectSamples(allSamples, interval);
    if (samples.size() < 2) {
      return;
    }
    double serverSeconds = computeServerSeconds(samples);
    report.put(
        prefix + "cache_hit_ratio",
        computeIncrease(samples, FleetSample::memoryReadBytes)
            / computeIncrease(samples, FleetSample::fetchedBytes));
    report.put(
        prefix + "disk_read_mb_per_s_per_server",
        computeIncrease(samples, FleetSample::diskReadBytes) / 1e6 / serverSeconds);
    report.put(
        prefix + "disk_written_mb_per_s_per_server",
        computeIncrease(samples, FleetSample::diskWrittenBytes) / 1e6 / serverSeconds);
    report.put(
        prefix + "mean_dirty_fraction",
        samples.stream().mapToDouble(FleetSample::meanDirtyFraction).average().orElseThrow());
    SimpleRegression trend = new SimpleRegression();
    samples.forEach(
        sample -> trend.addData(sample.epochMillis() / 60_000.0, sample.meanDirtyFraction()));
    report.put(prefix + "dirty_fraction_growth_per_min", trend.getSlope());
  }

  private static List<FleetSample> selectSamples(List<FleetSample> samples, Interval interval) {
    return samples.stream().filter(sample -> interval.contains(sample.epochMillis())).toList();
  }

  private static double computeServerSeconds(List<FleetSample> samples) {
    return computeIncrease(samples, FleetSample::epochMillis) / 1000 * samples.get(0).serverCount();
  }

  private static double computeIncrease(
      List<FleetSample> samples, ToLongFunction<FleetSample> counter) {
    return (double)
        (counter.applyAsLong(samples.get(samples.size() - 1))
            - counter.applyAsLong(samples.get(0)));
  }
}
