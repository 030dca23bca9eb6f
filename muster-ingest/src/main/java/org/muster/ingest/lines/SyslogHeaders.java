package org.muster.ingest.lines;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds where a syslog line begins inside another that was cut. One writer gives all its lines one
 * form of header, so a time in another form is a relayed header, or part of the message.
 */
final class SyslogHeaders {
  private static final String CLOCK = "\\d\\d:\\d\\d:\\d\\d";
  private static final String PRIORITY = "<\\d{1,3}>(?:1 |: ?)?";
  private static final ImmutableList<String> TIMES =
      ImmutableList.of(
          SyslogTime.WEEKDAY + "[A-Z][a-z]{2} {1,2}\\d{1,2} " + CLOCK,
          "[A-Z][a-z]{2} {1,2}\\d{1,2} " + CLOCK,
          "[A-Z][a-z]{2} {1,2}\\d{1,2} \\d{4} " + CLOCK,
          "\\d{4}-\\d\\d-\\d\\d[T ]" + CLOCK);
  private static final Pattern ANY_FORM =
      Pattern.compile("(?:" + PRIORITY + ")?(?:" + String.join("|", TIMES) + ")");
  private static final ImmutableList<Pattern> FORMS =
      TIMES.stream()
          .flatMap(time -> Stream.of(PRIORITY + time, time))
          .map(Pattern::compile)
          .collect(ImmutableList.toImmutableList());

  /** A time that ends before its seconds, or in its fraction or its zone. */
  private static final Pattern ONLY_A_TIME =
      Pattern.compile(".{0,40}?\\d\\d:\\d\\d:(?:\\d\\d[-+.][-+.:\\d]*+)?");

  /** How rsyslog writes a tab or a newline. */
  private static final Pattern ESCAPE = Pattern.compile("#01[12]");

  private static final Pattern QUOTED_VALUE =
      Pattern.compile("=\"(?:[^\"\\\\]++|\\\\.)*+\"(?=[ ,]|$)");

  /** A time of any form, a host and a program's tag. */
  private static final Pattern ANY_HEADER =
      Pattern.compile(
          "(?:[A-Z][a-z]{2} [ \\d]\\d |\\d{4}-\\d\\d-\\d\\dT)"
              + CLOCK
              + "\\S{0,16}+ [\\w.-]{1,255}+ [\\w./\\[\\]-]{1,80}+: ");

  /** No time with its priority is longer. */
  private static final int LONGEST_TIME = 30;

  /** A name or an address. A tag ends in a colon, and a counter has only digits. */
  private static final Pattern HOST =
      Pattern.compile(
          " ++(?!\\d++ |last message )(\\w[\\w.-]{0,254}+|[\\p{XDigit}:]{3,39}+(?<!:))(?= )");

  private SyslogHeaders() {}

  /** Returns the host of a line's header, or of the one that a relay has put its own before. */
  static String host(String line) {
    Matcher host = HOST.matcher(line);
    int time = endOfTime(line);
    if (time == 0 || !host.region(time, line.length()).lookingAt()) {
      return "";
    }
    String outer = host.group(1);
    int next = host.end() + 1;
    if (nextClock(line, next, Math.min(line.length(), next + LONGEST_TIME)) < 0) {
      return outer;
    }
    int inner = SyslogTime.end(line.substring(next));
    return inner > 0 && host.region(next + inner, line.length()).lookingAt()
        ? host.group(1)
        : outer;
  }

  /**
   * A lower-case word is no part of a time, unless it is AM or PM. That spares most lines a
   * pattern.
   */
  private static int endOfTime(String line) {
    int clock = nextClock(line, 0, Math.min(line.length(), LONGEST_TIME));
    int space = clock < 0 ? -1 : line.indexOf(' ', clock);
    if (space < 0 || space + 3 > line.length()) {
      return SyslogTime.end(line);
    }
    char first = line.charAt(space + 1);
    boolean mayBeAHalf =
        (first == 'a' || first == 'p') && "m.".indexOf(line.charAt(space + 2)) >= 0;
    return Ascii.isLowerCase(first) && !mayBeAHalf ? space : SyslogTime.end(line);
  }

  /** Returns where a second line begins before the given place, or -1. */
  static int before(String line, int end) {
    int start = next(line, 1, end);
    if (start < 0) {
      return afterACutTime(line, end);
    }
    while (start > 0 && !followsACut(line, start)) {
      start = next(line, start + 1, end);
    }
    return start;
  }

  /**
   * A relay may put any words of its own before the header that it was sent. But it does not run
   * them into that header.
   */
  private static boolean followsACut(String line, int start) {
    boolean escaped = ESCAPE.matcher(line).region(Math.max(0, start - 4), start).matches();
    return (Character.isLetterOrDigit(line.charAt(start - 1)) && !escaped)
        || ONLY_A_TIME.matcher(line).region(0, start).matches();
  }

  /** Returns where any program's line begins after the given place, outside quotes, or -1. */
  static int after(String line, int from) {
    return anyHeader(line, from) < 0
        ? -1
        : anyHeader(
            QUOTED_VALUE.matcher(line).replaceAll(value -> "=".repeat(value.group().length())),
            from);
  }

  private static int anyHeader(String line, int from) {
    int earliest = earliestHeader(line, from, line.length());
    if (earliest < 0) {
      return -1;
    }
    Matcher any = ANY_HEADER.matcher(line);
    int own = next(line, earliest, line.length());
    return own < 0 && any.find(earliest) ? any.start() : own;
  }

  /** Returns where the line's own form of header comes again between two places, or -1. */
  static int next(String line, int from, int to) {
    int earliest = earliestHeader(line, Math.max(from, nextClock(line, 0, to) + 1), to);
    if (earliest < 0) {
      return -1;
    }
    for (Pattern form : FORMS) {
      Matcher header = form.matcher(line);
      if (header.lookingAt()) {
        return header.region(earliest, to).find() ? header.start() : -1;
      }
    }
    return -1;
  }

  /** Most lines have no further time of day, which is far cheaper to seek than a pattern is. */
  private static int earliestHeader(String line, int from, int to) {
    int clock = nextClock(line, from, to);
    return clock < 0 ? -1 : Math.max(from, clock - LONGEST_TIME);
  }

  /** Returns the first colon of what may be a time of day, or -1. */
  private static int nextClock(String line, int from, int to) {
    for (int colon = line.indexOf(':', Math.max(from, 3));
        colon >= 0 && colon + 3 < to;
        colon = line.indexOf(':', colon + 1)) {
      char before = line.charAt(colon - 3);
      if ((before == ' ' || before == 'T') && line.charAt(colon + 3) == ':') {
        return colon;
      }
    }
    return -1;
  }

  @SuppressWarnings("JdkObsolete") // hitEnd() says whether more input could make a match.
  private static int afterACutTime(String line, int end) {
    if (ANY_FORM.matcher(line).lookingAt()) {
      return -1;
    }
    for (int start = 1; start < Math.min(end, LONGEST_TIME); start++) {
      for (Pattern form : FORMS) {
        Matcher piece = form.matcher(line).region(0, start);
        if (!piece.lookingAt()
            && piece.hitEnd()
            && form.matcher(line).region(start, end).lookingAt()) {
          return start;
        }
      }
    }
    return -1;
  }
}
