package org.muster.engine.text;

/**
 * Finds one text in others, in linear time, by the method of Knuth, Morris and Pratt. {@link
 * String#indexOf} can take the product of the two lengths, so it is given only short texts to find.
 */
final class TextSearch {
  private static final int LONGEST_PLAIN = 32;

  private final String sought;

  /** For each prefix, the length of the longest shorter prefix with which it ends. */
  private final int[] borders;

  TextSearch(String sought) {
    this.sought = sought;
    borders = new int[sought.length() > LONGEST_PLAIN ? sought.length() : 0];
    for (int end = 1; end < borders.length; end++) {
      borders[end] = extend(borders[end - 1], sought.charAt(end));
    }
  }

  /** The index of the first occurrence that starts at or after {@code from}, or -1. */
  int in(String text, int from) {
    if (borders.length == 0) {
      return text.indexOf(sought, from);
    }
    int matched = 0;
    for (int at = from; at < text.length(); at++) {
      matched = extend(matched, text.charAt(at));
      if (matched == sought.length()) {
        return at + 1 - matched;
      }
    }
    return -1;
  }

  private int extend(int matched, char next) {
    int length = matched;
    while (length > 0 && sought.charAt(length) != next) {
      length = borders[length - 1];
    }
    return sought.charAt(length) == next ? length + 1 : 0;
  }
}
