package org.muster.engine.duckdb.sql;

import java.util.List;
import java.util.stream.Collectors;

/**
 * Guards the operators that can multiply a text's length. DuckDB builds two thousand results at a
 * time, outside its limit on memory, so one question could otherwise swell every peer of the pact.
 */
final class GrowingText {
  static final String REPEAT =
      "CASE WHEN strlen($1) * $2 > 10000 THEN error('repeat() gives at most 10,000 bytes')"
          + " ELSE repeat($1, $2) END";

  static final String REPLACE =
      replacing(
          "(strlen(whole) - strlen(replace(whole, $2, ''))) // greatest(1, strlen($2))"
              + " * (strlen($3) - strlen($2))",
          "replace(whole, $2, $3)");

  /** Each reference to a group, beyond the first, may copy the whole text. */
  private static final String COPIES =
      "(len(regexp_extract_all($3, '\\\\[0-9]')) - 1) * strlen(whole)";

  static final String REGEX_REPLACE =
      replacing("strlen($3) + " + COPIES, "regexp_replace(whole, $2, $3)");

  static final String REGEX_REPLACE_ALL =
      replacing(
          "len(regexp_extract_all(whole, $2)) * strlen($3) + " + COPIES,
          "regexp_replace(whole, $2, $3, 'g')");

  private GrowingText() {}

  /**
   * @param unbounded those of the parts whose length is not known to be modest
   */
  static String concatenation(String joined, List<Value> unbounded) {
    if (unbounded.size() < 2) {
      return joined;
    }
    String bytes =
        unbounded.stream()
            .map(part -> "strlen(" + part.sql() + ")")
            .collect(Collectors.joining(" + "));
    return "CASE WHEN %s > 100000 THEN error('computed texts are joined up to 100,000 bytes') ELSE %s END"
        .formatted(bytes, joined);
  }

  /**
   * Gives the first argument the name {@code whole}. An expression that repeated it, or passed it
   * to one of DuckDB's macros that do, would double at each step of a chain of calls.
   */
  static String once(String expression) {
    return "list_transform([$1], lambda whole: " + expression + ")[1]";
  }

  private static String replacing(String growth, String replaced) {
    return once(
        ("CASE WHEN (strlen(whole) + 1) * strlen($3) <= 10000 THEN %2$s"
                + " WHEN %1$s > 10000 THEN error('replacing adds at most 10,000 bytes to a text')"
                + " ELSE %2$s END")
            .formatted(growth, replaced));
  }
}
