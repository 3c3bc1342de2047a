package io.faro.core.config;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parsers for option values and command arguments. Units and names are case-insensitive. */
public final class Values {
  private static final Pattern SIZE =
      Pattern.compile("(\\d{1,18}(?:\\.\\d{1,9})?) *(?:([kmgtp])i?)?b?");
  private static final Pattern DURATION = Pattern.compile("(\\d{1,9}) *(ms|s|m|min|h|d)|0");

  private Values() {}

  /**
   * Parses a byte count such as {@code 256m}, {@code 1.5g} or {@code 100 GiB}. Units are powers of
   * 1,024, and a fraction of a byte is dropped.
   */
  public static long parseSize(String text) {
    Matcher matcher = requireMatch(SIZE, text, "a size such as 256m or 100g");
    int shift = matcher.group(2) == null ? 0 : 10 * ("kmgtp".indexOf(matcher.group(2)) + 1);
    return new BigDecimal(matcher.group(1))
        .multiply(BigDecimal.valueOf(1L << shift))
        .toBigInteger()
        .longValueExact();
  }

  /** Parses a duration such as {@code 500ms}, {@code 90s}, {@code 10m} or {@code 2h}. */
  public static Duration parseDuration(String text) {
    Matcher matcher = requireMatch(DURATION, text, "a duration such as 500ms, 90s or 10m");
    if (matcher.group(1) == null) {
      return Duration.ZERO;
    }
    long amount = Long.parseLong(matcher.group(1));
    return switch (matcher.group(2)) {
      case "ms" -> Duration.ofMillis(amount);
      case "s" -> Duration.ofSeconds(amount);
      case "h" -> Duration.ofHours(amount);
      case "d" -> Duration.ofDays(amount);
      default -> Duration.ofMinutes(amount);
    };
  }

  public static boolean parseBoolean(String text) {
    return requireMatch(Pattern.compile("true|false"), text, "true or false")
        .group()
        .equals("true");
  }

  public static Path parsePath(String text) {
    if (text.isBlank()) {
      throw new IllegalArgumentException("expected a path, got an empty value");
    }
    return Path.of(text.strip());
  }

  /** Returns a parser of integers from {@code min} to {@code max}, both inclusive. */
  public static Function<String, Integer> newIntegerParser(int min, int max) {
    String expected = "an integer from " + min + " to " + max;
    return text -> {
      long value =
          Long.parseLong(requireMatch(Pattern.compile("-?\\d{1,18}"), text, expected).group());
      if (value < min || value > max) {
        throw newMismatchException(expected, text);
      }
      return (int) value;
    };
  }

  /** Returns a parser of sizes from {@code min} to {@code max}, which are in the same syntax. */
  public static Function<String, Long> newSizeParser(String min, String max) {
    return newRangeParser(Values::parseSize, "a size", min, max);
  }

  /** As {@link #newSizeParser}, for durations. */
  public static Function<String, Duration> newDurationParser(String min, String max) {
    return newRangeParser(Values::parseDuration, "a duration", min, max);
  }

  /** Returns a parser of the constants of {@code type}, which accepts {@code -} for {@code _}. */
  public static <E extends Enum<E>> Function<String, E> newEnumParser(Class<E> type) {
    List<E> constants = List.of(type.getEnumConstants());
    String expected = "one of " + constants.toString().toLowerCase(Locale.ROOT).replace('_', '-');
    return text ->
        constants.stream()
            .filter(constant -> constant.name().equalsIgnoreCase(text.strip().replace('-', '_')))
            .findFirst()
            .orElseThrow(() -> newMismatchException(expected, text));
  }

  /** Returns a parser of comma-separated values, which accepts a trailing comma. */
  public static <T> Function<String, List<T>> newListParser(Function<String, T> elementParser) {
    return text ->
        Arrays.stream(text.strip().replaceFirst(",$", "").split(",", -1))
            .map(String::strip)
            .map(elementParser)
            .toList();
  }

  private static <T extends Comparable<T>> Function<String, T> newRangeParser(
      Function<String, T> parser, String typeName, String min, String max) {
    return text -> {
      T value = parser.apply(text);
      if (value.compareTo(parser.apply(min)) < 0 || value.compareTo(parser.apply(max)) > 0) {
        throw newMismatchException(typeName + " from " + min + " to " + max, text);
      }
      return value;
    };
  }

  private static Matcher requireMatch(Pattern pattern, String text, String expected) {
    Matcher matcher = pattern.matcher(text.strip().toLowerCase(Locale.ROOT));
    if (!matcher.matches()) {
      throw newMismatchException(expected, text);
    }
    return matcher;
  }

  private static IllegalArgumentException newMismatchException(String expected, String text) {
    return new IllegalArgumentException("expected " + expected + ", got '" + text + "'");
  }
}
