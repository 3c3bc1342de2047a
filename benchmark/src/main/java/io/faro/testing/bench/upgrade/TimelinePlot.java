package io.faro.testing.bench.upgrade;

import io.faro.testing.bench.upgrade.SvgChart.Band;
import io.faro.testing.bench.upgrade.SvgChart.Panel;
import io.faro.testing.bench.upgrade.SvgChart.Point;
import io.faro.testing.bench.upgrade.SvgChart.Series;
import io.faro.testing.bench.upgrade.UpgradeRecording.Fleet;
import io.faro.testing.bench.upgrade.UpgradeRecording.Interval;
import io.faro.testing.harness.FleetSample;
import io.faro.testing.scenario.Percentiles;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Plots the waves, throughput, buffer use and job delay of an upgrade. */
final class TimelinePlot {
  /** Rates are averaged over this many samples, because heartbeats and samples are not in phase. */
  private static final int RATE_WINDOW_SAMPLES = 5;

  private static final int DELAY_BUCKET_COUNT = 150;

  private final Fleet fleet;
  private final long startEpochMillis;
  private final double durationSeconds;

  TimelinePlot(Interval undisturbed, Fleet fleet) {
    this.fleet = fleet;
    this.startEpochMillis = undisturbed.startEpochMillis();
    this.durationSeconds = toSeconds(fleet.upgrade().endEpochMillis());
  }

  String renderSvg(List<JobDelay> delays) {
    String title =
        String.format(
            Locale.ROOT,
            "%d servers restarted in %d waves and %.0f s, under load",
            fleet.restartedServerCount(),
            fleet.waves().size(),
            fleet.upgrade().computeSeconds());
    List<Band> bands =
        fleet.waves().stream()
            .map(
                wave ->
                    new Band(toSeconds(wave.startEpochMillis()), toSeconds(wave.endEpochMillis())))
            .toList();
    List<Panel> panels =
        List.of(
            new Panel(
                "Throughput (MB/s)",
                1,
                List.of(
                    computeRates("pushed, all copies", FleetSample::pushedBytes),
                    computeRates("fetched", FleetSample::fetchedBytes))),
            new Panel(
                "Dirty buffer (%)",
                100,
                List.of(
                    selectValues("fleet mean", sample -> 100 * sample.meanDirtyFraction()),
                    selectValues("fullest server", sample -> 100 * sample.maxDirtyFraction()))),
            new Panel(
                "Job delay against an undisturbed run of the same job (s), at its arrival",
                0.5,
                List.of(
                    computeDelays("median", delays, 50), computeDelays("maximum", delays, 100))));
    return SvgChart.renderChart(title, durationSeconds, bands, panels);
  }

  private Series selectValues(String label, ToDoubleFunction<FleetSample> getter) {
    return new Series(
        label,
        fleet.samples().stream()
            .filter(sample -> sample.epochMillis() >= startEpochMillis)
            .map(sample -> new Point(toSeconds(sample.epochMillis()), getter.applyAsDouble(sample)))
            .toList());
  }

  private Series computeRates(String label, ToLongFunction<FleetSample> byteCounter) {
    List<Point> points = new ArrayList<>();
    for (int index = RATE_WINDOW_SAMPLES; index < fleet.samples().size(); index++) {
      FleetSample first = fleet.samples().get(index - RATE_WINDOW_SAMPLES);
      FleetSample last = fleet.samples().get(index);
      double byteCount = (double) (byteCounter.applyAsLong(last) - byteCounter.applyAsLong(first));
      double seconds = toSeconds((first.epochMillis() + last.epochMillis()) / 2);
      if (seconds >= 0) {
        points.add(
            new Point(seconds, byteCount / 1000 / (last.epochMillis() - first.epochMillis())));
      }
    }
    return new Series(label, points);
  }

  private Series computeDelays(String label, List<JobDelay> delays, double percent) {
    double bucketSeconds = durationSeconds / DELAY_BUCKET_COUNT;
    Map<Long, List<JobDelay>> buckets =
        delays.stream()
            .collect(
                Collectors.groupingBy(
                    delay ->
                        Math.round(toSeconds(delay.job().arrivalEpochMillis()) / bucketSeconds),
                    TreeMap::new,
                    Collectors.toList()));
    List<Point> points = new ArrayList<>();
    buckets.forEach(
        (bucket, bucketDelays) -> {
          Percentiles sample =
              new Percentiles(bucketDelays.stream().mapToDouble(JobDelay::seconds));
          points.add(new Point(bucket * bucketSeconds, sample.getPercentile(percent)));
        });
    return new Series(label, points);
  }

  private double toSeconds(long epochMillis) {
    return (epochMillis - startEpochMillis) / 1000.0;
  }
}
