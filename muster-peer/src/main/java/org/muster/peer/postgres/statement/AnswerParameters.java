package org.muster.peer.postgres.statement;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.sql.lists.AnswerReferences;
import org.muster.sql.syntax.Lexeme;

/**
 * The IDs that one execution of a statement gave to {@code muster_answer($1)}.
 *
 * <p>Without them the answers' columns cannot be known. If the statement's columns or parameters
 * then turn out to differ from what was described, its execution tells the driver to prepare it
 * again, and it is described with these IDs.
 */
public final class AnswerParameters {
  public static final AnswerParameters NONE = new AnswerParameters(HashCode.fromInt(0), Map.of());

  private final HashCode digest;
  private final Map<Integer, String> literalsByPlace;

  private AnswerParameters(HashCode digest, Map<Integer, String> literalsByPlace) {
    this.digest = digest;
    this.literalsByPlace = literalsByPlace;
  }

  static AnswerParameters of(SqlText statement, List<@Nullable String> values) {
    Map<Integer, String> literals = new TreeMap<>();
    for (int place : placesIn(statement)) {
      literals.put(
          place, ParameterLiterals.of(0, values.get(Integer.parseInt(statement.value(place)) - 1)));
    }
    return literals.isEmpty() ? NONE : new AnswerParameters(digestOf(statement), literals);
  }

  /** What is found out about a statement, unless that fails and the statement lacks an ID. */
  public static <T> Optional<T> ifPossibleWithout(
      SqlText statement, ScopedValue.CallableOp<T, SqlError> finding) throws SqlError {
    try {
      return Optional.of(finding.call());
    } catch (SqlError error) {
      if (areIn(statement)) {
        return Optional.empty();
      }
      throw error;
    }
  }

  static boolean areIn(SqlText statement) {
    return placesIn(statement).length > 0;
  }

  public boolean isEmpty() {
    return literalsByPlace.isEmpty();
  }

  /** The statement with the IDs written out, if it is the one to which they were given. */
  public SqlText writeInto(SqlText statement) {
    if (isEmpty() || !digest.equals(digestOf(statement))) {
      return statement;
    }
    SqlText.Edit edit = statement.edit();
    literalsByPlace.forEach((place, literal) -> edit.replace(place, place + 1, literal));
    return edit.result();
  }

  /**
   * Whether the parameters, given these IDs, have the types to which the driver has converted their
   * values. A text is not converted, so it suits any type.
   */
  public boolean confirm(
      SqlText statement, List<Integer> declared, List<Integer> described, Interpreter interpreter)
      throws SqlError {
    int[] converted =
        IntStream.range(0, declared.size())
            .filter(
                index ->
                    declared.get(index) == 0
                        && ParameterLiterals.castOf(described.get(index)).isPresent())
            .toArray();
    if (isEmpty() || converted.length == 0) {
      return true;
    }
    List<Integer> actual = interpreter.describeParameters(writeInto(statement), declared);
    return IntStream.of(converted)
        .allMatch(
            index ->
                ParameterLiterals.castOf(described.get(index))
                    .equals(ParameterLiterals.castOf(actual.get(index))));
  }

  private static int[] placesIn(SqlText statement) {
    return IntStream.range(2, statement.size())
        .filter(place -> statement.kind(place) == Lexeme.Kind.PARAMETER)
        .filter(place -> statement.has(place - 2, AnswerReferences.FUNCTION, "("))
        .toArray();
  }

  private static HashCode digestOf(SqlText statement) {
    return Hashing.sha256().hashUnencodedChars(statement.toString());
  }
}
