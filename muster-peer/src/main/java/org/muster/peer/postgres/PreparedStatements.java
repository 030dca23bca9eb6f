package org.muster.peer.postgres;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.peer.postgres.wire.Formats;
import org.muster.peer.postgres.wire.ResultColumn;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.SqlError.State;

/** One connection's prepared statements, within bounds. */
final class PreparedStatements {
  private static final int MOST_STATEMENTS = 1_024;
  private static final int MOST_PREPARED_CHARACTERS = 4 << 20;

  /**
   * A prepared statement. A parameter's type is 0 if the client left it open. The SQL is kept as
   * text, because its tokens take more memory.
   *
   * @param describedTypes the types, with those that the client was told for the open ones
   */
  record Prepared(
      String sql, List<Integer> types, List<Integer> describedTypes, Description description) {
    /** A binary value can only be read as what it was described as. Text says what it means. */
    List<Integer> typesIn(Formats formats) {
      return IntStream.range(0, types.size())
          .mapToObj(index -> (formats.isBinary(index) ? describedTypes : types).get(index))
          .toList();
    }
  }

  /**
   * The columns that the client was last told a statement has. Drivers keep that, and read later
   * results by it, but a statement that fetches stored answers has other columns each time.
   */
  static final class Description {
    private @Nullable HashCode digest;

    void set(List<ResultColumn> columns) {
      digest = digestOf(columns);
    }

    void check(List<ResultColumn> columns) throws SqlError {
      if (digest != null && !digest.equals(digestOf(columns))) {
        throw SqlError.changedColumns();
      }
    }

    private static HashCode digestOf(List<ResultColumn> columns) {
      return Hashing.sha256().hashUnencodedChars(columns.toString());
    }
  }

  private final Map<String, Prepared> statements = new HashMap<>();

  void put(String name, Prepared prepared) throws SqlError {
    statements.remove(name);
    if (statements.size() >= MOST_STATEMENTS || characters() > MOST_PREPARED_CHARACTERS) {
      throw new SqlError(State.OVER_LIMIT, "This connection has too many prepared statements.");
    }
    statements.put(name, prepared);
  }

  /** The length of the statements and their names. A parameter counts as several characters. */
  long characters() {
    long characters = 0;
    for (Map.Entry<String, Prepared> statement : statements.entrySet()) {
      Prepared prepared = statement.getValue();
      characters +=
          statement.getKey().length() + prepared.sql().length() + 16L * prepared.types().size();
    }
    return characters;
  }

  Optional<Prepared> find(String name) {
    return Optional.ofNullable(statements.get(name));
  }

  Prepared get(String name) throws SqlError {
    return find(name)
        .orElseThrow(
            () ->
                new SqlError(
                    State.UNKNOWN_STATEMENT, "No statement \"" + name + "\" is prepared."));
  }

  void removeIf(Predicate<String> isNamed) {
    statements.keySet().removeIf(isNamed);
  }
}
