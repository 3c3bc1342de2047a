package io.faro.cli.local;

import java.util.Map;
import java.util.TreeMap;

/** The Spark properties that make an application shuffle through Faro. */
public final class SparkProperties {
  private static final Map<String, String> SPARK_SETTINGS =
      Map.of(
          "spark.shuffle.manager", "io.faro.spark.FaroShuffleManager",
          "spark.shuffle.sort.io.plugin.class", "io.faro.spark.FaroShuffleDataIO",
          "spark.shuffle.reduceLocality.enabled", "false",
          "spark.dynamicAllocation.shuffleTracking.enabled", "false",
          "spark.sql.adaptive.localShuffleReader.enabled", "false");

  private SparkProperties() {}

  /** Returns the properties for a client with {@code clientOptions}, sorted by key. */
  public static Map<String, String> create(Map<String, String> clientOptions) {
    Map<String, String> properties = new TreeMap<>(SPARK_SETTINGS);
    clientOptions.forEach((key, value) -> properties.put("spark.faro." + key, value));
    return properties;
  }
}
