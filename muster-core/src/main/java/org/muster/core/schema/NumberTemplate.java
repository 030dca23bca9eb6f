package org.muster.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A template of PostgreSQL's {@code to_char} for numbers, such as {@code FM999,990.00}. A 9 is a
 * digit that may be left out, and a 0 is one that is always written.
 *
 * @param compact whether the template starts with FM, which drops padding and trailing zeros
 * @param whole the digits and commas before the point
 * @param fraction the digits after the point
 * @param suffix text that follows the number
 */
public record NumberTemplate(boolean compact, String whole, String fraction, String suffix) {
  private static final int MAX_LENGTH = 100;
  private static final Pattern SYNTAX =
      Pattern.compile("(FM)?([90](?:,?[90])*)(?:\\.([90]+))?( ?%)?");

  /** Throws {@link IllegalArgumentException} for a template that is not supported. */
  public static NumberTemplate parse(String text) {
    Matcher parts =
        SYNTAX.matcher(text.toUpperCase(Locale.ROOT).replace('G', ',').replace('D', '.'));
    checkArgument(
        text.length() <= MAX_LENGTH && !text.matches("(?s)(Fm|fM).*") && parts.matches(),
        "to_char of a number supports 9, 0, commas and a point, with FM before them and % after");
    return new NumberTemplate(
        parts.group(1) != null,
        parts.group(2),
        Objects.requireNonNullElse(parts.group(3), ""),
        Objects.requireNonNullElse(parts.group(4), ""));
  }

  /** A number that is too large for the template has # in place of every digit. */
  public String format(BigDecimal number) {
    BigDecimal rounded = number.setScale(fraction.length(), RoundingMode.HALF_UP);
    String digits =
        Strings.padStart(rounded.unscaledValue().abs().toString(), fraction.length(), '0');
    String before = digits.substring(0, digits.length() - fraction.length());
    String after = digits.substring(before.length());
    String places = whole.replace(",", "");
    if (before.length() > places.length()) {
      before = "#".repeat(places.length());
      after = "#".repeat(fraction.length());
    }
    if (compact) {
      after = CharMatcher.is('0').trimTrailingFrom(after);
      after = Strings.padEnd(after, fraction.lastIndexOf('0') + 1, '0');
    }
    int required = CharMatcher.is('9').trimLeadingFrom(places).length();
    before = Strings.padStart(before, Math.max(required, after.isEmpty() ? 1 : 0), '0');

    String signed = (rounded.signum() < 0 ? "-" : "") + withCommas(before);
    return (compact ? signed : Strings.padStart(signed, whole.length() + 1, ' '))
        + (fraction.isEmpty() ? "" : "." + after)
        + suffix;
  }

  private String withCommas(String digits) {
    StringBuilder reversed = new StringBuilder();
    int remaining = digits.length();
    for (int place = whole.length() - 1; remaining > 0; place--) {
      reversed.append(whole.charAt(place) == ',' ? ',' : digits.charAt(--remaining));
    }
    return reversed.reverse().toString();
  }
}
