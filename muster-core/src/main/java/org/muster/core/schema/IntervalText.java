package org.muster.core.schema;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the intervals in a query, whether they are literals or computed, as microseconds. It
 * accepts a subset of what PostgreSQL does, and throws {@link DateTimeException} for the rest.
 */
public final class IntervalText {
  public static final long SECOND = 1_000_000;
  public static final long MINUTE = 60 * SECOND;
  public static final long HOUR = 60 * MINUTE;
  public static final long DAY = 24 * HOUR;

  private static final long MILLISECOND = 1_000;
  private static final int LONGEST_TEXT = 256;
  private static final Pattern ISO_8601 = Pattern.compile("P[-0-9.DTHMS]+");
  private static final Pattern AGO = Pattern.compile("\\sago\\s*$");

  /**
   * One part of an interval. Spaces must separate the parts, except in forms like 1h30m, because
   * PostgreSQL reads 1-2 as a year and two months.
   */
  private static final Pattern PART =
      Pattern.compile(
          "\\G(?:^|\\s+|(?<=\\d[a-z]{1,12})(?=\\d+[a-z]))"
              + "(?:(?<sign>[-+]?)(?<hours>\\d+):(?<minutes>[0-5]?\\d)"
              + "(?::(?<seconds>[0-5]?\\d(?:\\.\\d+)?))?"
              + "|(?<amount>[-+]?\\d+\\.?\\d*|\\.\\d+)(?:\\s*(?<unit>[a-z]+))?)(?:\\s+$)?");

  private static final Pattern HOURS_FOLLOW = Pattern.compile("\\s+[-+]?(\\d+:|[\\d.]+\\s*h).*");

  private final String written;
  private final Set<Long> unitsUsed = new HashSet<>();
  private boolean clockRead;
  private long days;

  private IntervalText(String written) {
    this.written = written;
  }

  public static long parse(String text) {
    return new IntervalText(text).read();
  }

  /**
   * Returns the whole days that PostgreSQL stores apart from the hours. '36 hours' has none, and
   * '1.5 days' has one.
   */
  public static long days(String text) {
    IntervalText reader = new IntervalText(text);
    reader.read();
    return reader.days;
  }

  /** The length of a unit such as "minutes". */
  public static long unit(String name) {
    return switch (name) {
      case "us", "usec", "usecs", "microsecond", "microseconds" -> 1;
      case "ms", "msec", "msecs", "millisecond", "milliseconds" -> MILLISECOND;
      case "s", "sec", "secs", "second", "seconds" -> SECOND;
      case "m", "min", "mins", "minute", "minutes" -> MINUTE;
      case "h", "hr", "hrs", "hour", "hours" -> HOUR;
      case "d", "day", "days" -> DAY;
      case "w", "week", "weeks" -> 7 * DAY;
      case "mon", "mons", "month", "months", "y", "yr", "yrs", "year", "years" ->
          throw new DateTimeException(
              "months and years have no fixed length; write the interval in days");
      default -> throw new DateTimeException("\"" + name + "\" is not a unit of time");
    };
  }

  private long read() {
    try {
      require(written.length() <= LONGEST_TEXT);
      if (!ISO_8601.matcher(written).matches()) {
        return sumOfParts();
      }
      long length = TimeUnit.MICROSECONDS.convert(Duration.parse(written));
      days = written.contains("D") ? Long.parseLong(written, 1, written.indexOf('D'), 10) : 0;
      return length;
    } catch (DateTimeParseException | ArithmeticException e) {
      throw invalid();
    }
  }

  private long sumOfParts() {
    Matcher ago = AGO.matcher(Ascii.toLowerCase(written));
    boolean isAgo = ago.find();
    String text = ago.replaceFirst("");
    Matcher part = PART.matcher(text);
    long total = 0;
    int end = 0;
    while (part.find()) {
      end = part.end();
      String rest = text.substring(end);
      long length =
          part.group("hours") != null
              ? clock(part, rest)
              : amount(new BigDecimal(part.group("amount")), unitOf(part, rest, isAgo));
      total = Math.addExact(total, length);
    }
    require(end > 0 && end == text.length());
    days = isAgo ? -days : days;
    return isAgo ? -total : total;
  }

  private long clock(Matcher part, String rest) {
    if (part.group("seconds") == null && rest.startsWith(".")) {
      // PostgreSQL reads 1:30.5 as minutes and seconds.
      throw new DateTimeException("write the hours too, as in '0:01:30.5'");
    }
    String seconds = part.group("seconds") == null ? "0" : part.group("seconds");
    long length =
        Math.addExact(
            amount(new BigDecimal(part.group("hours")), HOUR),
            amount(new BigDecimal(part.group("minutes")), MINUTE)
                + times(new BigDecimal(seconds), SECOND));
    use(SECOND, MILLISECOND, 1);
    clockRead = true;
    return part.group("sign").equals("-") ? -length : length;
  }

  /**
   * Returns the unit of a part. A bare number means seconds at the very end of the text, and days
   * if a time follows it.
   */
  private long unitOf(Matcher part, String rest, boolean isAgo) {
    if (part.group("unit") != null) {
      return unit(part.group("unit"));
    }
    require(rest.isEmpty() ? !isAgo : HOURS_FOLLOW.matcher(rest).matches());
    return rest.isEmpty() ? SECOND : DAY;
  }

  private long amount(BigDecimal amount, long unit) {
    use(unit);
    if (amount.stripTrailingZeros().scale() > 0) {
      // PostgreSQL would lose a fraction of a day that follows a time such as 1:00.
      require(!clockRead);
      if (unit == SECOND) {
        use(MILLISECOND, 1);
      }
    }
    long length = times(amount, unit);
    days += unit >= DAY ? length / DAY : 0;
    return length;
  }

  private static long times(BigDecimal amount, long unit) {
    BigDecimal exact = amount.multiply(BigDecimal.valueOf(unit));
    long rounded = exact.setScale(0, RoundingMode.HALF_DOWN).longValueExact();
    if (rounded != exact.setScale(0, RoundingMode.HALF_UP).longValueExact()) {
      // PostgreSQL computes in doubles, so rounding noise would decide which way the half goes.
      throw new DateTimeException("an interval cannot have half a microsecond");
    }
    return rounded;
  }

  /** Notes that these units have been used, and fails if one was used before. */
  private void use(long... units) {
    for (long unit : units) {
      require(unitsUsed.add(unit));
    }
  }

  private void require(boolean valid) {
    if (!valid) {
      throw invalid();
    }
  }

  private DateTimeException invalid() {
    return new DateTimeException(ValueChecks.quote(written) + " is not a valid interval");
  }
}
