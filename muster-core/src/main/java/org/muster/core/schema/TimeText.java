package org.muster.core.schema;

import static org.muster.core.schema.IntervalText.DAY;
import static org.muster.core.schema.IntervalText.HOUR;
import static org.muster.core.schema.IntervalText.MINUTE;
import static org.muster.core.schema.IntervalText.SECOND;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the dates and timestamps in a query, whether they are literals or computed. It accepts a
 * subset of what PostgreSQL does, and throws {@link DateTimeException} for the rest.
 */
public final class TimeText {
  private static final Pattern SYNTAX =
      Pattern.compile(
          "(?i)\\s*(?<year>\\d{4})(?<dash>[-/])(?<month>\\d\\d?)\\k<dash>(?<day>\\d\\d?)(?!-)"
              + "(?:(?: +|T)(?<hour>\\d\\d?):(?<minute>\\d\\d?)"
              + "(?::(?<second>\\d\\d?)(?<fraction>\\.\\d+)?)?)?"
              + " ?(?:Z|UTC|(?<zone>[-+](?:0\\d|1[0-5])(?::?[0-5]\\d)?))?\\s*");

  private record Parts(long days, long microseconds, ZoneOffset zone) {
    long instant() {
      return days * DAY + microseconds - zone.getTotalSeconds() * SECOND;
    }
  }

  private TimeText() {}

  /** Parses a date into days since 1970. As in PostgreSQL, a time of day and a zone are ignored. */
  public static long date(String text) {
    return parts(text, "date").days();
  }

  /**
   * Parses a timestamp, and rejects one with a zone other than UTC. PostgreSQL silently drops the
   * zone, which is never what an analyst meant.
   */
  public static long timestamp(String text) {
    Parts parts = parts(text, "timestamp");
    if (!parts.zone().equals(ZoneOffset.UTC)) {
      throw new DateTimeException(
          "timestamps are in UTC; write TIMESTAMPTZ "
              + ValueChecks.quote(text)
              + " to convert this one");
    }
    return parts.instant();
  }

  /** Parses a timestamp that may have a zone, into microseconds since 1970. */
  public static long zonedTimestamp(String text) {
    return parts(text, "timestamp").instant();
  }

  private static Parts parts(String text, String type) {
    Matcher found = SYNTAX.matcher(text);
    if (!found.matches()) {
      throw invalid(text, type + "; write it as '2027-01-04 13:00:00'");
    }
    int year = number(found, "year");
    int minute = number(found, "minute");
    int second = number(found, "second");
    long time = number(found, "hour") * HOUR + minute * MINUTE + second * SECOND;
    if (found.group("fraction") != null) {
      time += (long) Math.rint(Double.parseDouble(found.group("fraction")) * SECOND);
    }
    if (year == 0 || minute > 59 || second > 60 || time > DAY) {
      throw invalid(text, type);
    }
    try {
      return new Parts(
          LocalDate.of(year, number(found, "month"), number(found, "day")).toEpochDay(),
          time,
          found.group("zone") == null ? ZoneOffset.UTC : ZoneOffset.of(found.group("zone")));
    } catch (DateTimeException e) {
      throw invalid(text, type);
    }
  }

  private static int number(Matcher found, String group) {
    return found.group(group) == null ? 0 : Integer.parseInt(found.group(group));
  }

  private static DateTimeException invalid(String text, String type) {
    return new DateTimeException(ValueChecks.quote(text) + " is not a valid " + type);
  }
}
