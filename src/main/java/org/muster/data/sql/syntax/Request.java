package org.muster.data.sql.syntax;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a statement asks for. The parser has no tree for EXPLAIN, so that word is blanked out. */
public record Request(Kind kind, String query) {
  private static final Pattern EXPLAIN =
      Pattern.compile(
          "(?is)(?:\\s|--[^\\n]*+|/\\*.*?\\*/)*+(explain\\b(\\s++analy[sz]e\\b|\\s*+\\(\\s*+analy[sz]e\\s*+\\))?)");

  /** What is to be done with the query. */
  public enum Kind {
    RUN,
    EXPLAIN,
    EXPLAIN_ANALYZE
  }

  public static Request of(String sql) {
    Matcher explain = EXPLAIN.matcher(sql);
    if (!explain.lookingAt()) {
      return new Request(Kind.RUN, sql);
    }
    String query =
        sql.substring(0, explain.start(1))
            + " ".repeat(explain.group(1).length())
            + sql.substring(explain.end());
    return new Request(explain.group(2) == null ? Kind.EXPLAIN : Kind.EXPLAIN_ANALYZE, query);
  }
}
