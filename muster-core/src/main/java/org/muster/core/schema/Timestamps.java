package org.muster.core.schema;

import static java.time.temporal.ChronoField.OFFSET_SECONDS;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.chrono.IsoChronology;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;

/** Timestamps are milliseconds since 1970 in UTC, within the years 1 to 9999. */
public final class Timestamps {
  public static final long MIN_MILLIS = Instant.parse("0001-01-01T00:00:00Z").toEpochMilli();
  public static final long MAX_MILLIS = Instant.parse("9999-12-31T23:59:59.999Z").toEpochMilli();

  private static final String USUAL_SHAPE = "0000-00-00T00:00:00.000Z";

  private static final DateTimeFormatter READER =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE)
          .optionalStart()
          .appendLiteral('T')
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .optionalStart()
          .appendOffset("+HH:MM", "Z")
          .optionalEnd()
          .optionalStart()
          .appendOffset("+HHmm", "Z")
          .toFormatter(Locale.ROOT)
          .withChronology(IsoChronology.INSTANCE)
          .withResolverStyle(ResolverStyle.STRICT);

  private static final DateTimeFormatter WRITER =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private Timestamps() {}

  /**
   * Reads ISO 8601, with a space or a T before the time. No offset means UTC, and digits beyond the
   * millisecond are dropped. Throws {@link IllegalArgumentException}.
   */
  public static long parse(String text) {
    try {
      if (hasUsualShape(text)) {
        return parseUsualShape(text);
      }
      TemporalAccessor parsed = READER.parse(text.replace(' ', 'T'));
      LocalTime time = parsed.query(TemporalQueries.localTime());
      int offset = parsed.isSupported(OFFSET_SECONDS) ? parsed.get(OFFSET_SECONDS) : 0;
      return LocalDate.from(parsed)
          .atTime(time == null ? LocalTime.MIDNIGHT : time)
          .toInstant(ZoneOffset.ofTotalSeconds(offset))
          .toEpochMilli();
    } catch (DateTimeException | ArithmeticException e) {
      throw new IllegalArgumentException(ValueChecks.quote(text) + " is not an ISO 8601 time", e);
    }
  }

  /** Formats a time in the form 2027-01-04T13:00:00.000Z. */
  public static String format(long millis) {
    return WRITER.format(Instant.ofEpochMilli(millis));
  }

  private static boolean hasUsualShape(String text) {
    boolean fits = text.length() == USUAL_SHAPE.length();
    for (int i = 0; fits && i < text.length(); i++) {
      char given = text.charAt(i);
      fits = USUAL_SHAPE.charAt(i) == (given >= '0' && given <= '9' ? '0' : given);
    }
    return fits;
  }

  /**
   * A fast path for the usual form. The general parser took half of the time that a batch of CSV
   * needs.
   */
  private static long parseUsualShape(String text) {
    LocalDate date = LocalDate.of(digits(text, 0, 4), digits(text, 5, 7), digits(text, 8, 10));
    LocalTime time = LocalTime.of(digits(text, 11, 13), digits(text, 14, 16), digits(text, 17, 19));
    return date.toEpochSecond(time, ZoneOffset.UTC) * 1000 + digits(text, 20, 23);
  }

  private static int digits(String text, int start, int end) {
    return Integer.parseInt(text, start, end, 10);
  }
}
