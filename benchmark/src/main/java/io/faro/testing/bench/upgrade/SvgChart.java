package io.faro.testing.bench.upgrade;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Locale;

/** Draws panels that share a time axis, as SVG. It needs no fonts or graphics libraries. */
final class SvgChart {
  private static final int WIDTH = 960;
  private static final int LEFT = 60;
  private static final int RIGHT = WIDTH - 24;
  private static final int TOP = 72;
  private static final int PANEL_HEIGHT = 116;
  private static final int PANEL_PITCH = 154;
  private static final int LEGEND_PITCH = 150;

  /** Points that are further apart are not connected. */
  private static final int MAX_LINE_GAP = 30;

  private static final List<String> COLORS = List.of("#1f66b3", "#d9730d");

  record Point(double seconds, double value) {}

  record Series(String label, List<Point> points) {}

  /** A panel with at most two series, whose value axis reaches at least {@code minRange}. */
  record Panel(String title, double minRange, List<Series> series) {}

  /** A shaded time range across all panels. */
  record Band(double startSeconds, double endSeconds) {}

  private final StringBuilder svg = new StringBuilder();
  private final double durationSeconds;

  private SvgChart(double durationSeconds) {
    this.durationSeconds = durationSeconds;
  }

  /** Returns the document. Titles and labels must not contain markup characters. */
  static String renderChart(
      String title, double durationSeconds, List<Band> bands, List<Panel> panels) {
    SvgChart chart = new SvgChart(durationSeconds);
    int height = TOP + panels.size() * PANEL_PITCH + 10;
    chart.appendLine(
        "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' viewBox='0 0 %d %d'"
            + " font-family='sans-serif' font-size='12' fill='#333'>",
        WIDTH, height, WIDTH, height);
    chart.appendLine("<rect width='100%%' height='100%%' fill='white'/>");
    chart.appendLine(
        "<text x='%d' y='28' font-size='16' font-weight='bold'>%s</text>", LEFT, title);
    for (int index = 0; index < panels.size(); index++) {
      int top = TOP + index * PANEL_PITCH;
      chart.drawBands(bands, top);
      chart.drawPanel(panels.get(index), top);
    }
    chart.drawTimeAxis(TOP + (panels.size() - 1) * PANEL_PITCH + PANEL_HEIGHT);
    return chart.svg + "</svg>\n";
  }

  private void drawBands(List<Band> bands, int top) {
    for (int index = 0; index < bands.size(); index++) {
      double left = toX(bands.get(index).startSeconds());
      double width = Math.max(0.5, toX(bands.get(index).endSeconds()) - left);
      appendLine(
          "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='%s'/>",
          left, top, width, PANEL_HEIGHT, index % 2 == 0 ? "#dcefdc" : "#c3e0c3");
    }
  }

  private void drawPanel(Panel panel, int top) {
    var values =
        panel.series().stream()
            .flatMap(series -> series.points().stream())
            .mapToDouble(Point::value)
            .summaryStatistics();
    double min = Math.min(0, values.getMin());
    double maxValue = Math.max(panel.minRange(), values.getMax());
    double step = computeTickStep(maxValue - min, 5);
    double max = step * Math.ceil(maxValue / step);
    double scale = PANEL_HEIGHT / (max - min);
    appendLine("<text x='%d' y='%d' font-weight='bold'>%s</text>", LEFT, top - 10, panel.title());
    for (int tick = (int) (min / step); tick * step <= max * 1.001; tick++) {
      double y = top + (max - tick * step) * scale;
      appendLine("<path d='M%d %.1fH%d' stroke='#0002'/>", LEFT, y, RIGHT);
      appendLine(
          "<text x='%d' y='%.1f' text-anchor='end'>%s</text>",
          LEFT - 6, y + 4, formatNumber(tick * step));
    }
    for (int index = 0; index < panel.series().size(); index++) {
      Series series = panel.series().get(index);
      String color = COLORS.get(index);
      int legendX = RIGHT - (panel.series().size() - index) * LEGEND_PITCH;
      appendLine("<path d='M%d %dh16' stroke='%s' stroke-width='3'/>", legendX, top - 14, color);
      appendLine("<text x='%d' y='%d'>%s</text>", legendX + 22, top - 10, series.label());
      appendLine(
          "<path fill='none' stroke='%s' stroke-width='1.4' stroke-linecap='round' d='", color);
      double previousX = Double.NEGATIVE_INFINITY;
      for (Point point : series.points()) {
        if (point.seconds() <= durationSeconds) {
          double x = toX(point.seconds());
          String command = x - previousX > MAX_LINE_GAP ? "M" : "L";
          // The empty segment makes an unconnected point visible.
          appendLine("%s%.1f %.1fh0", command, x, top + (max - point.value()) * scale);
          previousX = x;
        }
      }
      appendLine("'/>");
    }
  }

  private void drawTimeAxis(int bottom) {
    double step = computeTickStep(durationSeconds, 12);
    for (int tick = 0; tick * step <= durationSeconds; tick++) {
      double x = toX(tick * step);
      appendLine("<path d='M%.1f %dv5' stroke='#333'/>", x, bottom);
      appendLine(
          "<text x='%.1f' y='%d' text-anchor='middle'>%s</text>",
          x, bottom + 19, formatNumber(tick * step));
    }
    appendLine(
        "<text x='%d' y='%d' text-anchor='middle'>Seconds. Each green band is one wave.</text>",
        (LEFT + RIGHT) / 2, bottom + 38);
  }

  /** Returns 1, 2 or 5 times a power of ten that divides {@code range} into few enough steps. */
  private static double computeTickStep(double range, int maxStepCount) {
    double minStep = range / maxStepCount;
    double power = Math.pow(10, Math.floor(Math.log10(minStep)));
    double ratio = minStep / power;
    return power * (ratio <= 1 ? 1 : ratio <= 2 ? 2 : ratio <= 5 ? 5 : 10);
  }

  private static String formatNumber(double value) {
    return new BigDecimal(value, new MathContext(6)).stripTrailingZeros().toPlainString();
  }

  private double toX(double seconds) {
    return LEFT + (RIGHT - LEFT) * Math.max(0, Math.min(1, seconds / durationSeconds));
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is not a dependency.
  private void appendLine(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
