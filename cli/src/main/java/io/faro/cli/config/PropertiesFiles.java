package io.faro.cli.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.faro.core.LocalFiles;
import io.faro.core.config.ConfigurationException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads and writes configuration files in the syntax of {@link Properties}, encoded in UTF-8. */
public final class PropertiesFiles {
  /** Properties syntax would make these part of a path or name without any error. */
  private static final Pattern QUOTE_OR_COMMENT =
      Pattern.compile("(^|,\\s*)[\"'\u201C\u2018]|\\s[#;]");

  private PropertiesFiles() {}

  /** Returns the entries of {@code file} in file order. */
  public static Map<String, String> read(Path file) {
    try {
      return parseEntries(LocalFiles.readText(file));
    } catch (NoSuchFileException e) {
      throw new ConfigurationException("configuration file " + file + " does not exist", e);
    } catch (CharacterCodingException e) {
      throw new ConfigurationException(file + " is not valid UTF-8; save it as UTF-8", e);
    } catch (IOException e) {
      throw new ConfigurationException("cannot read " + file + ": " + e, e);
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(file + ": " + e.getMessage(), e);
    }
  }

  /** Replaces {@code file} atomically with one {@code key=value} line for each entry. */
  public static void write(Path file, Map<String, String> entries) throws IOException {
    // Properties.store escapes the colon of host:port and does not keep the order.
    StringBuilder text = new StringBuilder();
    entries.forEach(
        (key, value) ->
            text.append(key)
                .append('=')
                .append(value.replace("\\", "\\\\").replace("\n", "\\n").replace("\r", "\\r"))
                .append('\n'));
    LocalFiles.writeAtomically(file, text.toString().getBytes(UTF_8));
  }

  /** Sets {@code key} in {@code entries}, replacing an entry whose key differs only in case. */
  public static void override(Map<String, String> entries, String key, String value) {
    entries.keySet().removeIf(existing -> !existing.equals(key) && existing.equalsIgnoreCase(key));
    entries.put(key, value);
  }

  private static Map<String, String> parseEntries(String text) throws IOException {
    Map<String, String> entries = new LinkedHashMap<>();
    new Properties() {
      @Override
      public synchronized @Nullable Object put(Object key, Object value) {
        addEntry(entries, key.toString(), value.toString());
        return null;
      }
    }.load(new StringReader(text));
    return entries;
  }

  private static void addEntry(Map<String, String> entries, String key, String value) {
    if (QUOTE_OR_COMMENT.matcher(value).find()) {
      throw new ConfigurationException(
          "option '%s' has the value %s; remove the quotes and move comments to their own line"
              .formatted(key, value));
    }
    if (entries.put(key, value) != null) {
      throw new ConfigurationException("option '" + key + "' is set twice");
    }
  }
}
