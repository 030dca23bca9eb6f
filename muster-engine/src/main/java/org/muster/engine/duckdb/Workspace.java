package org.muster.engine.duckdb;

import com.google.common.base.Ticker;
import com.google.common.math.LongMath;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.runtime.Scope;
import org.muster.engine.rows.Fallback;
import org.muster.store.database.DuckDbSettings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One worker's own database, in memory and without tables, for work on rows from elsewhere. It can
 * touch no file but those it spills to. Each statement sets its limit ({@link StatementMemory}).
 */
public final class Workspace implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Workspace.class);
  private static final String SPILL_LIMIT = "8GiB";

  private static final int MOST_STATEMENTS = 40;

  /** A kept statement holds a megabyte or two, and its plan grows with its text. */
  private static final long BYTES_OF_A_STATEMENT = 1 << 20;

  private static final long BYTES_OF_A_CHARACTER = 200;

  /** Planning a rare statement again takes a millisecond. */
  private static final Duration IDLE = Duration.ofSeconds(5);

  /**
   * Each statement leaves about a kilobyte of dead entries in DuckDB's eviction queues, which it
   * clears only once they hold tens of megabytes. So the database is replaced now and then.
   */
  private static final int USES_OF_A_DATABASE = 4_000;

  /** At a calm site those uses take half an hour, over which memory would rise and rise. */
  private static final Duration LIFE_OF_A_DATABASE = Duration.ofMinutes(3);

  /** Work that has reserved no more than this is small. */
  private static final long FEW_BYTES = 4 << 20;

  /**
   * Large work leaves this much of the allowance. Without room even for a filter's buffers, a scan
   * of the logs in memory would have to read the store instead.
   */
  private static final long BYTES_FOR_SMALL_WORK = 4 * FEW_BYTES;

  private record Prepared(PreparedStatement statement, long usedAtNanos) {}

  private final SequencedMap<String, Prepared> statements = new LinkedHashMap<>();
  private final Deque<List<Runnable>> attempts = new ArrayDeque<>();
  private final Path spillDirectory;
  private final MemoryAccount heap;
  private final Ticker ticker;
  private Scope untilTidy = new Scope();
  private long reservedBytes;
  private long openedAtNanos;
  private int uses;
  private long limitBytes;
  private boolean failed;
  private @Nullable DuckDBConnection connection;

  /** All the workers of a process share one account of heap. */
  public Workspace(Path spillDirectory, MemoryAccount heap) {
    this(spillDirectory, heap, Ticker.systemTicker());
  }

  Workspace(Path spillDirectory, MemoryAccount heap, Ticker ticker) {
    this.ticker = ticker;
    this.heap = heap;
    this.spillDirectory = spillDirectory;
  }

  /** Whether this many rows may be held on the heap until {@link #tidy}. */
  public boolean reserveHeap(long rows, int bytesPerRow) {
    long bytes = LongMath.saturatedMultiply(rows, bytesPerRow);
    boolean isSmall = bytes <= FEW_BYTES - reservedBytes;
    boolean granted = rows >= 0 && heap.tryTake(bytes, isSmall ? 0 : BYTES_FOR_SMALL_WORK);
    reservedBytes += granted ? bytes : 0;
    return granted;
  }

  /**
   * Reserves for what neither engine can do without. That may pass the operators' limit, but not
   * the heap's. A failure is this peer's fault, since another may have room. A negative number
   * gives bytes back.
   */
  public void insistOnHeap(long bytes) {
    if (bytes > Math.max(0, heap.roomOnHeap())) {
      throw new UncheckedSqlException(
          new SQLException(
              reservedBytes + bytes > heap.limit()
                  ? "Out of Memory: a question needs more of the heap than all operators may have."
                  : "A question needs more of the heap than MUSTER_MEMORY leaves just now."));
    }
    long taken = Math.max(bytes, -reservedBytes);
    heap.add(taken);
    reservedBytes += taken;
  }

  /** For what this piece of work holds of other accounts. It is cancelled by {@link #tidy}. */
  public Scope untilTidy() {
    return untilTidy;
  }

  /** How much of the heap this piece of work has reserved. */
  public long reservedHeap() {
    return reservedBytes;
  }

  /** Gives back some of what was reserved. */
  public void releaseHeap(long bytes) {
    long released = Math.clamp(bytes, 0, reservedBytes);
    heap.add(-released);
    reservedBytes -= released;
  }

  /**
   * Runs work that may give nothing or fall back, and then takes back what it has reserved. Room
   * that operators still hold is either freed first or stays counted.
   */
  public <T> Optional<T> attempt(Supplier<Optional<T>> work, Consumer<Fallback.Reason> fellBack) {
    long before = reservedBytes;
    List<Runnable> freeings = new ArrayList<>();
    Optional<T> made = Optional.empty();
    attempts.push(freeings);
    try {
      made = work.get();
    } catch (Fallback fallback) {
      fellBack.accept(fallback.reason());
      freeings.forEach(Runnable::run);
      freeings.clear();
    } finally {
      attempts.pop();
    }
    if (made.isEmpty() && freeings.isEmpty()) {
      releaseHeap(reservedBytes - before);
    }
    for (int i = 0; i < freeings.size(); i++) {
      onFallback(freeings.get(i));
    }
    return made;
  }

  /** Has the action run if the present {@link #attempt}, or one around it, falls back. */
  public void onFallback(Runnable freeing) {
    if (!attempts.isEmpty() && !attempts.element().contains(freeing)) {
      attempts.element().add(freeing);
    }
  }

  /** Planning takes longer than running does on a few thousand rows, so plans are kept. */
  PreparedStatement prepared(String sql) throws SQLException {
    Connection database = connection();
    Prepared known = statements.remove(sql);
    // The driver closes a statement that fails.
    PreparedStatement statement =
        known != null && !known.statement.isClosed()
            ? known.statement
            : database.prepareStatement(sql);
    statements.put(sql, new Prepared(statement, ticker.read()));
    return statement;
  }

  /**
   * Has the database replaced when this piece of work ends. A statement that lacked memory can
   * leave its connection in an aborted transaction.
   */
  void noteFailure() {
    failed = true;
  }

  /**
   * Ends a piece of work. Closes statements that are not in use, as each holds rows of its last
   * run.
   */
  public void tidy() {
    releaseHeap(reservedBytes);
    untilTidy.cancel();
    untilTidy = new Scope();
    if (failed
        || uses >= USES_OF_A_DATABASE
        || ticker.read() - openedAtNanos > LIFE_OF_A_DATABASE.toNanos()) {
      close();
    }
    while (!statements.isEmpty()
        && (statements.size() > MOST_STATEMENTS
            || keptBytes() > limitBytes / 2
            || ticker.read() - statements.firstEntry().getValue().usedAtNanos > IDLE.toNanos())) {
      closeOldestStatement();
    }
  }

  /** Ends a large piece of work, after which the next job may have a smaller share of memory. */
  public void giveMemoryBack() {
    while (!statements.isEmpty()) {
      closeOldestStatement();
    }
    try {
      // DuckDB's allocator keeps what any database has freed, until some limit is set.
      setLimit(open(), limitBytes);
    } catch (SQLException e) {
      LOG.debug("A worker's database could not give its memory back", e);
      close();
    }
  }

  private long keptBytes() {
    return statements.keySet().stream()
        .mapToLong(sql -> BYTES_OF_A_STATEMENT + BYTES_OF_A_CHARACTER * sql.length())
        .sum();
  }

  private void closeOldestStatement() {
    try {
      statements.pollFirstEntry().getValue().statement.close();
    } catch (SQLException e) {
      LOG.warn("Could not close a statement: {}", e.getMessage());
    }
  }

  /** Fails if the database cannot get by with so little. A statement may be running meanwhile. */
  void limitTo(long bytes) throws SQLException {
    DuckDBConnection database = open();
    if (bytes != limitBytes) {
      setLimit(database, bytes);
    }
  }

  /** On a connection of its own, since the given one may be in the middle of a statement. */
  private void setLimit(DuckDBConnection database, long bytes) throws SQLException {
    try (Connection own = database.duplicate();
        Statement statement = own.createStatement()) {
      statement.execute("SET memory_limit = '" + bytes + "B'");
    }
    limitBytes = bytes;
  }

  /** Opens the database if it is not open. */
  Connection connection() throws SQLException {
    uses++;
    return open();
  }

  private DuckDBConnection open() throws SQLException {
    if (connection == null) {
      limitBytes = StatementMemory.usualLimit();
      Properties settings = DuckDbSettings.of(1, limitBytes + "B");
      settings.setProperty("temp_directory", clearedSpillDirectory());

      DuckDBConnection opened = DuckDbSettings.open("", settings);
      try (Statement statement = opened.createStatement()) {
        AddedFunctions.register(opened);
        statement.execute(DuckDbSettings.FOR_QUESTIONS);
        statement.execute(DuckDbSettings.limitingSpillsTo(SPILL_LIMIT));
        statement.execute(
            "SET enable_external_access = false; SET allowed_configs = ['memory_limit'];"
                + " SET lock_configuration = true");
      } catch (SQLException | RuntimeException | Error e) {
        opened.close();
        throw e;
      }
      connection = opened;
      openedAtNanos = ticker.read();
    }
    return connection;
  }

  /** If it cannot be cleared this is empty, and the database does one piece of work in memory. */
  private String clearedSpillDirectory() {
    try {
      DuckDbSettings.removeSpillFolder(spillDirectory);
      return spillDirectory.toString();
    } catch (IOException e) {
      LOG.debug("A worker cannot spill to {}", spillDirectory, e);
      noteFailure();
      return "";
    }
  }

  @Override
  public void close() {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (SQLException e) {
      LOG.warn("Could not close a worker's database: {}", e.getMessage());
    }
    connection = null;
    uses = 0;
    failed = false;
    statements.clear();
  }
}
