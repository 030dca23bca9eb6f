package org.muster.ingest.progress;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Gives a shipped record the number under which its hash is indexed: the digits of the first time
 * in its text, as written. Any function of the text would find every repeat. This one finds them
 * cheaply, since few batches share a second. Stamps are stored, so it must never change.
 */
final class Stamps {
  static final long NONE = -1;

  private static final Pattern UNIX_TIME =
      Pattern.compile("(?<![\\w.])(?:1[6-9]|2\\d)\\d{8}(?=(?:\\d{3}){0,3}+(?!\\d))");

  private Stamps() {}

  static long of(String text) {
    for (int colon = text.indexOf(':', 2);
        colon >= 0 && colon + 6 <= text.length();
        colon = text.indexOf(':', colon + 1)) {
      if (isInATimeOfDay(text, colon)) {
        // This includes the last digit of the date, which tells a week's days apart.
        return digits(text, Math.max(0, colon - 4), colon + 6);
      }
    }
    Matcher unixTime = UNIX_TIME.matcher(text);
    return unixTime.find() ? digits(text, unixTime.start(), unixTime.end()) : NONE;
  }

  /** For a line without a time. Those in the same 64 KB of their files share a stamp. */
  static long ofOffset(long offset) {
    return NONE - 1 - (offset >>> 16);
  }

  /** A MAC address has further colons at the same intervals. */
  private static boolean isInATimeOfDay(String text, int firstColon) {
    return text.charAt(firstColon + 3) == ':'
        && !text.startsWith(":", firstColon - 3)
        && !(text.startsWith(":", firstColon + 6) && text.startsWith(":", firstColon + 9));
  }

  private static long digits(String text, int start, int end) {
    long number = 0;
    for (int i = start; i < end; i++) {
      int digit = text.charAt(i) - '0';
      number = digit < 0 || digit > 9 ? number : 10 * number + digit;
    }
    return number;
  }
}
