package org.muster.sql.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableMap;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The text that is given to the parser. It differs from the query's in that names outside quotes
 * are in lower case, and what the parser would refuse or discard is replaced by a stand-in of the
 * same length. A few spellings that the parser would read otherwise than PostgreSQL are rejected.
 *
 * @param details what to put back into the parser's tree
 * @param namesByStandIn the quoted names that have capital letters
 */
record SourceText(String text, LostDetails details, Map<String, String> namesByStandIn) {
  private static final Set<Lexeme.Kind> QUOTED =
      EnumSet.of(
          Lexeme.Kind.STRING,
          Lexeme.Kind.DOLLAR_STRING,
          Lexeme.Kind.QUOTED_NAME,
          Lexeme.Kind.UNFINISHED);

  private static final Map<Pattern, String> AMBIGUOUS =
      ImmutableMap.of(
          // The parser would read 0x12 as 0 with the alias x12.
          Pattern.compile("(?<![\\w$\\p{L}])\\d[\\d.]*+(?!e[-+]?\\d)[\\p{L}_]"),
          "a number must be decimal, and have a space before the next word",
          // The parser would read B'101' as the text 'b101'.
          Pattern.compile("\\b[bx]\\x00"),
          "bit strings are not supported; write a decimal number",
          // Even without recursion, the word changes which WITH query a name stands for.
          Pattern.compile("\\bwith\\s++recursive\\b"),
          "WITH RECURSIVE is not supported; write out each step as a join",
          Pattern.compile("\\bbetween\\s++symmetric\\b"),
          "BETWEEN SYMMETRIC is not supported; use least and greatest",
          Pattern.compile("\\bsimilar\\s++to\\b"),
          "SIMILAR TO is not supported; use LIKE, or ~ with a regular expression",
          // PostgreSQL would take the word for an alias, and the number for seconds.
          Pattern.compile(
              "\\binterval\\s*+\\x00++\\s*+(?:(?:second|minute|hour|day|month|year)s"
                  + "|(?:microsecond|millisecond|week|quarter|decade)s?|centur\\w++|millenni\\w++)\\b"),
          "put this unit inside the quotes, as in INTERVAL '15 minutes'");

  /** The parser reads count(t.*) as count(*). The column name _ stands in for the star. */
  private static final Pattern WHOLE_ROW =
      Pattern.compile(
          "\\(\\s*+(?:(?:distinct|all)\\b\\s*+)?((?:(?:[\\w$\\P{ASCII}]++|\\x00++)\\s*+\\.\\s*+)++)\\*");

  /** Operators that the parser refuses. One that it accepts, and that binds alike, stands in. */
  private static final Pattern UNPARSABLE =
      Pattern.compile(
          "#|(?:<<=?|>>=?|&&|!?~~?\\*?|\\b(?:not\\s++)?i?like)(?=\\s*+(?:any|all|some)\\s*+\\()");

  /** The operators that stand in for those, where the query itself has them. */
  private static final Pattern LIKE_A_STAND_IN =
      Pattern.compile("(?<![|<>!=])(?:\\|(?![|/])|=(?=\\s*+(?:any|all|some)\\s*+\\())");

  private static final Pattern EMPTY_SELECT =
      Pattern.compile("\\bexists\\s*+\\(\\s*+select(\\s)\\s*+from\\b");

  private static final Map<String, String> SYMBOLS =
      ImmutableMap.of(
          "like", "~~", "not like", "!~~", "ilike", "~~*", "not ilike", "!~~*", "~", "regexp_like");

  /**
   * The text with everything outside quotes in lower case, as PostgreSQL reads it.
   *
   * @param sql as {@link PlainSpelling} leaves it
   */
  static SourceText of(String sql) {
    WindowChains.reject(sql);
    char[] folded = sql.toCharArray();
    char[] unquoted = sql.toCharArray();
    Map<String, String> names = new HashMap<>();
    for (Lexeme lexeme : Lexeme.split(sql)) {
      if (lexeme.kind() == Lexeme.Kind.QUOTED_NAME) {
        hideCapitals(sql, lexeme, folded, names);
      }
      if (QUOTED.contains(lexeme.kind())) {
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
        .forEach(gap -> folded[gap] = '*');
    LostDetails details = new LostDetails(sql, code);
    for (MatchResult row : WHOLE_ROW.matcher(code).results().toList()) {
      details.addWholeRow(row.start(1));
      folded[row.end() - 1] = '_';
    }
    Matcher operator = UNPARSABLE.matcher(code);
    while (operator.find()) {
      String written = operator.group().replaceAll("\\s+", " ");
      details.addOperator(operator.start(), SYMBOLS.getOrDefault(written, written));
      Arrays.fill(folded, operator.start(), operator.end(), ' ');
      folded[operator.start()] = written.equals("#") ? '|' : '=';
    }
    LIKE_A_STAND_IN
        .matcher(code)
        .results()
        .forEach(real -> details.addLookalike(real.start(), real.group()));
    return new SourceText(new String(folded), details, names);
  }

  /** The parser's reply, with all that was taken from the text put back. */
  JsonNode restore(JsonNode reply) {
    details.restore(reply);
    return namesByStandIn.isEmpty() ? reply : Keywords.restore(reply, text, namesByStandIn);
  }

  /** An error message of the parser's, with the names as they were written. */
  String restore(String message) {
    String restored = message;
    for (Map.Entry<String, String> name : namesByStandIn.entrySet()) {
      restored = restored.replace(name.getKey(), name.getValue());
    }
    return restored;
  }

  /**
   * The parser ignores case even in quoted names, and would drop one key of {@code GROUP BY "A", a}
   * as a repetition. So a control character stands in for each capital letter.
   */
  private static void hideCapitals(
      String sql, Lexeme name, char[] text, Map<String, String> names) {
    int start = name.start() + 1;
    int end = name.end() - 1;
    for (int i = start; i < end; i++) {
      if (Ascii.isUpperCase(text[i])) {
        text[i] = (char) (text[i] - 'A' + 1);
      }
    }
    String written = sql.substring(start, end);
    String standIn = new String(text, start, end - start);
    if (CharMatcher.javaIsoControl().matchesAnyOf(standIn)) {
      String meant = written.replace("\"\"", "\"");
      String other = names.put(standIn.replace("\"\"", "\""), meant);
      if (other != null && !other.equals(meant)) {
        throw new Rejection("take the control characters out of the names", offset(sql, start));
      }
    }
  }

  /** The parser counts bytes. */
  static int offset(String sql, int index) {
    return sql.substring(0, index).getBytes(UTF_8).length;
  }
}
