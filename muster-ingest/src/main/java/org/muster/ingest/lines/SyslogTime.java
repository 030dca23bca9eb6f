package org.muster.ingest.lines;

import java.time.Clock;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.core.schema.Timestamps;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;

/** The time at the start of a syslog line, in the form of RFC 3164 or RFC 5424. */
final class SyslogTime {
  private static final String PRIORITY = "(?:<\\d{1,3}>(?:1 )?)?";
  private static final Pattern ISO =
      Pattern.compile(PRIORITY + "(\\d{4}-\\d\\d-\\d\\d[T ][\\d:.]{8,18})(Z|[-+][\\d:]{2,5})?");
  private static final Pattern TRADITIONAL =
      Pattern.compile(PRIORITY + "([A-Z][a-z]{2}) {1,2}(\\d{1,2}) ([\\d:.]{8,18})");
  private static final List<String> MONTHS =
      List.of("Jan", "Feb", "Mar", "Apr", "May", "Jun", "Jul", "Aug", "Sep", "Oct", "Nov", "Dec");

  /** How many years are searched for a date. It is enough to find any 29 February. */
  private static final int YEARS_BACK = 8;

  private SyslogTime() {}

  static long millis(String line, Clock clock) {
    Matcher iso = ISO.matcher(line);
    if (iso.lookingAt()) {
      if (iso.group(2) != null) {
        return Timestamps.parse(iso.group(1) + iso.group(2));
      }
      long local = Timestamps.parse(iso.group(1));
      return inZone(LocalDateTime.ofInstant(Instant.ofEpochMilli(local), ZoneOffset.UTC), clock);
    }
    Matcher traditional = TRADITIONAL.matcher(line);
    if (!traditional.lookingAt()) {
      throw new MalformedException(DropReason.MISSING_FIELD, "the line does not start with a time");
    }
    try {
      int month = MONTHS.indexOf(traditional.group(1)) + 1;
      MonthDay day = MonthDay.of(month, Integer.parseInt(traditional.group(2)));
      return inLatestYear(day, LocalTime.parse(traditional.group(3)), clock);
    } catch (DateTimeException e) {
      throw new MalformedException(
          DropReason.BAD_VALUE, "'" + traditional.group() + "' is no time");
    }
  }

  /**
   * Places a time without a year in the latest year that fits. A day of slack keeps a sender whose
   * clock or zone is ahead from landing in last year.
   */
  private static long inLatestYear(MonthDay day, LocalTime time, Clock clock) {
    LocalDateTime latest = LocalDateTime.now(clock).plusDays(1);
    for (int year = latest.getYear(); year >= latest.getYear() - YEARS_BACK; year--) {
      LocalDateTime candidate = day.atYear(year).atTime(time);
      if (day.isValidYear(year) && !candidate.isAfter(latest)) {
        return inZone(candidate, clock);
      }
    }
    throw new DateTimeException("no such day");
  }

  private static long inZone(LocalDateTime local, Clock clock) {
    return local.atZone(clock.getZone()).toInstant().toEpochMilli();
  }
}
