package io.faro.cli.command;

import io.faro.cli.config.PropertiesFiles;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that configure a server or coordinator. */
final class NodeConfiguration {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Properties file; docs/configuration.md lists the keys.")
  private @Nullable Path file;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Set an option, overriding the file. Repeatable.")
  private Map<String, String> overrides = new LinkedHashMap<>();

  Map<String, String> readEntries() {
    Map<String, String> entries = file == null ? new LinkedHashMap<>() : PropertiesFiles.read(file);
    overrides.forEach((key, value) -> PropertiesFiles.override(entries, key, value));
    return entries;
  }
}
