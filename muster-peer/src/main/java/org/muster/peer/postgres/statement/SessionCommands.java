package org.muster.peer.postgres.statement;

import com.google.common.collect.ImmutableSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.peer.postgres.wire.ResultColumn;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.SqlError.State;
import org.muster.peer.postgres.wire.ValueType;
import org.muster.sql.syntax.Lexeme;

/**
 * Handles SET, SHOW and transactions. Nothing can be written, so BEGIN and COMMIT are only
 * acknowledged, as drivers expect. A transaction does not give two questions the same snapshots.
 */
final class SessionCommands {
  private static final ImmutableSet<String> WORDS =
      ImmutableSet.of(
          "set",
          "reset",
          "show",
          "begin",
          "start",
          "commit",
          "end",
          "rollback",
          "abort",
          "savepoint",
          "release",
          "discard",
          "deallocate");

  private final Settings settings;
  private boolean inTransaction;

  SessionCommands(Settings settings) {
    this.settings = settings;
  }

  static boolean covers(SqlText statement) {
    return statement.kind(0) == Lexeme.Kind.WORD && WORDS.contains(statement.value(0));
  }

  boolean inTransaction() {
    return inTransaction;
  }

  List<ResultColumn> describe(SqlText statement) throws SqlError {
    return statement.has(0, "show") ? show(statement).fields() : List.of();
  }

  Result run(SqlText statement) throws SqlError {
    String word = statement.value(0);
    switch (word) {
      case "set" -> {
        return set(statement);
      }
      case "show" -> {
        return show(statement);
      }
      case "begin", "start" -> {
        inTransaction = true;
        return Result.of("BEGIN");
      }
      case "commit", "end", "rollback", "abort" -> {
        if (statement.find("to") < 0) {
          inTransaction = false;
          settings.endTransaction();
        }
        return Result.of(word.equals("commit") || word.equals("end") ? "COMMIT" : "ROLLBACK");
      }
      case "reset", "discard" -> {
        if (statement.has(1, "all")) {
          settings.resetAll();
        } else {
          settings.reset(joined(statement, 1, statement.size()));
        }
      }
      default -> {}
    }
    return Result.of(word.toUpperCase(Locale.ROOT));
  }

  /** Ends what SET LOCAL did outside a transaction. */
  void endOfRequest() {
    if (!inTransaction) {
      settings.endTransaction();
    }
  }

  private Result set(SqlText statement) throws SqlError {
    boolean local = statement.has(1, "local");
    int start = local || statement.has(1, "session") ? 2 : 1;
    if (statement.has(start, "transaction") || statement.has(start, "characteristics")) {
      return Result.of("SET");
    }
    int sign = start + 1;
    while (statement.has(sign, ".")) {
      sign += 2;
    }
    boolean zone = statement.has(start, "time", "zone");
    if (sign + 1 >= statement.size()
        || !(zone || statement.has(sign, "=") || statement.has(sign, "to"))) {
      throw new SqlError(State.INVALID_QUERY, "Write SET name = value.");
    }
    String name = zone ? "timezone" : joined(statement, start, sign);
    String value = joined(statement, sign + 1, statement.size());
    if (statement.has(sign + 1, "default")) {
      settings.reset(name);
    } else {
      settings.set(name, value, local);
    }
    return Settings.fixed(name)
        .filter(fixed -> !fixed.regionMatches(true, 0, value, 0, value.length()))
        .map(fixed -> Result.of("SET").withNotice(name + " is always " + fixed + " here."))
        .orElse(Result.of("SET"));
  }

  private Result show(SqlText statement) throws SqlError {
    List<List<@Nullable String>> rows = new ArrayList<>();
    if (statement.has(1, "all")) {
      settings.all().forEach((name, value) -> rows.add(Arrays.asList(name, value)));
      return shown(rows, "name", "setting");
    }
    String name =
        statement.has(1, "transaction", "isolation", "level")
            ? "transaction_isolation"
            : joined(statement, 1, statement.size());
    rows.add(Arrays.asList(settings.show(name)));
    return shown(rows, name);
  }

  private static Result shown(List<List<@Nullable String>> rows, String... columns) {
    List<ResultColumn> fields =
        Stream.of(columns).map(name -> new ResultColumn(name, ValueType.TEXT)).toList();
    return new Result("SHOW", fields, rows, Optional.empty(), List.of());
  }

  private static String joined(SqlText statement, int from, int until) {
    StringBuilder name = new StringBuilder();
    for (int index = from; index < until; index++) {
      name.append(statement.value(index));
    }
    return name.toString();
  }
}
