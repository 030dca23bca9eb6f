package org.muster.peer.postgres.statement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.SqlError.State;
import org.muster.peer.postgres.wire.ValueType;
import org.muster.sql.syntax.Lexeme.Kind;

/**
 * Gives a type to each parameter that has none and is used more than once. A quoted literal takes
 * its type from its own place, but PostgreSQL gives a parameter that of its first use everywhere.
 * Where that type cannot be found, and may matter, the statement is rejected.
 */
final class RepeatedParameters {
  /** The statement is planned up to three times for each. */
  private static final int MOST_PROBES = 256;

  /** It is also searched for each parameter's first use. */
  private static final long MOST_TOKENS_SEARCHED = 100_000_000;

  private static final String ARRAY_PROBE = Critic.PROBE.replaceAll("'(.*)'", "'{$1}'");

  /** The planner objects to this wherever it reads it. */
  private static final String SURE_PROBE = "CAST(" + Critic.PROBE + " AS integer)";

  private final SqlText statement;
  private final Critic critic;
  private final List<Integer> types;
  private final List<String> literals;

  /** The numbers of the times that PostgreSQL may take for a timestamp or for a timestamptz. */
  private final List<Integer> mayHaveZones = new ArrayList<>();

  /** The number of a parameter whose first use the planner did not come to. */
  private OptionalInt unread = OptionalInt.empty();

  private RepeatedParameters(
      SqlText statement, List<Integer> types, List<String> literals, Critic critic) {
    this.statement = statement;
    this.critic = critic;
    this.types = new ArrayList<>(types);
    this.literals = new ArrayList<>(literals);
  }

  /**
   * Returns the parameters' types, of which those that a first use decides have been replaced.
   *
   * @param literals a literal for every parameter, none of which has an offset
   */
  static List<Integer> decide(
      SqlText statement, List<Integer> types, List<String> literals, Critic critic)
      throws SqlError {
    RepeatedParameters parameters = new RepeatedParameters(statement, types, literals, critic);
    parameters.typeEach();
    parameters.rejectDoubts();
    return parameters.types;
  }

  /** One parameter's type may depend on that of another, which has been read before it. */
  private void typeEach() throws SqlError {
    Optional<ValueType> expected = Optional.empty();
    int previous = -1;
    int probes = 0;
    for (int use : firstUses()) {
      if (use != previous + 2 || !isInListOfParameters(previous, use)) {
        checkCount(++probes <= MOST_PROBES);
        expected = expectedAt(use);
      }
      previous = use;
      if (expected.isPresent()) {
        int number = numberAt(use);
        int type = withZone(expected.get(), number).oid();
        types.set(number - 1, type);
        literals.set(number - 1, ParameterLiterals.typed(literals.get(number - 1), type));
      }
    }
  }

  /**
   * Text needs no type. Nor do other arrays than of times, since every use finds the same in them.
   */
  private Optional<ValueType> expectedAt(int use) throws SqlError {
    if (isCastToText(use)) {
      return Optional.empty();
    }
    Optional<String> objection = objectionWith(Critic.PROBE, use);
    Optional<ValueType> type = Critic.typeNamedIn(objection);
    if (type.isPresent()) {
      return type;
    }
    if (objection.equals(objectionWith(SURE_PROBE, use))) {
      unread = OptionalInt.of(numberAt(use));
    } else if (objection.isPresent()) {
      return Critic.typeNamedIn(objectionWith(ARRAY_PROBE, use))
          .map(
              element ->
                  switch (element) {
                    case DATE -> ValueType.DATE_ARRAY;
                    case TIMESTAMP -> ValueType.TIMESTAMP_ARRAY;
                    default -> null;
                  });
    }
    return Optional.empty();
  }

  private boolean isCastToText(int use) {
    return Stream.of("text", "varchar")
        .anyMatch(
            type ->
                statement.has(use + 1, ":", ":", type)
                    || (statement.has(use - 2, "cast", "(") && statement.has(use + 1, "as", type)));
  }

  /**
   * The planner has one type for times with a zone and without, so it cannot say which it expects.
   */
  private ValueType withZone(ValueType expected, int number) {
    if (expected == ValueType.TIMESTAMP_ARRAY) {
      return TimeOffsets.typeOfTime(statement, number).equals(Optional.of(ValueType.INSTANT))
          ? ValueType.INSTANT_ARRAY
          : expected;
    }
    if (expected != ValueType.TIMESTAMP) {
      return expected;
    }
    Optional<ValueType> plain = TimeOffsets.typeOfTime(statement, number);
    if (plain.isPresent()) {
      return plain.get();
    }
    mayHaveZones.add(number);
    // An offset must not be made to count where it may meet a local time.
    return TimeOffsets.hasLocalTimes(statement) ? ValueType.TIMESTAMP : ValueType.INSTANT;
  }

  /** A statement that has a fault of its own is left for the planner to reject. */
  private void rejectDoubts() throws SqlError {
    if ((unread.isEmpty() && mayHaveZones.isEmpty())
        || objectionTo(statement, literals).isPresent()) {
      return;
    }
    if (unread.isPresent()) {
      throw new SqlError(
          State.UNSUPPORTED,
          "The type of $%d cannot be told from its first use. Send its type, or remove any WITH query that nothing reads."
              .formatted(unread.getAsInt()));
    }
    // The planner cannot tell whether a coalesce has a zone, and objects wherever that matters.
    List<String> veiled = new ArrayList<>(literals);
    for (int number : mayHaveZones) {
      String zoned = ParameterLiterals.typed(literals.get(number - 1), ValueType.INSTANT.oid());
      veiled.set(number - 1, "coalesce(" + zoned + ")");
    }
    if (objectionTo(statement, veiled).isPresent()) {
      throw new SqlError(
          State.UNSUPPORTED,
          "Say whether %s has a zone: cast its first use to timestamptz or to timestamp."
              .formatted(
                  mayHaveZones.stream()
                      .map(number -> "$" + number)
                      .collect(Collectors.joining(" or "))));
    }
  }

  private Optional<String> objectionWith(String probe, int use) throws SqlError {
    SqlText.Edit probed = statement.edit();
    probed.replace(use, use + 1, " " + probe + " ");
    return objectionTo(probed.result(), literals);
  }

  private Optional<String> objectionTo(SqlText text, List<String> values) throws SqlError {
    SqlText.checkLength(text.boundLength(values));
    return critic.objectionTo(text.bind(values));
  }

  private int numberAt(int use) {
    return Integer.parseInt(statement.value(use));
  }

  /** Whether the two stand in {@code IN ($1, $2, ...)}, whose elements all have one type. */
  private boolean isInListOfParameters(int earlier, int later) {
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

  private List<Integer> firstUses() throws SqlError {
    Multiset<Integer> uses = HashMultiset.create();
    for (int index = 0; index < statement.size(); index++) {
      if (statement.kind(index) == Kind.PARAMETER) {
        uses.add(numberAt(index));
      }
    }
    Set<Integer> repeated =
        uses.elementSet().stream()
            .filter(number -> uses.count(number) > 1 && types.get(number - 1) == 0)
            .collect(Collectors.toSet());
    checkCount((long) repeated.size() * statement.size() <= MOST_TOKENS_SEARCHED);
    return repeated.isEmpty() ? List.of() : FirstUse.inReadingOrder(statement, repeated);
  }
}
