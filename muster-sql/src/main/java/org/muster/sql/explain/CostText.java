package org.muster.sql.explain;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Locale;
import org.muster.sql.cost.Cost;
import org.muster.sql.cost.Cost.Step;
import org.muster.sql.cost.Cost.Volume;

/** Puts estimates into words. They have two digits, since they are no better than that. */
final class CostText {
  private CostText() {}

  static String summary(Cost cost) {
    return "Estimated wait: %s, if the pact's %s sites have nothing else to do"
        .formatted(duration(cost.waitSeconds()), exactly(cost.sites()));
  }

  static String summaryWithoutLogs(Cost cost) {
    return "Estimated wait: unknown, since this site has no logs by which to judge the pact's %s sites. The figures above are for busy ones"
        .formatted(exactly(cost.sites()));
  }

  static List<String> ofStage(Cost cost, int stage) {
    if (stage == 0) {
      return List.of(
          "Estimated: the mean site sends %s; the largest takes %s%s"
              .formatted(
                  volume(cost.perSite()),
                  duration(cost.atSites().seconds()),
                  remark(cost.atSites())),
          "Estimated: each aggregator takes in %s, in %s"
              .formatted(
                  volume(cost.aggregators().intake()), duration(cost.aggregators().seconds())));
    }
    Step step = cost.reducers().get(stage - 1);
    return List.of(
        "Estimated: %s takes in %s, in %s%s"
            .formatted(
                step.peers() == 1 ? "the peer" : "the busiest reducer",
                volume(step.intake()),
                duration(step.seconds()),
                remark(step)));
  }

  static String volume(Volume volume) {
    String rows = count(volume.rows());
    return "%s %s (%s)".formatted(rows, rows.equals("1") ? "row" : "rows", bytes(volume.bytes()));
  }

  static String duration(double seconds) {
    if (seconds < 120) {
      return (seconds < 0.01 ? "0.01" : rounded(seconds)) + " s";
    }
    return seconds < 7200 ? rounded(seconds / 60) + " minutes" : count(seconds / 3600) + " hours";
  }

  static String exactly(int number) {
    return String.format(Locale.ROOT, "%,d", number);
  }

  private static String remark(Step step) {
    return switch (step.burden()) {
      case LOGS, ROWS -> "";
      case FUNNEL -> "; rows from the whole pact meet at one peer";
      case PAIRS -> "; a join tries many pairs of rows";
      case PAIRS_OF_SITES -> "; a join's pairs grow as the square of the number of sites";
    };
  }

  private static String count(double count) {
    if (count >= 1e6) {
      return count >= 1e9 ? rounded(count / 1e9) + " billion" : rounded(count / 1e6) + " million";
    }
    return rounded(Math.ceil(count));
  }

  private static String bytes(double bytes) {
    if (bytes >= 1e6) {
      return bytes >= 1e9 ? rounded(bytes / 1e9) + " GB" : rounded(bytes / 1e6) + " MB";
    }
    return bytes >= 1e3 ? rounded(bytes / 1e3) + " kB" : rounded(Math.ceil(bytes)) + " bytes";
  }

  private static String rounded(double number) {
    BigDecimal twoDigits = new BigDecimal(Math.min(number, 1e18), new MathContext(2));
    return number >= 100
        ? String.format(Locale.ROOT, "%,.0f", twoDigits)
        : twoDigits.stripTrailingZeros().toPlainString();
  }
}
