package org.muster.peer.postgres.statement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.SqlError.State;
import org.muster.peer.postgres.wire.ValueType;
import org.muster.sql.syntax.Lexeme.Kind;

/**
 * Gives a type to each parameter that has none and is used more than once. A quoted literal takes
 * its type from its own place, but PostgreSQL gives a parameter that of its first use everywhere.
 */
final class RepeatedParameters {
  /** The statement is planned once for each. */
  private static final int MOST_PROBES = 256;

  /** It is also searched for each parameter's first use. */
  private static final long MOST_TOKENS_SEARCHED = 100_000_000;

  private RepeatedParameters() {}

  /**
   * Returns the parameters' types, of which those that a first use decides have been replaced.
   *
   * @param literals a literal for every parameter, none of which has an offset
   */
  static List<Integer> decide(
      SqlText statement, List<Integer> types, List<String> literals, Critic critic)
      throws SqlError {
    List<Integer> decided = new ArrayList<>(types);
    List<String> typed = new ArrayList<>(literals);
    Optional<ValueType> expected = Optional.empty();
    int previous = -1;
    int probes = 0;
    for (Map.Entry<Integer, Integer> use : firstUses(statement, types).entrySet()) {
      int index = use.getKey();
      int number = use.getValue();
      if (index != previous + 2 || !isInListOfParameters(statement, previous, index)) {
        checkCount(++probes <= MOST_PROBES);
        SqlText.checkLength(statement.boundLength(typed));
        SqlText.Edit probed = statement.edit();
        probed.replace(index, index + 1, " " + Critic.PROBE + " ");
        expected = critic.typeOfProbe(probed.result().bind(typed));
      }
      previous = index;
      Optional<ValueType> type = expected;
      if (type.equals(Optional.of(ValueType.TIMESTAMP))) {
        type = TimeOffsets.typeOfTime(statement, number);
      }
      if (type.isPresent()) {
        decided.set(number - 1, type.get().oid());
        typed.set(number - 1, ParameterLiterals.typed(typed.get(number - 1), type.get().oid()));
      }
    }
    return decided;
  }

  /** Whether the two stand in {@code IN ($1, $2, ...)}, whose elements all have one type. */
  private static boolean isInListOfParameters(SqlText statement, int earlier, int later) {
    int first = earlier;
    while (statement.has(first - 1, ",") && statement.kind(first - 2) == Kind.PARAMETER) {
      first -= 2;
    }
    return statement.has(first - 2, "in", "(")
        && statement.has(earlier + 1, ",")
        && (statement.has(later + 1, ",") || statement.has(later + 1, ")"));
  }

  private static void checkCount(boolean isWithinLimit) throws SqlError {
    if (!isWithinLimit) {
      throw new SqlError(
          State.OVER_LIMIT,
          "Too many parameters without a type are used more than once. Send their types, or an array.");
    }
  }

  /** The number of each such parameter, by the index of its first use. */
  private static SortedMap<Integer, Integer> firstUses(SqlText statement, List<Integer> types)
      throws SqlError {
    Multiset<Integer> uses = HashMultiset.create();
    for (int index = 0; index < statement.size(); index++) {
      if (statement.kind(index) == Kind.PARAMETER) {
        uses.add(Integer.parseInt(statement.value(index)));
      }
    }
    List<Integer> repeated =
        uses.elementSet().stream()
            .filter(number -> uses.count(number) > 1 && types.get(number - 1) == 0)
            .toList();
    checkCount((long) repeated.size() * statement.size() <= MOST_TOKENS_SEARCHED);
    SortedMap<Integer, Integer> byUse = new TreeMap<>();
    repeated.forEach(number -> byUse.put(FirstUse.of(statement, number), number));
    return byUse;
  }
}
