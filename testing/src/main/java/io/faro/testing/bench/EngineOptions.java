package io.faro.testing.bench;

import io.faro.client.ClientOptions;
import io.faro.core.Durability;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.load.Engine;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.spark.SparkOptions;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that select and configure what runs the jobs. */
public final class EngineOptions {
  private enum EngineKind {
    CLIENT,
    SPARK
  }

  @Option(names = "--engine", description = "What runs the jobs: ${COMPLETION-CANDIDATES}.")
  private EngineKind kind = EngineKind.CLIENT;

  @Option(names = "--durability", description = "One of ${COMPLETION-CANDIDATES}.")
  private Durability durability = Durability.REPLICATED;

  @Option(names = "--client-option", paramLabel = "KEY=VALUE", description = "For Faro's client.")
  private Map<String, String> clientOptions = new LinkedHashMap<>();

  @Mixin private SparkOptions sparkOptions = new SparkOptions();

  /** Starts the engine: the client with {@code topology}, or Spark with {@code sparkSlotCount}. */
  public Engine openEngine(BenchCluster cluster, FaroEngine.Topology topology, int sparkSlotCount)
      throws IOException {
    Map<String, String> clientProperties = cluster.getClientProperties();
    clientProperties.put(ClientOptions.DURABILITY.key(), toLowerCase(durability));
    clientProperties.putAll(clientOptions);
    return switch (kind) {
      case CLIENT -> FaroEngine.open(clientProperties, topology);
      case SPARK ->
          sparkOptions.openEngine(
              clientProperties, sparkSlotCount, cluster.createScratchDirectory());
    };
  }

  public void describeEngine(Report report) {
    report.put("engine", toLowerCase(kind));
    if (kind == EngineKind.SPARK) {
      report.put("spark_shuffle", sparkOptions.getShuffleName());
    }
    report.put("durability", toLowerCase(durability));
  }

  private static String toLowerCase(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
