package io.faro.testing.scenario;

import java.util.stream.DoubleStream;

/** Exact percentiles of a sample. */
public final class Percentiles {
  private final double[] sortedValues;

  public Percentiles(DoubleStream values) {
    this.sortedValues = values.sorted().toArray();
  }

  /** Returns the nearest-rank percentile, or NaN if the sample is empty. 100 is the maximum. */
  public double getPercentile(double percent) {
    if (sortedValues.length == 0) {
      return Double.NaN;
    }
    return sortedValues[Math.max(0, (int) Math.ceil(percent * sortedValues.length / 100) - 1)];
  }

  public int getCount() {
    return sortedValues.length;
  }
}
