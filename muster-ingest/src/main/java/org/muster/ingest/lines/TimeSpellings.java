package org.muster.ingest.lines;

import static java.util.Objects.requireNonNullElse;

import java.time.Instant;
import java.util.regex.Pattern;

/** Rewrites the rarer forms of a time in a line's header into those of syslog. */
final class TimeSpellings {
  /** A host's name may end in the time at which it was made. */
  private static final String OUTSIDE_A_NAME = "(?<![\\w.-])";

  private static final Pattern NUMERIC =
      Pattern.compile(
          OUTSIDE_A_NAME
              + "(20\\d\\d)[-/]?([01]\\d)[-/]?([0-3]\\d)[T ]?([0-2]\\d)[:.]?([0-5]\\d)"
              + "(?:[:.]?(?<second>[0-5]\\d)(?::?\\d{3,9})?)?+(?!:?\\d)");

  private static final Pattern UNIX =
      Pattern.compile(OUTSIDE_A_NAME + "(1[5-9]\\d{8})(?:\\d{3}){0,3}+(?:\\.\\d++)?+(?![\\w.-])");

  private static final Pattern DAY_FIRST =
      Pattern.compile("\\b(\\d\\d?)[- ]([A-Z][a-z]{2})[- ](20\\d\\d)(?= \\d\\d:)");

  /** As {@code dmesg -H} has it. */
  private static final Pattern MINUTE =
      Pattern.compile("\\[([A-Z][a-z]{2}) {0,2}(\\d\\d? \\d\\d:\\d\\d)]");

  private TimeSpellings() {}

  /** A time without seconds gets the middle of its minute. */
  static String usual(String header) {
    String text =
        NUMERIC
            .matcher(header)
            .replaceAll(time -> "$1-$2-$3 $4:$5:" + requireNonNullElse(time.group("second"), "30"));
    text =
        UNIX.matcher(text)
            .replaceAll(time -> Instant.ofEpochSecond(Long.parseLong(time.group(1))).toString());
    text = DAY_FIRST.matcher(text).replaceAll("$2 $1 $3");
    return MINUTE.matcher(text).replaceAll("[$1 $2:30]");
  }
}
