package org.muster.peer.policy;

import org.muster.core.execution.Engine;
import org.muster.core.query.Problem;

/**
 * Error messages, which are a way for values to reach the asker: a failed cast quotes its input.
 */
final class Failures {
  private Failures() {}

  /** One of a few fixed sentences, in place of a message that may hold values from the logs. */
  static String censored(Problem problem) {
    return switch (problem) {
      case DIVISION_BY_ZERO -> "division by zero";
      case OUT_OF_RANGE -> "out of range";
      case INVALID_SYNTAX -> "invalid input syntax";
      case FAILED_CAST -> "a value is out of range for its cast, or cannot be read as that type";
      case INVALID_MASK -> "invalid mask length";
      case NOT_A_REAL_NUMBER -> "the result is not a real number";
      case SEVERAL_ROWS -> "more than one row returned by a subquery used as an expression";
      case TOO_MANY_DECIMALS ->
          "numerics with so many decimals cannot be added up; round them first";
      case TOO_LONG_TO_SORT -> "so long a numeric cannot be sorted; cast it to double precision";
      case UNKNOWN_DAYS -> "write justify_hours(x) in its place, or use extract(epoch FROM x)";
      case INVALID_PLAN -> "the plan is not valid";
      case TOO_COMPLEX -> "the query is too complex";
      case TOO_MANY_ROWS_IN_ANSWER ->
          "the answer has more than 100,000 rows; add a LIMIT or a filter";
      case ANSWER_TOO_LARGE -> "the answer is larger than 48 MB";
      case ANSWER_TOO_LARGE_FOR_PEER -> Engine.TOO_LARGE_FOR_PEER;
      case TOO_MANY_ROWS_IN_STEP ->
          "one step of the query makes too many rows; filter or group more";
      case TOO_MUCH_TEXT -> "the query makes too much text; shorten it or add a filter";
      case PATTERN_TOO_LARGE -> "a pattern is too large";
      case OTHER_PROBLEM, UNRECOGNIZED ->
          "the question failed on the sites' data; the message is withheld, as it may quote them";
    };
  }
}
