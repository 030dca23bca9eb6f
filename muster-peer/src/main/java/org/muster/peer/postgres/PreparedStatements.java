package org.muster.peer.postgres;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.SqlError.State;

/** One connection's prepared statements, within bounds. */
final class PreparedStatements {
  private static final int MOST_STATEMENTS = 1_024;
  private static final int MOST_PREPARED_CHARACTERS = 4 << 20;

  /**
   * A prepared statement. A parameter's type is 0 if the client left it open. The SQL is kept as
   * text, because its tokens take more memory.
   */
  record Prepared(String sql, List<Integer> types) {}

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
          statement.getKey().length() + prepared.sql().length() + 8L * prepared.types().size();
    }
    return characters;
  }

  Prepared get(String name) throws SqlError {
    Prepared prepared = statements.get(name);
    if (prepared == null) {
      throw new SqlError(State.UNKNOWN_STATEMENT, "No statement \"" + name + "\" is prepared.");
    }
    return prepared;
  }

  void removeIf(Predicate<String> isNamed) {
    statements.keySet().removeIf(isNamed);
  }
}
