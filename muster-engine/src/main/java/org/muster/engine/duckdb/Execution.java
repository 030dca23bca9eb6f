package org.muster.engine.duckdb;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.duckdb.DuckDBReadableVector;
import org.jspecify.annotations.Nullable;
import org.muster.core.masking.MaskedBlocklist;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.BucketSet;
import org.muster.core.query.Problem;
import org.muster.core.query.RaisedError;
import org.muster.core.runtime.Interruption;
import org.muster.engine.duckdb.sql.Statements;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.RowSource;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.RunRoom;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.NetworkSet;
import org.muster.engine.text.CompiledPatterns;
import org.muster.store.database.DuckDbErrors;
import org.slf4j.LoggerFactory;

/**
 * One run of a statement, with the rows that it reads and the sinks that it fills.
 *
 * <p>Rows leave through functions rather than as a result set. A streamed result ends without an
 * error when its statement fails midway, and a materialised one ignores the memory limit. The
 * functions find their execution through the thread, so the database must have no threads of its
 * own.
 */
public final class Execution {
  private static final ScopedValue<Execution> CURRENT = ScopedValue.newInstance();

  /** A kept statement holds on to its hash tables, and for large inputs planning matters little. */
  private static final long MOST_ROWS_WHEN_KEPT = 200_000;

  /** A run can end only where all its columns do, and each may bring thousands of long texts. */
  private static final long MOST_TEXT_IN_A_RUN = 4 * RowSink.RUN_BYTES;

  /** In this much processor time, DuckDB can fill some megabytes. */
  private static final Duration LONG_ENOUGH_TO_SWELL = Duration.ofMillis(20);

  private static final ThreadMXBean THREAD_TIMES = ManagementFactory.getThreadMXBean();
  private static final AtomicLong LARGE_STATEMENTS = new AtomicLong();

  /** Errors that would be the same on any peer. The others come from memory or the disk. */
  private static final List<String> QUERY_ERRORS =
      List.of(
          "Invalid Input",
          "Out of Range",
          "Conversion",
          "Binder",
          "Parser",
          "Syntax",
          "Decimal",
          "Divide by Zero",
          "Mismatch Type",
          "Invalid type",
          "Not implemented");

  private static final Map<String, Problem> PROBLEMS =
      Map.of(
          "Out of Range", Problem.OUT_OF_RANGE,
          "Conversion", Problem.FAILED_CAST,
          "Divide by Zero", Problem.DIVISION_BY_ZERO);

  private final String site;
  private final List<RowSource> inputs;
  private final List<NetworkSet> networkSets;
  private final Map<String, BucketSet> bucketSets = new HashMap<>();
  private final TextBudget textBudget = new TextBudget(this::makeRoom);
  private final CompiledPatterns patterns = new CompiledPatterns();
  private final List<Output> outputs = new ArrayList<>();
  private final List<Output> outputByPosition = new ArrayList<>();
  private final RunRoom runRoom;
  private @Nullable Pseudonyms pseudonyms;
  private @Nullable MaskedBlocklist blocklist;
  private StatementMemory memory = new StatementMemory(0, null);
  private @Nullable RuntimeException thrownInFunction;

  /** The site's name is empty after the first stage. */
  public Execution(String site, List<RowSource> inputs, List<NetworkSet> networkSets) {
    this(site, inputs, networkSets, new RunRoom());
  }

  Execution(String site, List<RowSource> inputs, List<NetworkSet> networkSets, RunRoom runRoom) {
    this.runRoom = runRoom;
    this.site = site;
    this.networkSets = networkSets;
    this.inputs = inputs;
  }

  /** For a statement that calls the masking functions. */
  public Execution masking(Pseudonyms sitePseudonyms, @Nullable MaskedBlocklist siteBlocklist) {
    blocklist = siteBlocklist;
    pseudonyms = sitePseudonyms;
    return this;
  }

  /** Outputs are added in the statement's order. */
  public Execution into(List<Field> fields, RowSink sink) {
    Output output = new Output(fields, outputByPosition.size(), sink);
    outputs.add(output);
    fields.forEach(_ -> outputByPosition.add(output));
    return this;
  }

  /** Runs code whose own queries may call the added functions, as that which writes a statement. */
  public <T> T call(ScopedValue.CallableOp<T, SQLException> work) throws SQLException {
    return ScopedValue.where(CURRENT, this).call(work);
  }

  /** Throws {@link QueryException} if the query is at fault, and SQLException if this peer is. */
  public void run(Connection connection, Statements.Written statement) throws SQLException {
    begin(new StatementMemory(statement.bytes(), null));
    runOnce(connection, statement.sql());
  }

  private void begin(StatementMemory fitted) throws SQLException {
    memory = fitted;
    memory.makeRoom(0);
  }

  private void runOnce(Connection connection, String sql) throws SQLException {
    run(
        () -> {
          try (PreparedStatement statement = connection.prepareStatement(sql)) {
            return execute(statement);
          }
        });
  }

  /** The same, for a statement that reads no table, and so can be kept for its next use. */
  public void run(Workspace workspace, Statements.Written statement) throws SQLException {
    begin(new StatementMemory(statement.bytes(), workspace));
    try {
      runIn(workspace, statement.sql());
    } catch (SQLException e) {
      workspace.noteFailure();
      throw e;
    }
  }

  private void runIn(Workspace workspace, String sql) throws SQLException {
    if (inputs.stream().mapToLong(RowSource::count).sum() > MOST_ROWS_WHEN_KEPT) {
      runOnce(workspace.connection(), sql);
      return;
    }
    // The sides of a join are chosen once, so inputs of very different sizes get another statement.
    StringBuilder sizes = new StringBuilder();
    if (sql.contains(" JOIN ") || sql.contains("EXISTS")) {
      inputs.forEach(
          input -> sizes.append(' ').append(Long.numberOfLeadingZeros(input.count() | 255) / 4));
    }
    run(() -> execute(workspace.prepared(sizes.isEmpty() ? sql : sql + " --" + sizes)));
  }

  private boolean execute(PreparedStatement statement) throws SQLException {
    textBudget.endPlanning();
    // What a function threw at a constant may concern a branch that no row takes.
    thrownInFunction = null;
    try (Interruption.Watch _ = Interruption.watch(() -> cancel(statement))) {
      return statement.execute();
    }
  }

  private static void cancel(PreparedStatement statement) {
    try {
      statement.cancel();
    } catch (SQLException e) {
      LoggerFactory.getLogger(Execution.class).debug("Could not interrupt a statement", e);
    }
  }

  private void run(ScopedValue.CallableOp<Boolean, SQLException> work) throws SQLException {
    try (runRoom) {
      runStatement(work);
      outputs.forEach(Output::flush);
    }
  }

  private void runStatement(ScopedValue.CallableOp<Boolean, SQLException> work)
      throws SQLException {
    long startNanos = THREAD_TIMES.getCurrentThreadCpuTime();
    try {
      var _ = call(work);
    } catch (UncheckedSqlException lackOfMemory) {
      throw lackOfMemory.failure();
    } catch (SQLException e) {
      Interruption.check();
      if (thrownInFunction instanceof UncheckedSqlException lackOfMemory) {
        throw lackOfMemory.failure();
      }
      if (thrownInFunction != null) {
        throw thrownInFunction;
      }
      String message = DuckDbErrors.reason(e);
      for (String kind : QUERY_ERRORS) {
        if (message.startsWith(kind + " Error: ")) {
          RaisedError raised = RaisedError.parse(message.substring((kind + " Error: ").length()));
          throw new QueryException(PROBLEMS.getOrDefault(kind, raised.problem()), raised.message());
        }
      }
      throw e;
    } finally {
      if (THREAD_TIMES.getCurrentThreadCpuTime() - startNanos > LONG_ENOUGH_TO_SWELL.toNanos()) {
        LARGE_STATEMENTS.incrementAndGet();
      }
    }
  }

  /** How many statements may have left much memory with the allocator that all databases share. */
  public static long largeStatements() {
    return LARGE_STATEMENTS.get();
  }

  static Execution current() {
    return CURRENT.get();
  }

  /** DuckDB keeps only the text of what a function throws, so the exception is also kept here. */
  <T> T inFunction(Supplier<T> body) {
    try {
      Interruption.check();
      makeRoom(textBudget.heldBytes());
      return body.get();
    } catch (RuntimeException e) {
      thrownInFunction = e;
      throw e;
    }
  }

  private void makeRoom(long textBytes) {
    try {
      memory.makeRoom(textBytes);
    } catch (SQLException e) {
      throw new UncheckedSqlException(e);
    }
  }

  /** Each set is parsed once, and not for each chunk of rows. */
  BucketSet bucketSet(String text) {
    return bucketSets.computeIfAbsent(text, BucketSet::parse);
  }

  TextBudget textBudget() {
    return textBudget;
  }

  CompiledPatterns patterns() {
    return patterns;
  }

  String site() {
    return site;
  }

  Pseudonyms pseudonyms() {
    return Objects.requireNonNull(pseudonyms);
  }

  MaskedBlocklist blocklist() {
    return Objects.requireNonNull(blocklist);
  }

  NetworkSet networkSet(int number) {
    return networkSets.get(number);
  }

  RowSource input(int number) {
    return inputs.get(number);
  }

  void emit(int position, DuckDBReadableVector values) {
    outputByPosition.get(position).append(position, values);
    // A plan may have hundreds of outputs, so they share the room of one run.
    long bytes = outputs.stream().mapToLong(output -> output.run.bytes()).sum();
    if (bytes >= RowSink.RUN_BYTES || !runRoom.allows(bytes)) {
      outputs.stream().filter(Output::hasWholeRows).forEach(Output::flush);
    }
  }

  private static final class Output {
    private final int firstPosition;
    private final RowSink sink;
    private Rows run;

    Output(List<Field> fields, int firstPosition, RowSink sink) {
      this.firstPosition = firstPosition;
      this.sink = sink;
      this.run = Rows.empty(fields);
    }

    void append(int position, DuckDBReadableVector values) {
      VectorMemory.read(values, run.vector(position - firstPosition));
      if (run.vectors().stream().mapToLong(Vector::textBytes).sum() > MOST_TEXT_IN_A_RUN) {
        throw QueryException.tooMuchText();
      }
    }

    boolean hasWholeRows() {
      return run.vectors().stream().allMatch(vector -> vector.size() == run.size());
    }

    void flush() {
      if (run.size() > 0) {
        sink.accept(run);
        run = Rows.empty(run.fields());
      }
    }
  }
}
