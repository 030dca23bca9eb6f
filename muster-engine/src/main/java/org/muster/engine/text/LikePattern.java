package org.muster.engine.text;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.muster.core.query.Problem;
import org.muster.engine.rows.QueryException;

/**
 * A pattern of LIKE, which is matched in linear time and without recursion.
 *
 * <p>The percent signs cut a pattern into pieces of fixed lengths. The first piece must begin the
 * text, and the last must end it. Each of the others is taken where it first occurs, since a later
 * place could only leave less text for the rest. So no choice is ever undone.
 */
final class LikePattern {
  private static final int ANY_CHARACTER = -1;
  private static final int ANY_TEXT = -2;

  /** The search for a piece with underscores takes a step for every 64 of its characters. */
  private static final int LONGEST_PIECE_WITH_UNDERSCORES = 4096;

  /** Code points, and the two wildcards. */
  private final int[] symbols;

  private final int firstPercent;
  private final int lastPercent;

  /** As in PostgreSQL, this is an error only for a text that gets as far as the escape. */
  private final boolean endsWithEscape;

  /** The escape is one character, or is empty if the pattern has none. */
  LikePattern(String pattern, String escape) {
    if (escape.codePointCount(0, escape.length()) > 1) {
      throw new QueryException("invalid escape string");
    }
    IntArrayList read = new IntArrayList();
    boolean escaped = false;
    for (int character : pattern.codePoints().toArray()) {
      if (escaped) {
        read.add(character);
        escaped = false;
      } else if (!escape.isEmpty() && character == escape.codePointAt(0)) {
        escaped = true;
      } else {
        read.add(character == '%' ? ANY_TEXT : character == '_' ? ANY_CHARACTER : character);
      }
    }
    endsWithEscape = escaped;
    if (endsWithEscape) {
      read.add(ANY_CHARACTER);
      read.add(ANY_TEXT);
    }
    symbols = read.toIntArray();
    firstPercent = read.indexOf(ANY_TEXT);
    lastPercent = read.lastIndexOf(ANY_TEXT);
  }

  boolean matches(String text) {
    boolean fits = fits(text);
    if (fits && endsWithEscape) {
      throw new QueryException("LIKE pattern must not end with escape character");
    }
    return fits;
  }

  private boolean fits(String text) {
    if (firstPercent < 0) {
      return endOfPieceAt(0, symbols.length, text, 0) == text.length();
    }
    int at = endOfPieceAt(0, firstPercent, text, 0);
    for (int start = firstPercent + 1; at >= 0 && start <= lastPercent; ) {
      int end = start;
      while (symbols[end] != ANY_TEXT) {
        end++;
      }
      at = endOfFirstOccurrence(start, end, text, at);
      start = end + 1;
    }
    int lastLength = symbols.length - lastPercent - 1;
    if (at < 0 || text.codePointCount(at, text.length()) < lastLength) {
      return false;
    }
    int lastStart = text.offsetByCodePoints(text.length(), -lastLength);
    return endOfPieceAt(lastPercent + 1, symbols.length, text, lastStart) >= 0;
  }

  /** The index in the text at which the piece ends, or -1 if it does not begin at {@code from}. */
  private int endOfPieceAt(int start, int end, String text, int from) {
    int at = from;
    for (int next = start; next < end; next++) {
      if (at == text.length()
          || (symbols[next] != ANY_CHARACTER && symbols[next] != text.codePointAt(at))) {
        return -1;
      }
      at += Character.charCount(text.codePointAt(at));
    }
    return at;
  }

  private int endOfFirstOccurrence(int start, int end, String text, int from) {
    if (end - start > text.length() - from) {
      return -1;
    }
    if (Arrays.stream(symbols, start, end).anyMatch(symbol -> symbol == ANY_CHARACTER)) {
      return searchWithUnderscores(Arrays.copyOfRange(symbols, start, end), text, from);
    }
    String piece = new String(symbols, start, end - start);
    int found = new TextSearch(piece).in(text, from);
    return found < 0 ? -1 : found + piece.length();
  }

  /** The shift-and method: bit n of the state says that the last n + 1 characters fit the piece. */
  private static int searchWithUnderscores(int[] piece, String text, int from) {
    if (piece.length > LONGEST_PIECE_WITH_UNDERSCORES) {
      throw new QueryException(Problem.PATTERN_TOO_LARGE, Texts.PATTERN_TOO_LARGE);
    }
    int words = Math.ceilDiv(piece.length, Long.SIZE);
    Int2ObjectMap<long[]> places = new Int2ObjectOpenHashMap<>();
    places.defaultReturnValue(new long[words]);
    for (int place = 0; place < piece.length; place++) {
      places.computeIfAbsent(piece[place], _ -> new long[words])[place / Long.SIZE] |= 1L << place;
    }
    long[] underscores = places.get(ANY_CHARACTER);
    long[] state = new long[words];
    for (int at = from; at < text.length(); ) {
      int character = text.codePointAt(at);
      at += Character.charCount(character);
      long[] fitting = places.get(character);
      long carry = 1;
      for (int word = 0; word < words; word++) {
        long before = state[word];
        state[word] = (before << 1 | carry) & (fitting[word] | underscores[word]);
        carry = before >>> (Long.SIZE - 1);
      }
      if ((state[words - 1] & 1L << (piece.length - 1)) != 0) {
        return at;
      }
    }
    return -1;
  }
}
