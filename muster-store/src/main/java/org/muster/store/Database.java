package org.muster.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDriver;
import org.muster.core.plan.Table;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One open, sandboxed DuckDB instance: the connection that writes, and a pool that reads. */
final class Database implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Database.class);
  private static final int FORMAT_VERSION = 3;
  private static final long CACHED_BYTES_KEPT = 16 << 20;

  private final StoreLimits limits;
  private final DuckDBConnection writer;

  /** Never runs a statement, so making a reader from it never waits for one. */
  private final DuckDBConnection origin;

  private final List<DuckDBConnection> readers = new ArrayList<>();
  private final Deque<DuckDBConnection> idleReaders = new ArrayDeque<>();

  /**
   * Keeps a reading from beginning while a commit or a checkpoint runs. A checkpoint that finds no
   * other transaction removes deleted rows. In DuckDB 1.5.6, a scan that begins at that moment can
   * miss as many live rows.
   */
  private final ReadWriteLock gate = new ReentrantReadWriteLock();

  private final AtomicInteger readings = new AtomicInteger();
  private long createdAtMillis;
  private boolean checkpointsAllowed = true;

  private Database(Path file, StoreLimits limits) throws SQLException {
    this.limits = limits;
    Properties settings = DuckDbSettings.of(limits.threads(), limits.memoryMegabytes() + "MiB");
    // A quarter of the usual: a small store takes less than half the room, and a large one no more.
    settings.setProperty("default_block_size", "65536");

    // Otherwise a transaction would begin with its first statement, after it has left the gate.
    settings.setProperty("immediate_transaction_mode", "true");
    settings.setProperty(DuckDBDriver.JDBC_INSTANCE_CACHE, "false");
    origin = (DuckDBConnection) new DuckDBDriver().connect("jdbc:duckdb:" + file, settings);
    writer = origin.duplicate();
  }

  static Database open(StoreFolder folder, String site, StoreLimits limits)
      throws IOException, SQLException {
    if (!Files.exists(folder.database())) {
      create(folder, site, limits);
    }
    if (Files.exists(folder.writeAheadLog())) {
      // A killed process may have written a batch and not synced it. It is about to be served.
      StoreFolder.sync(folder.writeAheadLog());
    }
    Database database = new Database(folder.database(), limits);
    try {
      int format = database.checkOwner(folder, site);
      if (format < FORMAT_VERSION) {
        database.upgrade(format);
      }
      database.execute(
          "SET enable_external_access = false; SET allowed_configs = ['memory_limit', 'checkpoint_threshold',"
              + " 'enable_caching_operators'];"
              + " SET lock_configuration = true");
      return database;
    } catch (SQLException | StoreException e) {
      database.close();
      throw e;
    }
  }

  /** Builds the file under another name, so that a crash cannot leave half a database. */
  private static void create(StoreFolder folder, String site, StoreLimits limits)
      throws IOException, SQLException {
    Path draft = folder.database().resolveSibling("draft.duckdb");
    Files.deleteIfExists(draft);
    Files.deleteIfExists(draft.resolveSibling("draft.duckdb.wal"));
    Files.deleteIfExists(folder.writeAheadLog());
    try (Database database = new Database(draft, limits)) {
      database.execute("BEGIN");
      for (Table table : StoredTables.STORED) {
        database.execute(StoredTables.definition(table));
      }
      database.execute(Ledger.DEFINITION);
      database.execute(Segments.DEFINITION);
      database.execute(
          "CREATE TABLE owner AS SELECT %d AS version, '%s' AS site, %d AS created_at"
              .formatted(FORMAT_VERSION, site.replace("'", "''"), System.currentTimeMillis()));
      database.execute("COMMIT; CHECKPOINT");
    }
    Files.move(draft, folder.database(), StandardCopyOption.ATOMIC_MOVE);
    folder.syncNames();
  }

  /** Returns the store's format. */
  private int checkOwner(StoreFolder folder, String site) throws SQLException, StoreException {
    try (Statement statement = writer.createStatement();
        ResultSet owner = statement.executeQuery("SELECT * FROM owner")) {
      owner.next();
      if (owner.getInt(1) > FORMAT_VERSION) {
        throw new StoreException(
            "%s has format %d, and this Muster reads format %d: run the release that wrote it."
                .formatted(folder.database(), owner.getInt(1), FORMAT_VERSION),
            null);
      }
      if (!owner.getString(2).equals(site)) {
        throw new StoreException(
            "%s holds the logs of %s: give %s its own state folder."
                .formatted(folder.database(), owner.getString(2), site),
            null);
      }
      createdAtMillis = owner.getLong(3);
      return owner.getInt(1);
    }
  }

  /** Changes no value and no line of the ledger, so every snapshot keeps its ID. */
  private void upgrade(int format) throws SQLException {
    LOG.info("Upgrading the logs to format {}", FORMAT_VERSION);
    execute("BEGIN");
    if (format < 2) {
      for (Table table : StoredTables.LOGS) {
        for (String statement : StoredTables.upgradeToFormat2(table)) {
          execute(statement);
        }
      }
    }
    execute(Segments.DEFINITION);
    execute("UPDATE owner SET version = " + FORMAT_VERSION);
    execute("COMMIT; CHECKPOINT");
  }

  long createdAtMillis() {
    return createdAtMillis;
  }

  /**
   * Turns checkpoints off or on again, both DuckDB's automatic ones and those that are asked for.
   */
  void allowCheckpoints(boolean allowed) throws SQLException {
    if (allowed != checkpointsAllowed) {
      execute(allowed ? "RESET checkpoint_threshold" : "SET checkpoint_threshold = '1000TB'");
      checkpointsAllowed = allowed;
    }
  }

  DuckDBConnection writer() {
    return writer;
  }

  /** Returns how many rows the statement changed. */
  int execute(String sql) throws SQLException {
    return execute(writer, sql);
  }

  static int execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      return statement.getUpdateCount();
    }
  }

  /** Begins a transaction that reads. {@link #endReading} must follow once it is over. */
  void beginReading(Connection connection) throws SQLException {
    gate.readLock().lock();
    try {
      execute(connection, "BEGIN");
      readings.incrementAndGet();
    } finally {
      gate.readLock().unlock();
    }
  }

  void endReading() {
    readings.decrementAndGet();
  }

  /** Every commit must go through here, since any may set off a checkpoint. */
  void commit(Connection connection) throws SQLException {
    gate.writeLock().lock();
    try {
      execute(connection, "COMMIT");
    } finally {
      gate.writeLock().unlock();
    }
  }

  /** Runs one statement in a transaction of its own, and returns how many rows it changed. */
  int change(String sql) throws SQLException {
    execute("BEGIN");
    int changed = execute(sql);
    commit(writer);
    return changed;
  }

  /**
   * Writes the log into the file, and frees the room of deleted rows.
   *
   * @return false if other transactions are open or a backup is under way, so that it has to be
   *     tried again later
   */
  boolean checkpoint() throws SQLException {
    gate.writeLock().lock();
    try {
      if (!checkpointsAllowed || readings.get() > 0) {
        return false;
      }
      execute("CHECKPOINT");
      return true;
    } catch (SQLException e) {
      // A statement outside any reading can be older than a table that was made or dropped.
      if (String.valueOf(e.getMessage()).contains("Cannot CHECKPOINT")) {
        return false;
      }
      throw e;
    } finally {
      gate.writeLock().unlock();
    }
  }

  /** The first value that the query gives; empty if there is none, or it is NULL. */
  static OptionalLong number(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      boolean present = result.next() && result.getObject(1) != null;
      return present ? OptionalLong.of(result.getLong(1)) : OptionalLong.empty();
    }
  }

  /** The pool grows to the number of threads that read at once. */
  synchronized DuckDBConnection borrow() throws SQLException {
    if (!idleReaders.isEmpty()) {
      return idleReaders.pop();
    }
    DuckDBConnection reader = origin.duplicate();
    readers.add(reader);
    try (Statement statement = reader.createStatement()) {
      statement.execute(DuckDbSettings.FOR_QUESTIONS);
    }
    return reader;
  }

  synchronized void giveBack(DuckDBConnection reader) {
    idleReaders.push(reader);
  }

  /**
   * DuckDB keeps every block that it has written or read until it meets its limit, so a site would
   * grow with its logs. Lowering the limit for a moment makes it let go of the least used. That
   * would fail a running statement, so it is done only while no reader is out, and the caller must
   * keep writers away.
   *
   * @return the bytes that are still in use
   */
  long releaseCachedBlocks() throws SQLException {
    long cached = memoryBytes("tag = 'BASE_TABLE'");
    if (cached > 2 * CACHED_BYTES_KEPT) {
      squeezeIfIdle(memoryBytes("true") - cached + CACHED_BYTES_KEPT);
    }
    return memoryBytes("true");
  }

  private synchronized void squeezeIfIdle(long bytes) throws SQLException {
    if (idleReaders.size() == readers.size()) {
      try {
        execute("SET memory_limit = '" + bytes + "B'");
      } catch (SQLException stillNeeded) {
        LOG.debug("The cached blocks stay for now: {}", stillNeeded.getMessage());
      }
      execute("SET memory_limit = '" + limits.memoryMegabytes() + "MiB'");
    }
  }

  private long memoryBytes(String condition) throws SQLException {
    return number(writer, "SELECT sum(memory_usage_bytes) FROM duckdb_memory() WHERE " + condition)
        .orElse(0);
  }

  /** Statements that are still running fail. */
  @Override
  public synchronized void close() {
    readers.add(writer);
    readers.add(origin);
    for (DuckDBConnection connection : readers) {
      try {
        connection.close();
      } catch (SQLException e) {
        LOG.warn("Could not close a connection to the logs: {}", e.getMessage());
      }
    }
    readers.clear();
    idleReaders.clear();
  }
}
