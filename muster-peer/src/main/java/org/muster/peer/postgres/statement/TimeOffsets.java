package org.muster.peer.postgres.statement;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.sql.syntax.Lexeme;

/**
 * Deals with a parameter such as {@code 2027-01-04 14:00+01}. Drivers send times without a type,
 * and in the client's zone. This port calls its times timestamptz, so the offset counts, unless the
 * parameter is read as a date or a text, or is expressly a timestamp.
 */
final class TimeOffsets {
  private static final Pattern WITH_OFFSET =
      Pattern.compile(
          "\\s*(\\d{4}-\\d\\d-\\d\\d(?:[ T]\\d\\d:\\d\\d[:.\\d]*+)?) ?[-+](?!00:?0{0,2}\\s*$)\\d\\d(?::?\\d\\d)?\\s*");

  /** No type can read this, so the planner's objection to it names the type that it expects. */
  private static final String PROBE = "'parameter under test'";

  /** Plans a statement without asking it, and gives the objection to it, if there is one. */
  interface Critic {
    Optional<String> objectionTo(SqlText statement) throws SqlError;
  }

  private TimeOffsets() {}

  static boolean hasOffset(String text) {
    return WITH_OFFSET.matcher(text).matches();
  }

  /** PostgreSQL ignores the offset of what it reads as a timestamp. */
  static String withoutOffset(String text) {
    return hasOffset(text) ? WITH_OFFSET.matcher(text).replaceFirst("$1") : text;
  }

  /** Whether the first use of the parameter, which decides its type, casts it to timestamp. */
  static boolean isCastToTimestamp(SqlText statement, int number) {
    for (int index = 0; index < statement.size(); index++) {
      if (statement.kind(index) == Lexeme.Kind.PARAMETER
          && statement.value(index).equals(Integer.toString(number))) {
        int first = index;
        int last = index;
        while (statement.has(first - 1, "(") && statement.has(last + 1, ")")) {
          first--;
          last++;
        }
        int type = last + (statement.has(last + 1, ":", ":") ? 3 : 2);
        boolean isCast = statement.has(last + 1, ":", ":") || statement.has(first - 2, "cast", "(");
        return isCast && statement.has(type, "timestamp") && !statement.has(type + 1, "with");
      }
    }
    return false;
  }

  /**
   * Whether the statement reads the parameter as a time.
   *
   * @param others a literal for every parameter, none of which has an offset
   */
  static boolean isReadAsTime(SqlText statement, int number, List<String> others, Critic critic)
      throws SqlError {
    List<String> literals = new ArrayList<>(others);
    literals.set(number - 1, PROBE);
    return critic
        .objectionTo(statement.bind(literals))
        .filter(objection -> objection.contains(PROBE + " is not a valid timestamp"))
        .isPresent();
  }
}
