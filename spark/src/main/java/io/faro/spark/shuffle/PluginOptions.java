package io.faro.spark.shuffle;

import io.faro.client.ClientOptions;
import io.faro.core.config.Option;
import io.faro.core.config.Values;
import java.util.List;
import java.util.stream.Stream;

/** The {@code spark.faro.*} options: those of the client, and those of the plugin itself. */
public final class PluginOptions {
  public static final Option<Boolean> DIGEST =
      new Option<>(
          "digest",
          Values::parseBoolean,
          "true",
          "Whether a recomputed map fails if its records differ from those of its lost attempt.");

  public static final Option<Boolean> FALLBACK =
      new Option<>(
          "fallback",
          Values::parseBoolean,
          "true",
          "Whether a shuffle uses Spark's built-in shuffle while the cluster is unreachable, full or over quota.");

  public static final List<Option<?>> ALL =
      Stream.concat(ClientOptions.ALL.stream(), Stream.of(DIGEST, FALLBACK)).toList();

  private PluginOptions() {}
}
