package org.muster.data.sql.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableMap;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Makes up for what DuckDB's tree leaves out: whether a name was quoted, and a few spellings that
 * mean different things in PostgreSQL but give one tree, or none. Positions in the text are
 * preserved.
 */
record SourceText(String text, Map<Integer, String> operatorsByOffset) {
  private static final Set<Lexeme.Kind> QUOTED =
      EnumSet.of(
          Lexeme.Kind.STRING,
          Lexeme.Kind.DOLLAR_STRING,
          Lexeme.Kind.QUOTED_NAME,
          Lexeme.Kind.UNFINISHED);

  private static final String CAST_TO =
      "(?:::\\s*+|\\bas\\s++(?=[\\w ]++(?:\\([\\d, ]++\\))?\\s*+\\)))";

  private static final Map<Pattern, String> AMBIGUOUS =
      ImmutableMap.of(
          // The parser would read 0x12 as 0 with the alias x12.
          Pattern.compile("(?<![\\w$\\p{L}])\\d[\\d.]*+(?!e[-+]?\\d)[\\p{L}_]"),
          "a number must be decimal, and have a space before the next word",
          Pattern.compile("\\bsimilar\\s++to\\b"),
          "SIMILAR TO is not supported; use LIKE, or ~ with a regular expression",
          Pattern.compile(CAST_TO + "(?:real\\b|float4\\b|float\\s*+\\()"),
          "single precision is not supported; cast to double precision",
          Pattern.compile(
              CAST_TO
                  + "(?:(?:varchar|character\\s++varying)\\s*+\\(|(?:char|character)\\b(?!\\s++varying))"),
          "text types with a length are not supported; cast to text, or use left(text, n)",
          Pattern.compile("\\b(?:numeric|decimal)\\s*+\\(\\s*+18\\s*+,\\s*+3\\s*+\\)"),
          "numeric(18, 3) is not supported; use round(x, 3), or another precision");

  /** Operators that the parser refuses. One that it accepts, and that binds alike, stands in. */
  private static final Pattern UNPARSABLE =
      Pattern.compile(
          "#|(?:<<=?|>>=?|&&|!?~~?\\*?|\\b(?:not\\s++)?i?like)(?=\\s*+(?:any|all|some)\\s*+\\()");

  private static final Pattern EMPTY_SELECT =
      Pattern.compile("\\bexists\\s*+\\(\\s*+select(\\s)\\s*+from\\b");

  private static final Map<String, String> SYMBOLS =
      ImmutableMap.of(
          "like", "~~", "not like", "!~~", "ilike", "~~*", "not ilike", "!~~*", "~", "regexp_like");

  /** The text with everything outside quotes in lower case, as PostgreSQL reads it. */
  static SourceText of(String sql) {
    char[] folded = sql.toCharArray();
    char[] unquoted = sql.toCharArray();
    for (Lexeme lexeme : Lexeme.split(sql)) {
      if (lexeme.kind() == Lexeme.Kind.BLANK) {
        Arrays.fill(unquoted, lexeme.start(), lexeme.end(), ' ');
      } else if (QUOTED.contains(lexeme.kind())) {
        Arrays.fill(unquoted, lexeme.start(), lexeme.end(), '\0');
      }
    }
    for (int i = 0; i < unquoted.length; i++) {
      if (unquoted[i] >= 'A' && unquoted[i] <= 'Z') {
        unquoted[i] = Character.toLowerCase(unquoted[i]);
        folded[i] = unquoted[i];
      }
    }
    String code = new String(unquoted);
    AMBIGUOUS.forEach(
        (pattern, message) -> {
          Matcher found = pattern.matcher(code);
          if (found.find()) {
            throw new Rejection(message, offset(sql, found.start()));
          }
        });
    EMPTY_SELECT
        .matcher(code)
        .results()
        .mapToInt(empty -> empty.start(1))
        .filter(gap -> Character.isWhitespace(folded[gap]))
        .forEach(gap -> folded[gap] = '*');
    Map<Integer, String> operators = new HashMap<>();
    Matcher operator = UNPARSABLE.matcher(code);
    while (operator.find()) {
      String written = operator.group().replaceAll("\\s+", " ");
      operators.put(offset(sql, operator.start()), SYMBOLS.getOrDefault(written, written));
      Arrays.fill(folded, operator.start(), operator.end(), ' ');
      folded[operator.start()] = written.equals("#") ? '|' : '=';
    }
    return new SourceText(new String(folded), operators);
  }

  /** Puts the operators that were written in the place of their stand-ins. */
  void restoreOperators(JsonNode tree) {
    if (operatorsByOffset.isEmpty()) {
      return;
    }
    String operator = operatorsByOffset.get(tree.path("query_location").asInt(-1));
    if (operator != null && tree instanceof ObjectNode node) {
      node.put("function_name", operator);
    }
    tree.forEach(this::restoreOperators);
  }

  /** The parser counts bytes. */
  static int offset(String sql, int index) {
    return sql.substring(0, index).getBytes(UTF_8).length;
  }
}
