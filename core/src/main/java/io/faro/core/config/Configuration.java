package io.faro.core.config;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** Validated option values. Keys are case-insensitive, and surrounding whitespace is ignored. */
public final class Configuration {
  private final Map<String, String> values;

  private Configuration(Map<String, String> values) {
    this.values = values;
  }

  /**
   * Validates {@code entries} against {@code options}.
   *
   * @throws ConfigurationException if a key is unknown or repeated, or a value is invalid
   */
  public static Configuration parse(Map<String, String> entries, Collection<Option<?>> options) {
    List<String> knownKeys = options.stream().map(Option::key).sorted().toList();
    Map<String, String> values = new HashMap<>();
    entries.forEach(
        (key, value) -> {
          String normalizedKey = normalizeKey(key);
          if (!knownKeys.contains(normalizedKey)) {
            throw new ConfigurationException(
                "unknown option '" + key + "'; the options are " + String.join(", ", knownKeys));
          }
          if (values.put(normalizedKey, value.strip()) != null) {
            throw new ConfigurationException("option '" + normalizedKey + "' is set twice");
          }
        });
    Configuration configuration = new Configuration(values);
    options.forEach(configuration::find);
    return configuration;
  }

  /** As {@link #parse}, but ignores other keys, which may be options of another version. */
  public static Configuration parseKnown(
      Map<String, String> entries, Collection<Option<?>> options) {
    Map<String, String> knownEntries = new HashMap<>(entries);
    knownEntries
        .keySet()
        .removeIf(key -> options.stream().map(Option::key).noneMatch(normalizeKey(key)::equals));
    return parse(knownEntries, options);
  }

  private static String normalizeKey(String key) {
    return key.strip().toLowerCase(Locale.ROOT);
  }

  /** Returns the configured or default value of {@code option}, which must have one. */
  public <T> T get(Option<T> option) {
    return find(option)
        .orElseThrow(() -> new ConfigurationException("option '" + option.key() + "' is required"));
  }

  /** Returns the configured or default value of {@code option}, if it has one. */
  public <T> Optional<T> find(Option<T> option) {
    String text =
        values.containsKey(option.key()) ? values.get(option.key()) : option.defaultValue();
    try {
      return Optional.ofNullable(text).map(option.parser());
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw new ConfigurationException("option '" + option.key() + "': " + e.getMessage(), e);
    }
  }
}
