package org.muster.peer.postgres.statement;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.peer.postgres.wire.ResultColumn;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.SqlError.State;
import org.muster.peer.postgres.wire.ValueType;
import org.muster.sql.syntax.Lexeme;

/**
 * Handles SET, SHOW and transactions. Nothing can be written, so a transaction affects only the
 * settings. It does not give two questions the same snapshots.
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
          "unlisten",
          "deallocate");

  private final Settings settings;
  private final Transaction transaction;

  /** A term that SET LOCAL has set in this request, if no question has followed yet. */
  private @Nullable String unusedLocalTerm;

  private final TermAttempts attempts = new TermAttempts();
  private boolean hasRequestFailed;

  /** A pool that takes a connection back ends its subscriptions, and then resets its settings. */
  private boolean hasRequestUnlistened;

  SessionCommands(Settings settings) {
    this.settings = settings;
    this.transaction = new Transaction(settings);
  }

  static boolean covers(SqlText statement) {
    return statement.kind(0) == Lexeme.Kind.WORD && WORDS.contains(statement.value(0));
  }

  boolean inTransaction() {
    return transaction.isOpen();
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
        transaction.begin();
        return Result.of("BEGIN");
      }
      case "commit", "end", "rollback", "abort" -> {
        return end(statement, word.equals("commit") || word.equals("end"));
      }
      case "savepoint" -> transaction.save(statement.value(statement.size() - 1));
      case "release" -> transaction.release(statement.value(statement.size() - 1));
      case "reset", "discard" -> {
        if (statement.has(1, "all") && (word.equals("discard") || hasRequestUnlistened)) {
          settings.resetAllUnasked();
        } else if (statement.has(1, "all")) {
          settings.resetAll();
        } else if (word.equals("reset")) {
          change(nameAfterCommand(statement), null, false);
        }
        transaction.resume();
      }
      case "unlisten" -> hasRequestUnlistened = true;
      default -> {}
    }
    return Result.of(word.toUpperCase(Locale.ROOT));
  }

  /** Notes that a statement for the pact or the catalogue has run under the present settings. */
  void noteQuery() {
    unusedLocalTerm = null;
  }

  /** Notes that such a statement has given its rows. */
  void noteSuccess() {
    transaction.resume();
  }

  /** Notes a text that the client has sent, whether or not it will be run. */
  void noteSent(String text) {
    attempts.findIn(text);
  }

  void noteError() {
    hasRequestFailed = true;
    unusedLocalTerm = null;
    transaction.fail();
  }

  /** Ends the request's own transaction, and throws if that drops a term that was never used. */
  void endOfRequest() throws SqlError {
    String unused = unusedLocalTerm;
    unusedLocalTerm = null;
    attempts.endRequest(hasRequestFailed, settings);
    hasRequestFailed = false;
    hasRequestUnlistened = false;
    if (!transaction.isOpen()) {
      transaction.end(true);
      if (unused != null) {
        settings.doubt(Ascii.toLowerCase(unused), true);
        throw new SqlError(
                State.NO_TRANSACTION,
                "SET LOCAL " + unused + " has no effect outside a transaction.")
            .withHint("Leave out LOCAL, or write BEGIN first.");
      }
    }
  }

  private Result end(SqlText statement, boolean commit) throws SqlError {
    if (!commit && statement.find("to") >= 0) {
      transaction.rollBackTo(statement.value(statement.size() - 1));
    } else {
      unusedLocalTerm = null;
      transaction.end(commit);
      if (statement.find("and", "chain") >= 0) {
        transaction.begin();
      }
    }
    return Result.of(commit ? "COMMIT" : "ROLLBACK");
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
    if (Settings.isTerm(name)) {
      checkSeparated(statement, sign + 1);
    }
    boolean isDefault = statement.kind(sign + 1) == Lexeme.Kind.WORD && value.equals("default");
    change(name, isDefault ? null : value, local);
    return Settings.fixed(name)
        .filter(fixed -> !fixed.regionMatches(true, 0, value, 0, value.length()))
        .map(fixed -> Result.of("SET").withNotice(name + " is always " + fixed + " here."))
        .orElse(Result.of("SET"));
  }

  /** A null value stands for the default. */
  private void change(String name, @Nullable String value, boolean local) throws SqlError {
    if (value == null) {
      settings.reset(name, local);
    } else {
      settings.set(name, value, local);
    }
    attempts.succeeded(name);
    transaction.resume();
    if (local && Settings.isTerm(name)) {
      unusedLocalTerm = name;
    }
  }

  /** Whether it calls set_config, and has no clause that could keep a call from being made. */
  static boolean setsConfiguration(SqlText statement) {
    return statement.has(0, "select")
        && statement.find("set_config", "(") >= 0
        && Stream.of("from", "where", "case").allMatch(word -> statement.find(word) < 0);
  }

  /** Returns the statement with its value in the place of each call of set_config. */
  SqlText setConfiguration(SqlText statement, boolean takesEffect) throws SqlError {
    SqlText.Edit edit = statement.edit();
    for (int index = 0; index < statement.size(); index++) {
      if (statement.has(index, "set_config", "(")) {
        // A boolean parameter is written as CAST('f' AS boolean).
        boolean isCast =
            statement.has(index + 6, "cast", "(") && statement.has(index + 9, "as", "boolean", ")");
        int flag = index + (isCast ? 8 : 6);
        int end = flag + (isCast ? 4 : 1);
        if (!statement.has(index + 3, ",")
            || !statement.has(index + 5, ",")
            || !statement.has(end, ")")) {
          throw new SqlError(State.UNSUPPORTED, "Write set_config('name', 'value', false).");
        }
        String value = statement.has(index + 4, "null") ? null : statement.value(index + 4);
        if (takesEffect) {
          change(statement.value(index + 2), value, isLocal(statement.value(flag)));
        }
        edit.replace(index + 2, end, SqlText.quote(Objects.requireNonNullElse(value, "")));
      }
    }
    return edit.result();
  }

  private static boolean isLocal(String flag) throws SqlError {
    try {
      return !flag.equals("null") && Settings.isOn(flag);
    } catch (IllegalArgumentException other) {
      throw new SqlError(
          State.INVALID_VALUE, "The last argument of set_config must be true or false.");
    }
  }

  private Result show(SqlText statement) throws SqlError {
    List<List<@Nullable String>> rows = new ArrayList<>();
    if (statement.has(1, "all")) {
      settings.all().forEach((name, value) -> rows.add(Arrays.asList(name, value)));
      return shown(rows, "name", "setting");
    }
    String name = nameAfterCommand(statement);
    rows.add(Arrays.asList(settings.show(name)));
    return shown(rows, name);
  }

  /** The setting that SHOW or RESET names. */
  private static String nameAfterCommand(SqlText statement) {
    if (statement.has(1, "transaction", "isolation", "level")) {
      return "transaction_isolation";
    }
    return statement.has(1, "session", "authorization")
        ? "session_authorization"
        : joined(statement, 1, statement.size());
  }

  /** Two values without a comma between them must not be read as one. */
  private static void checkSeparated(SqlText statement, int first) throws SqlError {
    for (int index = first + 1; index < statement.size(); index++) {
      if (statement.token(index).start() > statement.token(index - 1).end()
          && !statement.has(index, ",")
          && !statement.has(index - 1, ",")) {
        throw new SqlError(State.INVALID_QUERY, "Put the whole value in one pair of quotes.")
            .at(statement.token(index).start() + 1);
      }
    }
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
