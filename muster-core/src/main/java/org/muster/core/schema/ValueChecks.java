package org.muster.core.schema;

import com.google.common.base.Ascii;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks single values, and words its messages for whoever sent them. NULL passes every check. */
final class ValueChecks {
  private static final int MAX_TEXT_LENGTH = 65_535;

  private ValueChecks() {}

  static void checkChoice(String column, String word, Set<String> choices) {
    if (!choices.contains(word)) {
      throw new IllegalArgumentException(column + ": " + quote(word) + " is not in " + choices);
    }
  }

  static void checkTime(String column, long millis) {
    if (millis < Timestamps.MIN_MILLIS || millis > Timestamps.MAX_MILLIS) {
      throw new IllegalArgumentException(column + ": the year is not from 1 to 9999");
    }
  }

  static void checkText(String column, @Nullable String text) {
    if (text != null && text.length() > MAX_TEXT_LENGTH) {
      throw new IllegalArgumentException(column + ": over " + MAX_TEXT_LENGTH + " characters");
    }
    if (text != null && text.indexOf('\0') >= 0) {
      throw new IllegalArgumentException(column + ": text must be UTF-8, without NUL");
    }
  }

  static String quote(String text) {
    return "'" + Ascii.truncate(text, 60, "...") + "'";
  }
}
