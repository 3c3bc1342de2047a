package io.faro.cli.output;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Left-aligned columns of text. */
public final class Table {
  private static final Pattern CONTROL_CHARACTER =
      Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

  private final List<List<String>> rows = new ArrayList<>();

  /** Creates a table with one row, which is usually the header. */
  public Table(Object... firstRow) {
    addRow(firstRow);
  }

  /** Escapes the characters with which a user's text could add lines or control a terminal. */
  public static String escapeText(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(
            match -> Matcher.quoteReplacement("\\u%04x".formatted(match.group().codePointAt(0))));
  }

  /** Adds a row. An empty cell is shown as a dash, so that every row has as many fields. */
  public Table addRow(Object... cells) {
    rows.add(
        Arrays.stream(cells)
            .map(Object::toString)
            .map(text -> text.isEmpty() ? "-" : escapeText(text))
            .toList());
    return this;
  }

  @Override
  public String toString() {
    int[] widths = new int[rows.get(0).size()];
    for (List<String> row : rows) {
      Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
    }
    return rows.stream().map(row -> formatRow(row, widths)).collect(joining("\n"));
  }

  private static String formatRow(List<String> row, int[] widths) {
    StringBuilder line = new StringBuilder();
    for (int column = 0; column < widths.length; column++) {
      line.append(row.get(column))
          .append(" ".repeat(widths[column] - row.get(column).length() + 2));
    }
    return line.toString().stripTrailing();
  }
}
