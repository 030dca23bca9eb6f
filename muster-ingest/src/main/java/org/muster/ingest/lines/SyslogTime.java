package org.muster.ingest.lines;

import java.time.Clock;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;

/** The time at the start of a syslog line, in the form of RFC 3164, of RFC 5424, or of Cisco. */
final class SyslogTime {
  private static final String PRIORITY = "(?:<\\d{1,3}>(?:1 |: ?)?)?";
  private static final String TIME = "\\d\\d:\\d\\d:\\d\\d(?:\\.\\d{1,9})?";
  private static final Pattern ISO =
      Pattern.compile(
          PRIORITY
              + "(\\d{4}-\\d\\d-\\d\\d[T ]"
              + TIME
              + "(?:,\\d{1,9})?(?:Z|[-+]\\d\\d(?::?\\d\\d)?)?)");

  /**
   * Cisco may add a year and a zone. Only UTC is recognised, as other abbreviations are ambiguous.
   */
  private static final Pattern TRADITIONAL =
      Pattern.compile(
          PRIORITY + "([A-Z][a-z]{2}) {1,2}(\\d{1,2}) (?:(\\d{4}) )?(" + TIME + ")( UTC:)?");

  private static final List<String> MONTHS =
      List.of("Jan", "Feb", "Mar", "Apr", "May", "Jun", "Jul", "Aug", "Sep", "Oct", "Nov", "Dec");

  /** How many years are searched for a date. It is enough to find any 29 February. */
  private static final int YEARS_BACK = 8;

  private final LineOptions options;
  private final LocalTimes localTimes;

  /** Makes a reader for the lines of one log. */
  SyslogTime(LineOptions options) {
    this.options = options;
    localTimes = new LocalTimes(options);
  }

  long millis(String line) {
    Matcher iso = ISO.matcher(line);
    if (iso.lookingAt()) {
      return ofField(iso.group(1).replace(',', '.'));
    }
    Matcher traditional = TRADITIONAL.matcher(line);
    if (!traditional.lookingAt()) {
      if (options.live()) {
        return options.clock().millis();
      }
      throw new MalformedException(DropReason.MISSING_FIELD, "the line does not start with a time");
    }
    Clock clock =
        traditional.group(5) == null ? options.clock() : options.clock().withZone(ZoneOffset.UTC);
    try {
      int month = MONTHS.indexOf(traditional.group(1)) + 1;
      MonthDay day = MonthDay.of(month, Integer.parseInt(traditional.group(2)));
      LocalTime time = LocalTime.parse(traditional.group(4));
      return traditional.group(3) == null
          ? inLatestYear(day, time, clock)
          : inZone(day.atYear(Integer.parseInt(traditional.group(3))).atTime(time), clock);
    } catch (DateTimeException e) {
      throw new MalformedException(
          DropReason.BAD_VALUE, "'" + traditional.group() + "' is no time");
    }
  }

  /** Reads a time that has a field of its own, as {@link TimeValues} does. */
  long ofField(String text) {
    return TimeValues.millis(text, local -> inZone(local, options.clock()));
  }

  /**
   * Places a time without a year in the latest year that fits. A day of slack keeps a sender whose
   * clock or zone is ahead from landing in last year.
   */
  private long inLatestYear(MonthDay day, LocalTime time, Clock clock) {
    LocalDateTime latest = LocalDateTime.now(clock).plusDays(1);
    for (int year = latest.getYear(); year >= latest.getYear() - YEARS_BACK; year--) {
      LocalDateTime candidate = day.atYear(year).atTime(time);
      if (day.isValidYear(year) && !candidate.isAfter(latest)) {
        return inZone(candidate, clock);
      }
    }
    throw new DateTimeException("no such day");
  }

  private long inZone(LocalDateTime local, Clock clock) {
    return localTimes.millis(local, clock.getZone());
  }
}
