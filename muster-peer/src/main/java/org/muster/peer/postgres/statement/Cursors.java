package org.muster.peer.postgres.statement;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Ints;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.peer.postgres.wire.ResultColumn;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.SqlError.State;
import org.muster.sql.syntax.Lexeme;

/**
 * One connection's cursors: DECLARE asks the question, and FETCH and MOVE step through its answer.
 */
public final class Cursors {
  private static final int MOST_CURSORS = 16;
  private static final ImmutableSet<String> WORDS =
      ImmutableSet.of("declare", "fetch", "move", "close");

  /** Runs a cursor's query, and finds the memory for its rows. */
  public interface Query {
    Result run(SqlText query) throws SqlError;
  }

  private static final class Cursor {
    final Result result;
    final long bytes;
    final boolean outlivesTransaction;
    boolean isCommitted;

    /**
     * The row that was read last, counting from 1. It is one more than the rows once they ran out.
     */
    int position;

    Cursor(Result result, boolean outlivesTransaction) {
      this.result = result;
      this.bytes = result.bytes();
      this.outlivesTransaction = outlivesTransaction;
    }

    List<List<@Nullable String>> forward(long count) {
      int size = result.rows().size();
      int from = Math.min(position, size);
      position = Math.clamp(position + count, 0, size + 1);
      return result.rows().subList(from, Math.min(position, size));
    }

    List<List<@Nullable String>> backward(long count) {
      int until = Math.max(position - 1, 0);
      position = Math.clamp(position - count, 0, position);
      return result.rows().subList(Math.max(position - 1, 0), until).reversed();
    }

    List<List<@Nullable String>> step(long count) {
      if (count == 0) {
        return jump(position);
      }
      return count > 0 ? forward(count) : backward(-count);
    }

    List<List<@Nullable String>> jump(long row) {
      int size = result.rows().size();
      position = Math.clamp(row, 0, size + 1);
      return position == 0 || position > size
          ? List.of()
          : result.rows().subList(position - 1, position);
    }
  }

  private final Map<String, Cursor> open = new HashMap<>();
  private boolean transactionHadError;

  public static boolean covers(SqlText statement) {
    return statement.kind(0) == Lexeme.Kind.WORD && WORDS.contains(statement.value(0));
  }

  /** The query of a DECLARE, or else the statement itself. */
  static SqlText queryOf(SqlText statement) {
    int start = statement.has(0, "declare") ? statement.find("for") + 1 : 0;
    return start == 0 || start == statement.size()
        ? statement
        : statement.part(start, statement.size());
  }

  public Result run(SqlText statement, Query query) throws SqlError {
    if (statement.has(0, "declare")) {
      return declare(statement, query);
    } else if (statement.has(0, "close", "all")) {
      open.clear();
      return Result.of("CLOSE CURSOR ALL");
    } else if (statement.has(0, "close")) {
      // psycopg2 closes a cursor whose DECLARE failed, and a second error would hide the first.
      if (open.remove(lastWord(statement)) == null && !transactionHadError) {
        throw unknown(lastWord(statement));
      }
      return Result.of("CLOSE CURSOR");
    }
    Cursor cursor = namedLast(statement);
    List<List<@Nullable String>> rows = move(cursor, statement);
    return statement.has(0, "move")
        ? Result.of("MOVE " + rows.size())
        : new Result(
            "FETCH " + rows.size(), cursor.result.fields(), rows, Optional.empty(), List.of());
  }

  /** The columns that running the statement would give. */
  public List<ResultColumn> describe(SqlText statement) throws SqlError {
    return statement.has(0, "fetch") ? namedLast(statement).result.fields() : List.of();
  }

  /** The columns of the cursor with this name, if there is one. */
  public Optional<List<ResultColumn>> fieldsOf(String name) {
    return Optional.ofNullable(open.get(name)).map(cursor -> cursor.result.fields());
  }

  Set<String> names() {
    return open.keySet();
  }

  /** About how much memory the cursors take. */
  public long bytes() {
    return open.entrySet().stream()
        .mapToLong(cursor -> 2L * cursor.getKey().length() + cursor.getValue().bytes)
        .sum();
  }

  void noteError() {
    transactionHadError = true;
  }

  public void endTransaction() {
    transactionHadError = false;
    open.values().removeIf(cursor -> !cursor.outlivesTransaction);
    noteCommit();
  }

  /** Closes the cursors that a command for the session has ended. */
  void follow(SqlText command) {
    if (command.has(0, "discard", "all")) {
      open.clear();
    } else if (command.has(0, "commit") || command.has(0, "end")) {
      noteCommit();
    } else if ((command.has(0, "rollback") || command.has(0, "abort")) && command.find("to") < 0) {
      open.values().removeIf(cursor -> !cursor.isCommitted);
    }
  }

  private void noteCommit() {
    open.values().forEach(cursor -> cursor.isCommitted = true);
  }

  private Result declare(SqlText statement, Query query) throws SqlError {
    int end = statement.find("for");
    String name = statement.value(1);
    if (end < 3 || end + 1 == statement.size()) {
      throw new SqlError(State.INVALID_QUERY, "Write DECLARE name CURSOR FOR SELECT ...");
    } else if (statement.part(2, end).find("binary") >= 0) {
      throw new SqlError(State.UNSUPPORTED, "A cursor cannot be declared BINARY.");
    } else if (open.containsKey(name)) {
      throw new SqlError(State.DUPLICATE_CURSOR, "There already is a cursor \"" + name + "\".");
    } else if (open.size() >= MOST_CURSORS) {
      throw new SqlError(
          State.OVER_LIMIT, "A connection may have " + MOST_CURSORS + " open cursors.");
    }
    Result result = query.run(queryOf(statement));
    open.put(name, new Cursor(result, statement.has(end - 2, "with", "hold")));
    return new Result("DECLARE CURSOR", List.of(), List.of(), result.notice(), result.warnings());
  }

  private static List<List<@Nullable String>> move(Cursor cursor, SqlText statement)
      throws SqlError {
    int end = statement.size() - 1;
    end -= statement.has(end - 1, "from") || statement.has(end - 1, "in") ? 1 : 0;
    boolean hasDirection = end > 1 && statement.isName(1) && !statement.has(1, "all");
    String written =
        IntStream.range(hasDirection ? 2 : 1, end).mapToObj(statement::value).collect(joining());
    Integer count =
        switch (written) {
          case "" -> Integer.valueOf(1);
          case "all" -> Integer.valueOf(Integer.MAX_VALUE);
          default -> Ints.tryParse(written);
        };
    if (count == null) {
      throw new SqlError(State.INVALID_QUERY, "\"" + written + "\" is no number of rows.");
    }
    int size = cursor.result.rows().size();
    return switch (hasDirection ? statement.value(1) : "forward") {
      case "next", "forward" -> cursor.step(count);
      case "prior", "backward" -> cursor.step(-(long) count);
      case "first" -> cursor.jump(1);
      case "last" -> cursor.jump(size);
      case "absolute" -> cursor.jump(count < 0 ? size + 1L + count : count);
      case "relative" -> cursor.jump((long) cursor.position + count);
      default -> throw new SqlError(State.INVALID_QUERY, "Write FETCH 100 FROM name.");
    };
  }

  private Cursor namedLast(SqlText statement) throws SqlError {
    Cursor cursor = open.get(lastWord(statement));
    if (cursor == null) {
      throw unknown(lastWord(statement));
    }
    return cursor;
  }

  private static String lastWord(SqlText statement) {
    return statement.value(statement.size() - 1);
  }

  private static SqlError unknown(String name) {
    return new SqlError(State.UNKNOWN_PORTAL, "There is no cursor \"" + name + "\".")
        .withHint("A cursor ends with its transaction, unless it is declared WITH HOLD.");
  }
}
