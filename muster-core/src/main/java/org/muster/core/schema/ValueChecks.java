package org.muster.core.schema;

import com.google.common.base.Ascii;
import org.jspecify.annotations.Nullable;

/** Checks single values, and words its messages for whoever sent them. NULL passes every check. */
final class ValueChecks {
  private static final int MAX_TEXT_LENGTH = 65_535;

  private ValueChecks() {}

  static void checkRange(String column, @Nullable Integer value, int max) {
    if (value != null && (value < 0 || value > max)) {
      throw new IllegalArgumentException(column + ": " + value + " is not from 0 to " + max);
    }
  }

  static void checkCount(String column, long value) {
    if (value < 0) {
      throw new IllegalArgumentException(column + ": " + value + " is negative");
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
