package org.muster.peer.postgres.statement;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.ValueType;
import org.muster.sql.syntax.Lexeme.Kind;

/**
 * Deals with a parameter such as {@code 2027-01-04 14:00+01}. Drivers send times without a type,
 * and in the client's zone. This port calls its times timestamptz, so the offset counts, unless the
 * parameter is read as a date or a text, or is expressly a timestamp. Where it may meet a local
 * time, which PostgreSQL would compare it with as it is written, the planner is left to reject it.
 */
final class TimeOffsets {
  private static final Pattern WITH_OFFSET =
      Pattern.compile(
          "\\s*(\\d{4}-\\d\\d-\\d\\d(?:[ T]\\d\\d:\\d\\d[:.\\d]*+)?) ?[-+](?!00:?0{0,2}\\s*$)\\d\\d(?::?\\d\\d)?\\s*");

  /** These are matched against the words and symbols around a parameter, which is written as $. */
  private static final Pattern BESIDE_STORED_TIME =
      Pattern.compile(
          "\\b(ts|added_at) (([<>=!] ?)+|(not )?between )\\$(?! (:|at ))"
              + "|\\$ ([<>=!] ?)+(\\S+ \\. )?(ts|added_at)\\b(?! (:|at ))");

  /** Without one of these, or a subquery, nothing but a table can have a column named ts. */
  private static final List<String> MAKERS_OF_COLUMNS =
      List.of("values", "unnest", "generate_series");

  private static final int NEARBY_TOKENS = 6;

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
    return isTimestamp(statement, castOfFirstUse(statement, number));
  }

  /** The index of the type to which that use is cast, or one beyond the statement. */
  private static int castOfFirstUse(SqlText statement, int number) {
    int first = FirstUse.of(statement, number);
    int last = first;
    while (statement.has(first - 1, "(") && statement.has(last + 1, ")")) {
      first--;
      last++;
    }
    int type = last + (statement.has(last + 1, ":", ":") ? 3 : 2);
    boolean isCast = statement.has(last + 1, ":", ":") || statement.has(first - 2, "cast", "(");
    return isCast ? type : statement.size();
  }

  private static boolean isTimestamp(SqlText statement, int index) {
    return statement.has(index, "timestamp") && !statement.has(index + 1, "with");
  }

  static boolean hasLocalTimes(SqlText statement) {
    return statement.find("at", "time", "zone") >= 0
        || statement.find("timezone", "(") >= 0
        || statement.find("localtimestamp") >= 0
        || mayAddIntervalToDate(statement)
        || IntStream.range(0, statement.size()).anyMatch(index -> isTimestamp(statement, index));
  }

  /** In PostgreSQL, that gives a time without a zone. */
  private static boolean mayAddIntervalToDate(SqlText statement) {
    boolean hasInterval = statement.find("interval") >= 0 || statement.find("make_interval") >= 0;
    return IntStream.range(0, statement.size())
        .filter(index -> givesDate(statement, index))
        .anyMatch(
            index ->
                hasInterval
                    || statement.has(index + 1, "+", "(")
                    || statement.has(index + 1, "-", "("));
  }

  /** The word date is also a common name for a column. */
  private static boolean givesDate(SqlText statement, int index) {
    if (!statement.has(index, "date")) {
      return statement.has(index, "current_date");
    }
    return statement.has(index - 1, ":")
        || statement.has(index - 2, "pg_catalog", ".")
        || statement.kind(index + 1) == Kind.STRING
        || statement.has(index + 1, "(")
        || (statement.has(index - 1, "as")
            && Stream.of(")", "[", "array").anyMatch(next -> statement.has(index + 1, next)));
  }

  /** Whether its first use compares it with a table's column, whose name nothing else has taken. */
  private static boolean isBesideStoredTime(SqlText statement, int number) {
    int use = FirstUse.of(statement, number);
    int start = startOfComparand(statement, use);
    String nearby =
        IntStream.concat(
                IntStream.range(start - NEARBY_TOKENS, start),
                IntStream.rangeClosed(use, use + NEARBY_TOKENS))
            .mapToObj(index -> index == use ? "$" : statement.value(index))
            .collect(Collectors.joining(" "));
    return BESIDE_STORED_TIME.matcher(nearby).find()
        && Stream.of("ts", "added_at").allMatch(name -> statement.find("as", name) < 0);
  }

  /** That is the parameter itself, or the lower bound of a BETWEEN whose upper bound it is. */
  private static int startOfComparand(SqlText statement, int use) {
    if (!statement.has(use - 1, "and")) {
      return use;
    }
    int depth = statement.token(use).depth();
    for (int index = use - 2; index >= 0; index--) {
      if (statement.token(index).depth() > depth) {
        continue;
      }
      if (statement.has(index, "between")) {
        return index + 1;
      }
      if (statement.has(index, "and")
          || statement.has(index, "when")
          || statement.token(index).depth() < depth) {
        break;
      }
    }
    return use;
  }

  /** The type of a parameter that is first read as a time, if the statement makes that plain. */
  static Optional<ValueType> typeOfTime(SqlText statement, int number) {
    int cast = castOfFirstUse(statement, number);
    if (statement.has(cast, "timestamptz") || statement.has(cast, "timestamp", "with")) {
      return Optional.of(ValueType.INSTANT);
    }
    int use = FirstUse.of(statement, number);
    if (statement.has(use + 1, "at", "time", "zone")
        || (statement.has(use - 4, "timezone", "(")
            && statement.has(use - 1, ",", statement.value(use), ")"))) {
      return Optional.of(ValueType.INSTANT);
    }
    boolean isPlain =
        isTimestamp(statement, cast)
            || (isBesideStoredTime(statement, number) && readsOnlyTables(statement));
    return isPlain ? Optional.of(ValueType.TIMESTAMP) : Optional.empty();
  }

  private static boolean readsOnlyTables(SqlText statement) {
    return IntStream.range(0, statement.size())
                .filter(index -> statement.has(index, "select"))
                .count()
            == 1
        && MAKERS_OF_COLUMNS.stream().allMatch(word -> statement.find(word) < 0);
  }

  /**
   * Whether the statement reads the parameter as a time.
   *
   * @param others a literal for every parameter, none of which has an offset
   */
  static boolean isReadAsTime(SqlText statement, int number, List<String> others, Critic critic)
      throws SqlError {
    if (hasLocalTimes(statement) && !isBesideStoredTime(statement, number)) {
      return false;
    }
    List<String> literals = new ArrayList<>(others);
    literals.set(number - 1, Critic.PROBE);
    return critic.typeOfProbe(statement.bind(literals)).equals(Optional.of(ValueType.TIMESTAMP));
  }
}
