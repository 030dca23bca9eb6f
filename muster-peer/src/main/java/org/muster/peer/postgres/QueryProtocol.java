package org.muster.peer.postgres;

import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.muster.peer.clients.ClientMemory;
import org.muster.peer.postgres.PreparedStatements.Description;
import org.muster.peer.postgres.PreparedStatements.Prepared;
import org.muster.peer.postgres.statement.AnswerParameters;
import org.muster.peer.postgres.statement.CopyOut;
import org.muster.peer.postgres.statement.Cursors;
import org.muster.peer.postgres.statement.Interpreter;
import org.muster.peer.postgres.statement.Parameters;
import org.muster.peer.postgres.statement.Result;
import org.muster.peer.postgres.statement.SqlText;
import org.muster.peer.postgres.wire.Formats;
import org.muster.peer.postgres.wire.Incoming;
import org.muster.peer.postgres.wire.Outgoing;
import org.muster.peer.postgres.wire.Outgoing.Signal;
import org.muster.peer.postgres.wire.ResultColumn;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.SqlError.State;
import org.muster.sql.lists.AttachedList;

/** Speaks PostgreSQL's simple and extended query protocols with a client that has logged in. */
final class QueryProtocol {
  private static final int MOST_PORTALS = 16;

  /** The most memory that one character of SQL takes while it is cut into tokens. */
  private static final long BYTES_PER_CHARACTER = 200;

  /** The same for one byte of a parameter, which may be an array of short elements. */
  private static final long BYTES_PER_PARAMETER_BYTE = 40;

  private final Interpreter interpreter;
  private final Outgoing output;
  private final ClientMemory.Account memory;
  private final PreparedStatements statements = new PreparedStatements();
  private final Map<String, Portal> portals = new HashMap<>();
  private final Cursors cursors;

  /** Those of the statement that the client has just been told to prepare again. */
  private AnswerParameters answersToDescribe = AnswerParameters.NONE;

  /**
   * True after an error in the extended protocol, when all messages are ignored until the next
   * Sync.
   */
  private boolean skipping;

  QueryProtocol(Interpreter interpreter, Outgoing output, ClientMemory.Account memory) {
    this.interpreter = interpreter;
    this.cursors = interpreter.cursors();
    this.output = output;
    this.memory = memory;
  }

  /** Holds so many bytes beside the connection's statements and portals, until the next call. */
  void makeRoom(long bytes) throws SqlError {
    long held = 2 * statements.characters() + cursors.bytes();
    for (Map.Entry<String, Portal> portal : portals.entrySet()) {
      held += 2L * portal.getKey().length() + portal.getValue().bytes();
    }
    if (!memory.holdBeside(held, bytes)) {
      throw new SqlError(State.OVERLOADED, ClientMemory.FULL);
    }
  }

  /** Throws an SqlError only if the connection must end. */
  void handle(Incoming message) throws IOException, SqlError {
    memory.awaitClient();
    // The time between messages is the client's own.
    interpreter.spent().start();
    obey(message);
    interpreter.spent().stop();
    makeRoom(0);
    memory.awaitClient();
  }

  private void obey(Incoming message) throws IOException {
    char type = message.type();
    if (type == 'Q' || type == 'P') {
      interpreter.noteSent(message.asLooseText());
    } else if (type == 'B' && skipping) {
      var _ = message.text();
      statements.find(message.text()).map(Prepared::sql).ifPresent(interpreter::noteSent);
    }
    if (skipping && type != 'S') {
      return;
    }
    try {
      switch (type) {
        case 'Q' -> query(message.sql());
        case 'P' -> parse(message);
        case 'B' -> bind(message);
        case 'D' -> describe(message.character(), message.text());
        case 'E' -> execute(portal(message.text()), message.int32());
        case 'C' -> close(message.character(), message.text());
        case 'H' -> output.flush();
        case 'S' -> {}
        default -> throw new ProtocolException("no message of type " + type + " is expected");
      }
    } catch (SqlError error) {
      memory.awaitClient();
      interpreter.noteError();
      output.error(error);
      output.flush();
      skipping = true;
    }
    if (type == 'Q' || type == 'S') {
      endRequest();
    }
  }

  private void endRequest() throws IOException {
    skipping = false;
    interpreter.spent().reset().start();
    try {
      interpreter.endOfRequest();
    } catch (SqlError error) {
      output.error(error);
    }
    if (!interpreter.inTransaction()) {
      portals.clear();
      cursors.endTransaction();
    }
    output.ready(interpreter.inTransaction());
  }

  private void query(String sql) throws IOException, SqlError {
    List<SqlText> parts = statementsOf(sql);
    if (parts.isEmpty()) {
      output.signal(Signal.EMPTY_QUERY);
    }
    long bytes = 2L * sql.length() + parts.stream().mapToLong(SqlText::bytes).sum();
    for (SqlText statement : parts) {
      makeRoom(bytes);
      Portal portal =
          new Portal(
              statement, List.of(), Formats.TEXT, bytes, new Description(), AnswerParameters.NONE);
      try {
        if (!portal.fields().isEmpty()) {
          output.fields(portal.fields(), Formats.TEXT);
        }
      } catch (SqlError error) {
        throw error.after(sql.codePointCount(0, sql.indexOf(statement.toString())));
      }
      execute(portal, 0);
    }
  }

  private void execute(Portal portal, int limit) throws IOException, SqlError {
    portal.execute(limit);
    interpreter.spent().reset().start();
  }

  private void parse(Incoming message) throws IOException, SqlError {
    String name = message.text();
    List<SqlText> parts = statementsOf(message.sql());
    if (parts.size() > 1) {
      throw new SqlError(State.INVALID_QUERY, "Only one statement can be prepared at a time.");
    }
    SqlText statement = parts.isEmpty() ? new SqlText("") : parts.getFirst();
    List<Integer> types = new ArrayList<>();
    for (int count = message.int16(); count > 0; count--) {
      types.add(message.int32());
    }
    for (int count = statement.parameterCount(); types.size() < count; ) {
      types.add(0);
    }
    statements.put(
        name, new Prepared(statement.toString(), types, new ArrayList<>(types), new Description()));
    output.signal(Signal.PARSED);
  }

  private void bind(Incoming message) throws IOException, SqlError {
    String name = message.text();
    Prepared prepared = statements.get(message.text());
    interpreter.noteSent(prepared.sql());
    Formats formats = message.formats();
    if (message.int16() != prepared.types().size()) {
      throw new SqlError(
          State.PROTOCOL_VIOLATION,
          "The statement has " + prepared.types().size() + " parameters.");
    }
    makeRoom(
        BYTES_PER_CHARACTER * prepared.sql().length() + BYTES_PER_PARAMETER_BYTE * message.size());
    Parameters parameters = new Parameters(prepared.typesIn(formats));
    for (int index = 0; index < prepared.types().size(); index++) {
      parameters.add(message.value(), formats.isBinary(index));
    }
    portals.remove(name);
    if (portals.size() >= MOST_PORTALS) {
      throw new SqlError(State.OVER_LIMIT, "This connection has too many open portals.");
    }
    memory.awaitPeer();
    SqlText written = new SqlText(prepared.sql());
    AnswerParameters answers = parameters.answersIn(written);
    if (!interpreter.byDeadline(
        () -> answers.confirm(written, prepared.types(), prepared.describedTypes(), interpreter))) {
      answersToDescribe = answers;
      throw SqlError.changedColumns();
    }
    SqlText bound = interpreter.byDeadline(() -> parameters.bind(written, interpreter));
    interpreter.noteSent(bound.toString());
    memory.awaitClient();
    portals.put(
        name,
        new Portal(
            bound, parameters.lists(), message.formats(), 0, prepared.description(), answers));
    output.signal(Signal.BOUND);
  }

  private void describe(char kind, String name) throws IOException, SqlError {
    if (kind == 'P' && cursors.fieldsOf(name).isPresent()) {
      sendFields(cursors.fieldsOf(name).orElseThrow(), Formats.TEXT);
      return;
    } else if (kind == 'P') {
      // Execute follows at once, so the question is asked now rather than planned twice.
      portal(name).describe();
      return;
    }
    Prepared prepared = statements.get(name);
    makeRoom(BYTES_PER_CHARACTER * prepared.sql().length());
    memory.awaitPeer();
    SqlText written = answersToDescribe.writeInto(new SqlText(prepared.sql()));
    answersToDescribe = AnswerParameters.NONE;
    SqlText statement =
        interpreter.byDeadline(() -> Parameters.withNulls(written, prepared.types(), interpreter));
    makeRoom(statement.bytes());
    List<ResultColumn> fields =
        AnswerParameters.ifPossibleWithout(written, () -> fieldsOf(statement, List.of()))
            .orElse(List.of());
    List<Integer> types =
        interpreter.byDeadline(() -> interpreter.describeParameters(written, prepared.types()));
    memory.awaitClient();
    Collections.copy(prepared.describedTypes(), types);
    output.parameterTypes(types);
    prepared.description().set(fields);
    sendFields(fields, Formats.TEXT);
  }

  private List<ResultColumn> fieldsOf(SqlText statement, List<AttachedList> lists) throws SqlError {
    if (statement.isEmpty() || CopyOut.covers(statement)) {
      return List.of();
    }
    return Cursors.covers(statement)
        ? cursors.describe(statement)
        : interpreter.describe(statement, lists);
  }

  private void sendFields(List<ResultColumn> fields, Formats formats) throws IOException {
    if (fields.isEmpty()) {
      output.signal(Signal.NO_DATA);
    } else {
      output.fields(fields, formats);
    }
  }

  private void close(char kind, String name) throws IOException {
    if (kind == 'P') {
      portals.remove(name);
    } else {
      statements.removeIf(name::equals);
    }
    output.signal(Signal.CLOSED);
  }

  private Portal portal(String name) throws SqlError {
    Portal portal = portals.get(name);
    if (portal == null) {
      throw new SqlError(State.UNKNOWN_PORTAL, "There is no portal \"" + name + "\".");
    }
    return portal;
  }

  private List<SqlText> statementsOf(String sql) throws SqlError {
    SqlText.checkLength(sql.length());
    makeRoom(BYTES_PER_CHARACTER * sql.length());
    return new SqlText(sql).statements();
  }

  /** A statement with its parameters, which is run once and read in as many steps as wanted. */
  private final class Portal {
    private final SqlText statement;
    private final List<AttachedList> lists;
    private final Formats formats;
    private final long bytesOfRequest;
    private final Description description;
    private final AnswerParameters answers;
    private boolean isDescribed;
    private @Nullable Result result;
    private @Nullable CopyOut copy;
    private long bytesOfResult;
    private int sent;

    /**
     * @param bytesOfRequest what a simple query holds while this, one of its statements, runs
     */
    Portal(
        SqlText statement,
        List<AttachedList> lists,
        Formats formats,
        long bytesOfRequest,
        Description description,
        AnswerParameters answers) {
      this.answers = answers;
      this.description = description;
      this.bytesOfRequest = bytesOfRequest;
      this.lists = lists;
      this.statement = statement;
      this.formats = formats;
    }

    long bytes() {
      return statement.bytes()
          + lists.stream().mapToLong(list -> list.content().size()).sum()
          + bytesOfResult;
    }

    Result result() throws IOException, SqlError {
      if (result == null) {
        if (Cursors.covers(statement)) {
          result = cursors.run(statement, this::run);
        } else {
          copy = CopyOut.covers(statement) ? new CopyOut(statement) : null;
          result = run(copy == null ? statement : copy.query());
          bytesOfResult = result.bytes();
        }
        statements.removeIf(statement::deallocates);
        if (result.notice().isPresent()) {
          output.notice(result.notice().get());
        }
        for (String warning : result.warnings()) {
          output.warning(warning);
        }
      }
      return result;
    }

    private Result run(SqlText query) throws SqlError {
      memory.awaitPeer();
      Result computed = interpreter.run(query, lists);
      interpreter.spent().reset().start();
      memory.awaitClient();
      makeRoom(bytesOfRequest + computed.bytes());
      return computed;
    }

    /** The columns that the client is told of. A COPY has none. */
    List<ResultColumn> fields() throws IOException, SqlError {
      List<ResultColumn> fields = statement.isEmpty() ? List.of() : result().fields();
      return copy == null ? fields : List.of();
    }

    private void copyAll(CopyOut format, Result whole) throws IOException {
      output.beginCopy(whole.fields().size(), format.isBinary());
      Optional<String> header = format.header(whole.fields());
      if (header.isPresent()) {
        output.copyLine(header.get());
      }
      for (List<@Nullable String> row : whole.rows()) {
        memory.awaitClient();
        if (format.isBinary()) {
          output.copyRow(row, whole.fields(), sent++ == 0);
        } else {
          output.copyLine(format.line(whole.fields(), row));
        }
      }
      if (format.isBinary()) {
        output.endBinaryCopy(sent == 0);
      }
      output.signal(Signal.COPY_DONE);
      output.complete("COPY " + whole.rows().size());
    }

    void describe() throws IOException, SqlError {
      List<ResultColumn> fields = fields();
      isDescribed = true;
      description.set(fields);
      sendFields(fields, formats);
    }

    /** This comes before the question, so that a driver's second try does not ask it twice. */
    private void checkColumnsOfAnswers() throws SqlError {
      memory.awaitPeer();
      List<ResultColumn> fields = fieldsOf(statement, lists);
      memory.awaitClient();
      try {
        description.check(fields);
      } catch (SqlError changed) {
        answersToDescribe = answers;
        throw changed;
      }
    }

    /** Sends up to so many rows. A limit of 0 sends all that are left. */
    void execute(int limit) throws IOException, SqlError {
      if (statement.isEmpty()) {
        output.signal(Signal.EMPTY_QUERY);
        return;
      }
      if (result == null && !answers.isEmpty()) {
        checkColumnsOfAnswers();
      }
      Result whole = result();
      if (copy != null) {
        copyAll(copy, whole);
        return;
      } else if (!isDescribed) {
        description.check(whole.fields());
      }
      int count = Math.min(whole.rows().size() - sent, limit > 0 ? limit : Integer.MAX_VALUE);
      for (int index = 0; index < count; index++) {
        memory.awaitClient();
        output.row(whole.rows().get(sent++), whole.fields(), formats);
      }
      if (sent < whole.rows().size()) {
        output.signal(Signal.SUSPENDED);
      } else {
        output.complete(whole.tag(count));
      }
    }
  }
}
