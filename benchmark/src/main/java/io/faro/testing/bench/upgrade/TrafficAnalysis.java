package io.faro.testing.bench.upgrade;

import io.faro.testing.bench.upgrade.UpgradeRecording.Interval;
import io.faro.testing.harness.FleetSample;
import io.faro.testing.load.JobRecord;
import io.faro.testing.scenario.Report;
import java.util.List;
import java.util.function.ToLongFunction;
import org.apache.commons.math3.stat.regression.SimpleRegression;

/** Computes the fields that describe the servers' network, cache and disk traffic. */
final class TrafficAnalysis {
  private TrafficAnalysis() {}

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
    List<FleetSample> samples =
        allSamples.stream().filter(sample -> interval.contains(sample.epochMillis())).toList();
    if (samples.size() < 2) {
      return;
    }
    double serverSeconds =
        computeIncrease(samples, FleetSample::epochMillis) / 1000 * samples.get(0).serverCount();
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

  private static double computeIncrease(
      List<FleetSample> samples, ToLongFunction<FleetSample> counter) {
    return (double)
        (counter.applyAsLong(samples.get(samples.size() - 1))
            - counter.applyAsLong(samples.get(0)));
  }
}
