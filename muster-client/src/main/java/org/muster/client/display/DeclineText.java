package org.muster.client.display;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.muster.client.Answer.Missing;

/** Tells an analyst why sites have declined, and what to do about it. */
public final class DeclineText {
  private DeclineText() {}

  /** A short paragraph for each rule that was given, however many sites gave it. */
  public static List<String> summary(List<Missing> missing) {
    return missing.stream()
        .filter(site -> site.rule() != null)
        .collect(
            groupingBy(site -> site.rule() + (site.perQuery() != null), TreeMap::new, toList()))
        .values()
        .stream()
        .map(DeclineText::explain)
        .toList();
  }

  /** One site's rule and figures, in a few words. It is empty if the site gave none. */
  static String brief(Missing site) {
    if (site.rule() == null) {
      return "";
    }
    String text = " by " + site.rule();
    text += site.left() == null ? "" : ", " + number(site.left()) + " left";
    text += site.perQuery() == null ? "" : ", at most " + number(site.perQuery()) + " a question";
    return site.retryAfterSeconds() == null
        ? text
        : text + ", retry in " + minutes(site.retryAfterSeconds());
  }

  private static String explain(List<Missing> sites) {
    Missing first = sites.getFirst();
    String rule = String.valueOf(first.rule());
    String who = sites.size() == 1 ? first.site() : number(sites.size()) + " sites";
    String text = "%s declined by the rule %s".formatted(who, rule);
    if (first.perQuery() != null) {
      return "%s: the question needs %s, and one question may take %s (%s left this hour). %s"
          .formatted(
              text,
              range(sites, Missing::needed),
              range(sites, Missing::perQuery),
              range(sites, Missing::left),
              advice(rule));
    }
    if (first.retryAfterSeconds() != null) {
      return "%s: the question needs %s, and your site has %s left this hour. Retry in %s."
          .formatted(
              text,
              range(sites, Missing::needed),
              range(sites, Missing::left),
              minutes(figures(sites, Missing::retryAfterSeconds).getMax()));
    }
    return text + ". " + advice(rule);
  }

  private static String advice(String rule) {
    return switch (rule) {
      case "disclosed_rows",
          "disclosed_bytes",
          "statistics_bytes",
          "listed_addresses",
          "widespread_bytes" ->
          "Filter more, or add or lower a LIMIT: EXPLAIN says which fits. That site's operator can allow more, with `muster grant`.";
      case "transit_bytes", "work_millis" -> "Shorten the window, or filter more.";
      case "columns" -> "The question uses a column more finely than is allowed there.";
      case "questions", "audit_bytes" -> "Your site has asked too many questions. Retry later.";
      case "replay" -> "Your site's clock may have gone back.";
      default -> "The plan was not accepted.";
    };
  }

  private static String range(List<Missing> sites, Function<Missing, @Nullable Long> field) {
    LongSummaryStatistics figures = figures(sites, field);
    if (figures.getCount() == 0) {
      return "an unknown amount";
    }
    return figures.getMin() == figures.getMax()
        ? number(figures.getMin())
        : number(figures.getMin()) + " to " + number(figures.getMax());
  }

  private static LongSummaryStatistics figures(
      List<Missing> sites, Function<Missing, @Nullable Long> field) {
    return sites.stream()
        .map(field)
        .filter(Objects::nonNull)
        .mapToLong(Long::longValue)
        .summaryStatistics();
  }

  private static String minutes(long seconds) {
    return Math.ceilDiv(seconds, 60) + " min";
  }

  private static String number(long amount) {
    return String.format(Locale.ROOT, "%,d", amount);
  }
}
