package org.muster.sql.syntax;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a statement asks for. The parser has no tree for EXPLAIN, so that word is blanked out. */
public record Request(Kind kind, String query) {
  private static final Pattern EXPLAIN =
      Pattern.compile("(?i)explain\\b(\\s++analy[sz]e\\b|\\s*+\\(\\s*+analy[sz]e\\s*+\\))?");

  /** What is to be done with the query. */
  public enum Kind {
    RUN,
    EXPLAIN,
    EXPLAIN_ANALYZE
  }

  public static Request of(String sql) {
    int start =
        Lexeme.split(sql).stream()
            .filter(lexeme -> lexeme.kind() != Lexeme.Kind.BLANK)
            .mapToInt(Lexeme::start)
            .findFirst()
            .orElse(0);
    Matcher explain = EXPLAIN.matcher(sql).region(start, sql.length());
    if (!explain.lookingAt()) {
      return new Request(Kind.RUN, sql);
    }
    String query =
        sql.substring(0, start)
            + " ".repeat(explain.group().length())
            + sql.substring(explain.end());
    return new Request(explain.group(1) == null ? Kind.EXPLAIN : Kind.EXPLAIN_ANALYZE, query);
  }
}
