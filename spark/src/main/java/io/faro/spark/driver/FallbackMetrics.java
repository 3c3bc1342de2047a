package io.faro.spark.driver;

import com.codahale.metrics.Counter;
import com.codahale.metrics.MetricRegistry;
import org.apache.spark.metrics.source.Source;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each fallback, and counts it in the driver's metric {@code faro.fallbacks}. */
final class FallbackMetrics implements Source {
  private static final Logger LOG = LoggerFactory.getLogger(FallbackMetrics.class);

  private final MetricRegistry registry = new MetricRegistry();
  private final Counter fallbacks = registry.counter("fallbacks");

  void recordFallback(int shuffleId, String reason) {
    fallbacks.inc();
    LOG.warn(
        "Shuffle {} falls back to Spark's built-in shuffle (fallback {} of this application): {}",
        shuffleId,
        fallbacks.getCount(),
        reason);
  }

  @Override
  public String sourceName() {
    return "faro";
  }

  @Override
  public MetricRegistry metricRegistry() {
    return registry;
  }
}
