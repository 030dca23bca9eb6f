package org.muster.engine.text;

import com.google.common.collect.ImmutableSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.core.query.Problem;
import org.muster.engine.rows.QueryException;

/**
 * Measures a regular expression before it is compiled, which cannot be interrupted. A counted
 * repeat is compiled by copying, so a few nested ones would fill the heap.
 */
final class RegexSize {
  private static final int MOST_CHARACTERS = 400_000;
  private static final int MOST_INSTRUCTIONS = 100_000;
  private static final int MOST_DEPTH = 100;

  /** Each thread of a search keeps the bounds of every group. */
  private static final int MOST_INSTRUCTIONS_TIMES_GROUPS = 2_000_000;

  private static final String FLAGS = "(?s)";

  /** An escape by any other letter, or by a digit, may take in the characters that follow it. */
  private static final String ESCAPE = "\\\\[nrt\\W_]";

  /**
   * In brackets. The end of a range is one character, even if it looks like the start of a name.
   */
  private static final String MEMBER =
      "(?:\\[:\\^?+\\w{1,9}+:\\]|\\\\[dDsSwW]|(?:%1$s|[^\\\\])(?:-(?:%1$s|[^\\]\\\\]))?+)"
          .formatted(ESCAPE);

  /**
   * It must end each class where RE2/J does, or repeats could hide in one. A bracket that is never
   * closed is a token by itself, and is rejected.
   */
  private static final Pattern TOKEN =
      Pattern.compile(
          """
          \\[\\^?+%1$s(?:(?!\\])%1$s)*+\\]
          |%2$s|\\\\[dDsSwW]
          |\\((?:\\?:?+)?+
          |\\{(?<least>\\d{1,4}+)(?:,(?<most>\\d{1,4}+)?+)?+\\}
          |."""
              .formatted(MEMBER, ESCAPE),
          Pattern.COMMENTS | Pattern.DOTALL);

  /**
   * What begins flags, another escape or an open class. The planner writes none of the first two,
   * and some are slow to compile.
   */
  private static final ImmutableSet<String> UNSUPPORTED = ImmutableSet.of("(?", "\\", "[");

  private RegexSize() {}

  /** About how many instructions it has. Throws {@link QueryException} if it is too large. */
  static int of(String pattern) {
    check(pattern.length() <= MOST_CHARACTERS);
    Deque<Long> sizesBeforeGroups = new ArrayDeque<>();
    long size = 0;
    long lastItem = 0;
    long groups = 0;
    Matcher token = TOKEN.matcher(pattern);
    token.region(pattern.startsWith(FLAGS) ? FLAGS.length() : 0, pattern.length());
    while (token.find()) {
      String text = token.group();
      if (UNSUPPORTED.contains(text)) {
        throw new QueryException("invalid regular expression: unsupported or unfinished " + text);
      }
      if (text.startsWith("(")) {
        groups += text.length() == 1 ? 1 : 0;
        sizesBeforeGroups.push(size++);
      } else if (text.equals(")") && !sizesBeforeGroups.isEmpty()) {
        lastItem = ++size - sizesBeforeGroups.pop();
      } else if (token.group("least") != null) {
        int copies = Integer.parseInt(token.group(token.group("most") != null ? "most" : "least"));
        long added = (lastItem + 1) * copies;
        size += added;
        lastItem += added;
      } else {
        size++;
        lastItem = "*+?".contains(text) ? lastItem + 1 : 1;
      }
      check(size <= MOST_INSTRUCTIONS && sizesBeforeGroups.size() <= MOST_DEPTH);
    }
    check(size * groups <= MOST_INSTRUCTIONS_TIMES_GROUPS);
    return (int) size;
  }

  private static void check(boolean withinLimit) {
    if (!withinLimit) {
      throw new QueryException(Problem.PATTERN_TOO_LARGE, Texts.PATTERN_TOO_LARGE);
    }
  }
}
