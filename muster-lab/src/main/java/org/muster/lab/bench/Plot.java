package org.muster.lab.bench;

import com.google.errorprone.annotations.FormatMethod;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import org.muster.lab.fleet.Fault;
import org.muster.lab.load.Inquiry;
import org.muster.testkit.questions.QuestionClass;

/** Every question's wait against the time at which it was sent, as SVG, with the faults below. */
final class Plot {
  private static final int LEFT = 60;
  private static final int RIGHT = 930;
  private static final int TOP = 80;
  private static final int BOTTOM = 430;
  private static final double[] GRID_SECONDS = {0.05, 0.1, 0.2, 0.5, 1, 2, 5, 10, 20, 50, 120};

  /** Okabe and Ito's colours, which colour-blind readers can tell apart. */
  private static final String[] COLOURS = {
    "#d55e00", "#e69f00", "#0072b2", "#56b4e9", "#009e73", "#cc79a7", "#000000"
  };

  private final StringBuilder svg = new StringBuilder();
  private final long startMillis;
  private final long endMillis;

  private Plot(long startMillis, long endMillis) {
    this.startMillis = startMillis;
    this.endMillis = endMillis;
  }

  static String of(Report report, List<Phase.Recording> recordings) {
    Plot plot = new Plot(recordings.getFirst().startMillis(), recordings.getLast().endMillis());
    plot.add(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 950 490' font-family='sans-serif' font-size='12'>");
    plot.add("<rect width='950' height='490' fill='white'/>");
    plot.title(report.size());
    plot.grid();
    recordings.getLast().health().faults().forEach(plot::fault);
    for (int index = 0; index < recordings.size(); index++) {
      plot.phase(report.phases().get(index), recordings.get(index));
    }
    plot.add("</svg>");
    return plot.svg.toString();
  }

  private void title(Report.Size size) {
    add(
        "<text x='%d' y='20' font-size='15'>Wait for each answer: %s, %,d sites at scale %s on %d machine(s)</text>",
        LEFT, size.profile(), size.sites(), size.scale(), size.machines());
    int x = LEFT;
    for (QuestionClass kind : QuestionClass.values()) {
      add("<text x='%d' y='42' fill='%s'>● %s</text>", x, colour(kind), kind.label());
      x += 30 + 7 * kind.label().length();
    }
    add("<text x='%d' y='42'>○ no answer</text>", x);
  }

  private void grid() {
    for (double seconds : GRID_SECONDS) {
      double y = y(seconds * 1000);
      add("<path d='M%d %.1fH%d' stroke='#ddd'/>", LEFT, y, RIGHT);
      add(
          "<text x='%d' y='%.1f' text-anchor='end'>%s s</text>",
          LEFT - 6, y + 4, BigDecimal.valueOf(seconds).stripTrailingZeros().toPlainString());
    }
    long stepSeconds = 10 * Math.ceilDiv(endMillis - startMillis + 1, 100_000);
    for (long second = 0; second * 1000 <= endMillis - startMillis; second += stepSeconds) {
      add(
          "<text x='%.1f' y='%d' text-anchor='middle'>%d s</text>",
          x(startMillis + second * 1000), BOTTOM + 45, second);
    }
    add("<text x='%d' y='%d' text-anchor='end'>faults</text>", LEFT - 6, BOTTOM + 23);
  }

  private void fault(Fault fault) {
    if (fault.startMillis() >= startMillis && fault.startMillis() <= endMillis) {
      add(
          "<path d='M%.1f %dv12' stroke='black' opacity='0.4'/>",
          x(fault.startMillis()), BOTTOM + 13);
    }
  }

  private void phase(Phase phase, Phase.Recording recording) {
    double from = x(recording.startMillis());
    if (!phase.load().equals(Phase.ALONE)) {
      add("<path d='M%.1f %dV%d' stroke='#999'/>", from, TOP - 20, BOTTOM);
      add(
          "<text x='%.1f' y='%d'>%s: p99 %.2f s</text>",
          from + 5, TOP - 8, phase.name(), phase.waits().p99Millis() / 1e3);
    }
    for (Inquiry inquiry : recording.inquiries()) {
      add(
          "<circle cx='%.1f' cy='%.1f' r='2.5' %s='%s'/>",
          x(inquiry.sentMillis()),
          y((double) Waits.counted(inquiry)),
          inquiry.answered() ? "fill" : "fill='none' stroke",
          colour(inquiry.question().questionClass()));
    }
  }

  private double x(long millis) {
    return LEFT
        + (RIGHT - LEFT) * (double) (millis - startMillis) / Math.max(1, endMillis - startMillis);
  }

  private static double y(double millis) {
    double least = GRID_SECONDS[0];
    double most = GRID_SECONDS[GRID_SECONDS.length - 1];
    double seconds = Math.clamp(millis / 1000, least, most);
    return BOTTOM - (BOTTOM - TOP) * Math.log(seconds / least) / Math.log(most / least);
  }

  private static String colour(QuestionClass kind) {
    return COLOURS[List.of(QuestionClass.values()).indexOf(kind)];
  }

  @FormatMethod
  private void add(String format, Object... values) {
    svg.append(String.format(Locale.ROOT, format, values)).append('\n');
  }
}
