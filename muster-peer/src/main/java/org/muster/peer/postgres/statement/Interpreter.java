package org.muster.peer.postgres.statement;

import com.google.common.base.Stopwatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.muster.peer.api.Caller;
import org.muster.peer.api.Questions;
import org.muster.peer.postgres.wire.ResultColumn;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.SqlError.State;
import org.muster.peer.postgres.wire.ValueType;
import org.muster.sql.lists.AnswerReferences;
import org.muster.sql.lists.AttachedList;
import org.muster.sql.syntax.Lexeme;
import org.muster.sql.tree.SqlType;

/** Dispatches each statement of one connection to the pact, the catalogue or the session. */
public final class Interpreter {
  private static final String ANSWER = AnswerReferences.FUNCTION;

  private final SessionCommands session;
  private final PactQuestions pact;
  private final SiteBudgets budgets;
  private final Catalogue catalogue;
  private final Cursors cursors = new Cursors();
  private final Stopwatch spent = Stopwatch.createUnstarted();

  /** The analyst is the token's holder; the database is whatever the client called it. */
  public Interpreter(
      Questions questions,
      LocalPlans local,
      SiteBudgets budgets,
      Settings settings,
      Caller analyst,
      String database) {
    this.budgets = budgets;
    this.session = new SessionCommands(settings);
    this.pact = new PactQuestions(questions, local, settings, analyst, spent);
    this.catalogue = new Catalogue(pact, settings, cursors, analyst.name(), database);
  }

  /** The time spent on the present statement, which counts against its deadline. */
  public Stopwatch spent() {
    return spent;
  }

  public Cursors cursors() {
    return cursors;
  }

  public Result run(SqlText given, List<AttachedList> lists) throws SqlError {
    SqlText statement = Catalogue.expandShorthand(given);
    if (SessionCommands.covers(statement)) {
      Result done = session.run(statement);
      cursors.follow(statement);
      return done;
    } else if (SessionCommands.setsConfiguration(statement)) {
      return catalogue.query(session.setConfiguration(statement, true));
    }
    session.noteQuery();
    Result result = query(statement, lists);
    session.noteSuccess();
    return result;
  }

  private Result query(SqlText statement, List<AttachedList> lists) throws SqlError {
    if (isBareAnswer(statement)) {
      return pact.show(Call.in(statement, ANSWER).id());
    } else if (isBare(statement, BudgetRows.NAME)) {
      return budgetsAt(Call.in(statement, BudgetRows.NAME).id());
    } else if (statement.find(ManifestList.NAME, "(") >= 0) {
      Call call = Call.in(statement, ManifestList.NAME);
      return pact.askAbout(pact.fetch(call.id()).answer(), call.asTable(), lists);
    }
    return Catalogue.covers(statement) ? catalogue.query(statement) : pact.ask(statement, lists);
  }

  /** Returns the columns that running the statement would give, without asking the pact. */
  public List<ResultColumn> describe(SqlText given, List<AttachedList> lists) throws SqlError {
    SqlText statement = Catalogue.expandShorthand(given);
    if (SessionCommands.covers(statement)) {
      return session.describe(statement);
    } else if (SessionCommands.setsConfiguration(statement)) {
      return catalogue.query(session.setConfiguration(statement, false)).fields();
    } else if (isBareAnswer(statement)) {
      return AnswerRows.of(pact.fetch(Call.in(statement, ANSWER).id()), List.of(), List.of())
          .fields();
    } else if (isBare(statement, BudgetRows.NAME)) {
      return BudgetRows.FIELDS;
    } else if (statement.find(ManifestList.NAME, "(") >= 0) {
      return pact.describe(
          Call.in(statement, ManifestList.NAME).asTable(), List.of(ManifestList.EMPTY));
    }
    return Catalogue.covers(statement)
        ? catalogue.query(statement).fields()
        : pact.describe(statement, lists);
  }

  /**
   * Does the work of binding or describing a statement, and stops it at the deadline or a cancel.
   */
  public <T> T byDeadline(ScopedValue.CallableOp<T, SqlError> work) throws SqlError {
    return pact.byDeadline(work);
  }

  /**
   * Returns the parameters' types, where each that the client left open is that of its first use.
   */
  public List<Integer> describeParameters(SqlText statement, List<Integer> declared)
      throws SqlError {
    List<String> literals = new ArrayList<>();
    Map<Integer, Optional<String>> open = new HashMap<>();
    for (int oid : declared) {
      int number = literals.size() + 1;
      literals.add(oid == 0 ? "$" + number : ParameterLiterals.of(oid, null));
      if (oid == 0) {
        open.put(number, Optional.empty());
      }
    }
    Map<Integer, ValueType> found = new HashMap<>();
    SqlText query = Cursors.queryOf(statement);
    if (SessionCommands.setsConfiguration(query) || AnswerParameters.areIn(query)) {
      found.putAll(CatalogueParameters.statedTypes(query));
    } else if (Catalogue.covers(query)) {
      found.putAll(catalogue.parameterTypes(query, open.keySet()));
    }
    if (!open.isEmpty()) {
      AnswerParameters.ifPossibleWithout(
              statement, () -> parameterTypes(statement.bind(literals), List.of(), open))
          .orElse(Map.of())
          .forEach((number, type) -> found.put(number, onTheWire(type)));
    }
    List<Integer> types = new ArrayList<>(declared);
    for (int number : open.keySet()) {
      types.set(number - 1, found.getOrDefault(number, ValueType.TEXT).oid());
    }
    return types;
  }

  private static ValueType onTheWire(SqlType type) {
    return Objects.requireNonNullElse(type.element(), type).equals(SqlType.LOCAL_TIMESTAMP)
        ? ValueType.named(type.toString())
        : ValueType.ofColumn(type.toString());
  }

  /** The types that a question gives its parameters. Other statements give them none. */
  Map<Integer, SqlType> parameterTypes(
      SqlText given, List<AttachedList> lists, Map<Integer, Optional<String>> values)
      throws SqlError {
    SqlText statement = Catalogue.expandShorthand(Cursors.queryOf(given));
    if (SessionCommands.covers(statement)
        || SessionCommands.setsConfiguration(statement)
        || isBareAnswer(statement)
        || isBare(statement, BudgetRows.NAME)) {
      return Map.of();
    } else if (statement.find(ManifestList.NAME, "(") >= 0) {
      List<AttachedList> all = new ArrayList<>(lists);
      all.add(ManifestList.EMPTY);
      return pact.parameterTypes(Call.in(statement, ManifestList.NAME).asTable(), all, values);
    }
    return Catalogue.covers(statement) ? Map.of() : pact.parameterTypes(statement, lists, values);
  }

  /** Notes a text that the client has sent, whether or not it will be run. */
  public void noteSent(String text) {
    session.noteSent(text);
  }

  /** Notes that the client is given an error, which fails its transaction. */
  public void noteError() {
    session.noteError();
    cursors.noteError();
  }

  public void endOfRequest() throws SqlError {
    session.endOfRequest();
  }

  public boolean inTransaction() {
    return session.inTransaction();
  }

  /** Stops the question that is under way, and all later ones. It may be called from any thread. */
  public void abandon() {
    pact.abandon();
  }

  /** Stops the question that is under way, if there is one. It may be called from any thread. */
  public void cancel() {
    pact.cancel();
  }

  /**
   * Such a statement shows the answer as it is, with its own manifest. Any other is a new question.
   */
  private static boolean isBareAnswer(SqlText statement) throws SqlError {
    return isBare(statement, ANSWER);
  }

  private static boolean isBare(SqlText statement, String function) throws SqlError {
    return statement.has(0, "select", "*", "from", function, "(")
        && Call.in(statement, function).end() == statement.size();
  }

  private Result budgetsAt(Optional<String> sites) throws SqlError {
    try {
      return BudgetRows.of(budgets.at(sites).join());
    } catch (IllegalArgumentException unknown) {
      throw new SqlError(State.INVALID_VALUE, String.valueOf(unknown.getMessage()));
    }
  }

  /** A call of a function whose one optional argument is an answer's ID. */
  private record Call(SqlText statement, int start, int end, Optional<String> id) {
    static Call in(SqlText statement, String function) throws SqlError {
      int start = statement.find(function, "(");
      int argument = start + 2;
      if (statement.has(argument, ")")) {
        return new Call(statement, start, argument + 1, Optional.empty());
      }
      boolean literal =
          statement.kind(argument) == Lexeme.Kind.STRING
              || statement.kind(argument) == Lexeme.Kind.PARAMETER
              || statement.has(argument, "null");
      if (!literal || !statement.has(argument + 1, ")")) {
        throw new SqlError(State.INVALID_QUERY, function + " takes an answer's ID, in quotes.");
      }
      return new Call(statement, start, argument + 2, Optional.of(statement.value(argument)));
    }

    SqlText asTable() {
      SqlText.Edit edit = statement.edit();
      edit.replace(start, end, statement.value(start));
      return edit.result();
    }
  }
}
