package org.muster.data.sql.tree;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.muster.data.sql.syntax.Rejection;

/** Reads timestamps and intervals, to microseconds. */
public final class TimeText {
  public static final long SECOND = 1_000_000;
  public static final long MINUTE = 60 * SECOND;
  public static final long HOUR = 60 * MINUTE;
  public static final long DAY = 24 * HOUR;

  private static final Pattern TIMESTAMP =
      Pattern.compile(
          "(?i)(\\d{4})-(\\d\\d?)-(\\d\\d?)(?:[ T](\\d\\d?):(\\d\\d)(?::(\\d\\d(?:\\.\\d+)?))?)?"
              + " ?(?:Z|UTC|([-+]\\d\\d(?::?\\d\\d)?))?");
  private static final Pattern INTERVAL_PART =
      Pattern.compile(
          "\\G\\s*(?:([-+]?)(\\d+):(\\d\\d?)(?::(\\d\\d?(?:\\.\\d+)?))?|([-+]?(?:\\d+\\.?\\d*|\\.\\d+))\\s*([a-z]*))\\s*");

  private TimeText() {}

  /** PostgreSQL drops a zone from a timestamp unseen, which is never what an analyst meant. */
  static long timestamp(String text) {
    Matcher parts = TIMESTAMP.matcher(text);
    if (parts.matches() && parts.group(7) != null && !parts.group(7).matches("[-+][0:]+")) {
      throw new Rejection(
          "timestamps are in UTC; write TIMESTAMPTZ '" + text + "' to convert this one");
    }
    return zonedTimestamp(text);
  }

  public static long zonedTimestamp(String text) {
    Matcher parts = TIMESTAMP.matcher(text.strip());
    if (!parts.matches()) {
      throw new Rejection(
          ValueText.invalid(text, SqlType.TIMESTAMP).getMessage()
              + "; write it as '2027-01-04 13:00:00'");
    }
    try {
      LocalDateTime minute =
          LocalDateTime.of(
              number(parts, 1),
              number(parts, 2),
              number(parts, 3),
              number(parts, 4),
              number(parts, 5));
      ZoneOffset zone = parts.group(7) == null ? ZoneOffset.UTC : ZoneOffset.of(parts.group(7));
      long seconds = times(parts.group(6), SECOND);
      if (seconds > MINUTE) {
        throw ValueText.invalid(text, SqlType.TIMESTAMP);
      }
      return minute.toEpochSecond(zone) * SECOND + seconds;
    } catch (DateTimeException e) {
      throw ValueText.invalid(text, SqlType.TIMESTAMP);
    }
  }

  static long interval(String written) {
    String text = written.toLowerCase(Locale.ROOT);
    if (text.startsWith("p")) {
      try {
        return TimeUnit.MICROSECONDS.convert(Duration.parse(text));
      } catch (DateTimeException e) {
        throw ValueText.invalid(written, SqlType.INTERVAL);
      }
    }
    boolean ago = text.endsWith(" ago");
    text = text.replaceFirst(" ago$", "");
    Matcher part = INTERVAL_PART.matcher(text);
    long total = 0;
    int end = 0;
    while (part.find()) {
      if (part.group(2) != null && part.group(4) == null && text.startsWith(".", part.end())) {
        // PostgreSQL reads 1:30.5 as minutes and seconds.
        throw new Rejection("write the hours too, as in '0:01:30.5'");
      }
      long amount;
      if (part.group(2) != null) {
        amount =
            times(part.group(2), HOUR)
                + times(part.group(3), MINUTE)
                + times(part.group(4), SECOND);
        amount = part.group(1).equals("-") ? -amount : amount;
      } else {
        // A number without a unit is seconds at the end, and days before a time of day.
        String unit =
            !part.group(6).isEmpty()
                ? part.group(6)
                : part.end() == text.length() ? "second" : "day";
        amount = times(part.group(5), unit(unit));
      }
      total = Math.addExact(total, amount);
      end = part.end();
    }
    if (end == 0 || end < text.length()) {
      throw ValueText.invalid(written, SqlType.INTERVAL);
    }
    return ago ? -total : total;
  }

  /** The length of a unit such as "minutes". */
  public static long unit(String name) {
    return switch (name) {
      case "us", "usec", "usecs", "microsecond", "microseconds" -> 1;
      case "ms", "msec", "msecs", "millisecond", "milliseconds" -> 1000;
      case "s", "sec", "secs", "second", "seconds" -> SECOND;
      case "m", "min", "mins", "minute", "minutes" -> MINUTE;
      case "h", "hr", "hrs", "hour", "hours" -> HOUR;
      case "d", "day", "days" -> DAY;
      case "w", "week", "weeks" -> 7 * DAY;
      case "mon", "mons", "month", "months", "y", "yr", "yrs", "year", "years" ->
          throw new Rejection("months and years have no fixed length; write the interval in days");
      default -> throw new Rejection("\"" + name + "\" is not a unit of time");
    };
  }

  private static int number(Matcher parts, int group) {
    return parts.group(group) == null ? 0 : Integer.parseInt(parts.group(group));
  }

  private static long times(@Nullable String amount, long unit) {
    return amount == null
        ? 0
        : new BigDecimal(amount)
            .multiply(BigDecimal.valueOf(unit))
            .setScale(0, RoundingMode.HALF_EVEN)
            .longValueExact();
  }
}
