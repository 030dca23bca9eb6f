package org.muster.protocol.answers;

/**
 * The digits of a time such as {@code 2027-01-04T12:59:58.120Z} as one number, in which near times
 * are near. It knows no calendar, so the same digits always come back.
 */
final class TimeDigits {
  /** Each digit is the highest that its place may hold. */
  private static final String HIGHEST = "9999-19-39T29:59:59.999Z";

  private TimeDigits() {}

  /** Returns the number, or -1 if the text has another form. */
  static long pack(String text) {
    if (text.length() != HIGHEST.length()) {
      return -1;
    }
    long number = 0;
    for (int place = 0; place < text.length(); place++) {
      char given = text.charAt(place);
      char highest = HIGHEST.charAt(place);
      if (Character.isDigit(highest) && given >= '0' && given <= highest) {
        number = number * (highest - '0' + 1) + (given - '0');
      } else if (given != highest) {
        return -1;
      }
    }
    return number;
  }

  static String unpack(long number) {
    char[] text = HIGHEST.toCharArray();
    long rest = number;
    for (int place = text.length - 1; place >= 0; place--) {
      if (Character.isDigit(text[place])) {
        int radix = text[place] - '0' + 1;
        text[place] = (char) ('0' + rest % radix);
        rest /= radix;
      }
    }
    return new String(text);
  }
}
