package org.muster.sql.functions;

import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;

/** LIKE, and the regular expressions that mean the same to PostgreSQL and to the engine. */
public final class PatternFunctions {
  private static final int MAX_GROUP = 9;
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)");

  private static final Pattern GROUP_REFERENCE = Pattern.compile("\\\\[1-9]");

  private PatternFunctions() {}

  static void addTo(Functions functions) {
    functions.add("~~ like_escape", 2, 3, call -> like(call, false));
    functions.add("!~~ not_like_escape", 2, 3, call -> Terms.not(like(call, false)));
    functions.add("~~* ilike_escape", 2, 3, call -> like(call, true));
    functions.add("!~~* not_ilike_escape", 2, 3, call -> Terms.not(like(call, true)));
    // The first is the parser's name for the operator ~ between two operands.
    functions.add("regexp_full_match regexp_like", 2, call -> matches(call, false));
    functions.add("!~", 2, call -> Terms.not(matches(call, false)));
    functions.add("~*", 2, call -> matches(call, true));
    functions.add("!~*", 2, call -> Terms.not(matches(call, true)));
    functions.add("~", 1, NumberFunctions::complement);
    functions.add("regexp_replace", 3, 4, PatternFunctions::replace);
  }

  /** substring(text FROM pattern): the first group if there is one, and otherwise the match. */
  static Term extract(Arguments call) {
    return captured(call, 1, false);
  }

  /** {@code (regexp_match(text, pattern [, flags]))[position]}. */
  public static Term matchElement(Arguments call, long position) {
    if (call.size() < 2
        || call.size() > 3
        || (call.size() == 3 && !call.constantText(2, "").matches("i?"))) {
      throw new Rejection("regexp_match takes a text, a pattern, and perhaps the flag i");
    }
    return captured(call, position, call.size() == 3 && call.constantText(2, "").equals("i"));
  }

  /** The group at this position, counted from 1. A pattern without groups counts as one group. */
  private static Term captured(Arguments call, long position, boolean anyCase) {
    RegularExpression pattern = unambiguous(call, true);
    if (position < 1 || position > Math.max(1, pattern.groups())) {
      return Constant.nullOf(SqlType.TEXT);
    }
    if (position > MAX_GROUP) {
      throw new Rejection("only the first " + MAX_GROUP + " groups of a pattern can be read");
    }
    long group = pattern.groups() > 0 ? position : 0;
    Term part =
        Terms.compute(
            Operator.REGEX_EXTRACT,
            call.text(0),
            Constant.text(pattern.inRe2(anyCase)),
            Constant.integer(group));
    return Terms.onlyIf(matches(call, anyCase), part);
  }

  private static Term like(Arguments call, boolean anyCase) {
    String escape = call.size() > 2 ? call.constantText(2, "!") : "\\";
    if (!escape.matches("\\p{Punct}")) {
      throw new Rejection("ESCAPE takes one punctuation mark");
    }
    UnaryOperator<Term> fold = anyCase ? TextFunctions::lower : text -> text;
    return Terms.test(
        Operator.LIKE, fold.apply(call.text(0)), fold.apply(call.text(1)), Constant.text(escape));
  }

  private static Term matches(Arguments call, boolean anyCase) {
    String pattern = RegularExpression.of(call.constantText(1, "a")).inRe2(anyCase);
    return Terms.test(Operator.REGEX_MATCH, call.text(0), Constant.text(pattern));
  }

  private static Term replace(Arguments call) {
    String flags = call.size() > 3 ? call.constantText(3, "") : "";
    String replacement = call.constantText(2, "");
    if (!flags.matches("[gi]*") || !replacement.matches("(?s)(?:[^\\\\]++|\\\\[1-9&\\\\])*+")) {
      throw new Rejection(
          "regexp_replace supports the flags g and i, and \\1 to \\9 and \\& in the replacement");
    }
    RegularExpression pattern = unambiguous(call, GROUP_REFERENCE.matcher(replacement).find());
    if (flags.contains("g") && !replacement.isEmpty() && pattern.isAllOptional()) {
      // PostgreSQL finds an empty match right after another match, and the engine does not.
      throw new Rejection("with the flag g, the pattern must need a character; write + for *");
    }
    return Terms.compute(
        flags.contains("g") ? Operator.REGEX_REPLACE_ALL : Operator.REGEX_REPLACE,
        call.text(0),
        Constant.text(pattern.inRe2(flags.contains("i"))),
        Constant.text(ESCAPE.matcher(replacement).replaceAll(escape -> inRe2(escape, pattern))));
  }

  /** An escape in a replacement. A group that the pattern lacks stands for nothing. */
  private static String inRe2(MatchResult escape, RegularExpression pattern) {
    return Matcher.quoteReplacement(
        switch (escape.group(1)) {
          case "&" -> "\\0";
          case "\\" -> escape.group();
          default -> Integer.parseInt(escape.group(1)) > pattern.groups() ? "" : escape.group();
        });
  }

  /** PostgreSQL takes the longest of several possible matches, and the engine the first. */
  private static RegularExpression unambiguous(Arguments call, boolean readsGroups) {
    RegularExpression pattern = RegularExpression.of(call.constantText(1, "a"));
    if (pattern.hasChoice()) {
      throw new Rejection(
          "alternatives, optional groups and lazy repeats are supported only with ~; use CASE");
    }
    if (readsGroups && pattern.repeatsACapture()) {
      throw new Rejection(
          "the text of a repeated group is not supported; capture all the repeats, as in ((?:ab)+)");
    }
    return pattern;
  }
}
