package org.muster.sql.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;

/**
 * Respells a statement so that the parser cuts it into the same pieces as {@link Lexeme} does.
 *
 * <p>Before DuckDB parses, it replaces each Unicode space that it takes to be outside quotes with
 * one byte. That moves every later position. And it looks for quotes in a simple way of its own,
 * which knows neither block comments nor escapes. So it is given no such space outside quotes, no
 * comment and no escaped quote.
 */
final class PlainSpelling {
  private static final Pattern UNICODE_SPACE = Pattern.compile("[" + Lexeme.SPACES + "&&[^ ]]");
  private static final Pattern ESCAPE = Pattern.compile("\\\\.", Pattern.DOTALL);

  private PlainSpelling() {}

  /** The same statement, with every piece at the same byte offset. */
  static String of(String sql) {
    StringBuilder plain = new StringBuilder();
    boolean inEscapeString = false;
    for (Lexeme lexeme : Lexeme.split(sql)) {
      String text = lexeme.in(sql);
      if (lexeme.kind() == Lexeme.Kind.BLANK) {
        // A line break between two strings joins them.
        for (byte each : text.getBytes(UTF_8)) {
          plain.append(each == '\n' || each == '\r' ? (char) each : ' ');
        }
        continue;
      }
      boolean isString = lexeme.kind() == Lexeme.Kind.STRING;
      boolean hasEscapes = isString && !text.startsWith("'");
      if (inEscapeString && text.startsWith("'") && text.contains("\\")) {
        throw new Rejection(
            "a string that continues an E'...' string cannot hold a backslash; join the two with ||",
            SourceText.offset(sql, lexeme.start()));
      }
      inEscapeString = hasEscapes || (inEscapeString && isString);
      plain.append(hasEscapes ? withDoubledQuotes(text) : text);
    }
    return plain.toString();
  }

  static boolean hasUnicodeSpace(String text) {
    return UNICODE_SPACE.matcher(text).find();
  }

  private static String withDoubledQuotes(String string) {
    return ESCAPE.matcher(string).replaceAll(escape -> escape.group().equals("\\'") ? "''" : "$0");
  }
}
