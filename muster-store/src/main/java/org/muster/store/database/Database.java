package org.muster.store.database;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDriver;
import org.jspecify.annotations.Nullable;
import org.muster.core.files.DurableFiles;
import org.muster.core.runtime.Interruption;
import org.muster.store.database.ConnectionPool.SqlWork;
import org.muster.store.errors.StoreException;
import org.muster.store.files.BlockChecksums.Damage;
import org.muster.store.files.ConfirmedBatches;
import org.muster.store.files.LogChecksums;
import org.muster.store.files.OpenFiles;
import org.muster.store.files.StoreFolder;
import org.muster.store.files.TornLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One open, sandboxed DuckDB instance: the connection that writes, and a pool that reads. */
public final class Database {
  /** The tables that this release keeps. */
  public interface Format {
    int number();

    void create(Database database, String site) throws SQLException;

    void bringUpToDate(Database database, int from) throws SQLException;
  }

  /** Adds to a database what it keeps only while it is open, such as functions. */
  public interface Equipment {
    void addTo(Connection connection) throws SQLException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(Database.class);

  private static final long CACHED_BYTES_KEPT = 16 << 20;
  private static final long BYTES_CHECKED_AT_ONCE = 1 << 20;
  private static final Duration LONGEST_CLOSING = Duration.ofSeconds(5);
  private static final Duration CHECK_PAUSE_EVERY = Duration.ofMillis(50);
  private static final Duration CANCEL_EVERY = Duration.ofMillis(2);

  /** With less room than this beyond the reserve, the write-ahead log is kept short. */
  private static final long ROOM_FOR_A_LONG_LOG = 64 << 20;

  private final StoreFolder folder;
  private final StoreLimits limits;
  private final Consumer<SQLException> whenReadingFails;
  private final DuckDBConnection origin;
  private final DuckDBConnection writer;
  private final ConnectionPool readers;
  private final Company company = new Company();

  /**
   * Keeps a reading from beginning while a commit or a checkpoint runs. A checkpoint that finds no
   * other transaction removes deleted rows. In DuckDB 1.5.6, a scan that begins at that moment can
   * miss as many live rows.
   */
  private final ReadWriteLock gate = new ReentrantReadWriteLock();

  /** Each {@link #read} holds the read lock until its transaction is over. */
  private final ReentrantReadWriteLock readings = new ReentrantReadWriteLock(true);

  private long createdAtMillis;
  private volatile boolean checkpointsAllowed = true;
  private boolean isCheckpointOverdue;
  private String checkpointThreshold = "";
  private volatile boolean failed;
  private boolean equipped;
  private boolean isPrepared;
  private @Nullable FileLock checkpointLock;

  /** Null until the database is fully open. */
  private @Nullable OpenFiles files;

  private Database(
      StoreFolder folder, Path file, StoreLimits limits, Consumer<SQLException> whenReadingFails)
      throws IOException, SQLException {
    DuckDbSettings.removeSpillFolder(file.resolveSibling(file.getFileName() + ".tmp"));
    this.folder = folder;
    this.limits = limits;
    this.whenReadingFails = whenReadingFails;
    Properties settings = DuckDbSettings.of(limits.threads(), limits.memoryMegabytes() + "MiB");
    // A quarter of the usual: a small store takes less than half the room, and a large one no more.
    settings.setProperty("default_block_size", "65536");

    // Otherwise a transaction would begin with its first statement, after it has left the gate.
    settings.setProperty("immediate_transaction_mode", "true");
    settings.setProperty(DuckDBDriver.JDBC_INSTANCE_CACHE, "false");
    origin = DuckDbSettings.open(file.toString(), settings);
    writer = origin.duplicate();
    readers = new ConnectionPool(origin);
  }

  public static Database open(
      StoreFolder folder,
      Format format,
      String site,
      StoreLimits limits,
      Consumer<SQLException> whenReadingFails)
      throws IOException, SQLException {
    if (!Files.exists(folder.database())) {
      create(folder, format, site, limits);
    }
    if (Files.exists(folder.writeAheadLog())) {
      // A killed process may have written a batch and not synced it. It is about to be served.
      DurableFiles.sync(folder.writeAheadLog());
    }
    LogChecksums checksums = new LogChecksums(folder);
    Database database = null;
    try {
      cutUnsoundTransactions(folder, limits, checksums);
      database = replay(folder, limits, whenReadingFails);
      int stored = database.checkOwner(site, format.number());
      if (checksums.lackSomeOfTheLog() && database.hasReplayedAcrossAHole()) {
        database.abandon();
        database = null;
        folder.markLoss();
        setLogAside(folder);
        database = replay(folder, limits, whenReadingFails);
        stored = database.checkOwner(site, format.number());
      }
      format.bringUpToDate(database, stored);
      database.execute(
          "SET enable_external_access = false; SET allowed_configs = ['memory_limit', 'checkpoint_threshold',"
              + " 'enable_caching_operators'];"
              + " SET lock_configuration = true");
      database.files = new OpenFiles(folder, checksums);
      database.files.cutAfter(database.blockBytes("total_blocks"));
      return database;
    } catch (SQLException | IOException | RuntimeException e) {
      if (database != null) {
        database.abandon();
      }
      checksums.close();
      throw e;
    }
  }

  /** If that drops a confirmed batch, {@link ConfirmedBatches} shows the loss. */
  private static void cutUnsoundTransactions(
      StoreFolder folder, StoreLimits limits, LogChecksums checksums)
      throws IOException, SQLException {
    TornLog.deleteFormerCopy(folder.writeAheadLog());
    if (checksums.isOfAnotherCheckpoint()) {
      setLogAside(folder);
    }
    OptionalLong unsound = checksums.firstUnsound();
    if (unsound.isPresent()) {
      if (TornLog.hasLaterTransaction(folder.writeAheadLog(), unsound.getAsLong())) {
        // This is no tear. A log that DuckDB refuses is left as it is, for the operator.
        replay(folder, limits, _ -> {}).abandon();
        folder.setLogAside();
      }
      TornLog.cutAt(folder.writeAheadLog(), unsound.getAsLong());
    }
  }

  private static void setLogAside(StoreFolder folder) throws IOException {
    folder.setLogAside();
    TornLog.cutAt(folder.writeAheadLog(), 0);
  }

  /**
   * Whether batches are missing between the last in the file's blocks and the log's first. If the
   * blocks have none, each earlier batch must have had a row, though retention may have deleted it.
   */
  private boolean hasReplayedAcrossAHole() throws SQLException {
    String missing =
        """
        SELECT if(max(stored) > 0,
          min(sequence) FILTER (ledger.rowid >= stored) - max(sequence) FILTER (ledger.rowid < stored) - 1,
          arg_min(sequence - ledger.rowid - (row_count IS NOT NULL)::INT, ledger.rowid))
        FROM ledger, (SELECT sum(count) AS stored FROM pragma_storage_info('ledger')
          WHERE persistent AND column_path = '[0]')""";
    return number(writer, missing).orElse(0) > 0;
  }

  private static Database replay(
      StoreFolder folder, StoreLimits limits, Consumer<SQLException> whenReadingFails)
      throws IOException, SQLException {
    Database database;
    try {
      database = new Database(folder, folder.database(), limits, whenReadingFails);
    } catch (SQLException e) {
      if (!TornLog.cut(folder.writeAheadLog(), e)) {
        throw e;
      }
      database = new Database(folder, folder.database(), limits, whenReadingFails);
    }
    try {
      // After a failed commit, DuckDB's memory can hold half of the transaction.
      database.execute("PRAGMA disable_checkpoint_on_shutdown");
      database.execute(DuckDbSettings.limitingSpillsTo("1000TB"));
      return database;
    } catch (SQLException | RuntimeException e) {
      database.abandon();
      throw e;
    }
  }

  private void abandon() {
    fail();
    tryToClose();
  }

  /** Builds the file under another name, so that a crash cannot leave half a database. */
  private static void create(StoreFolder folder, Format format, String site, StoreLimits limits)
      throws IOException, SQLException {
    Path draft = folder.database().resolveSibling("draft.duckdb");
    Files.deleteIfExists(draft);
    Files.deleteIfExists(draft.resolveSibling("draft.duckdb.wal"));
    if (folder.writeAheadLog().toFile().length() > 0) {
      // Its batches count again if their database is put back.
      folder.markLoss();
      folder.setLogAside();
    }
    Files.deleteIfExists(folder.writeAheadLog());
    Database database = new Database(folder, draft, limits, _ -> {});
    try {
      format.create(database, site);
    } finally {
      database.tryToClose();
    }
    Files.move(draft, folder.database(), StandardCopyOption.ATOMIC_MOVE);
    folder.syncNames();
  }

  /** Returns the store's format. */
  private int checkOwner(String site, int newestFormat) throws SQLException, StoreException {
    try (Statement statement = writer.createStatement();
        ResultSet owner = statement.executeQuery("SELECT * FROM owner")) {
      owner.next();
      if (owner.getInt(1) > newestFormat) {
        throw new StoreException(
            "%s has format %d, and this Muster reads format %d: run the release that wrote it."
                .formatted(folder.database(), owner.getInt(1), newestFormat),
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

  public long createdAtMillis() {
    return createdAtMillis;
  }

  /** False after a failure, and once the closing has begun. */
  public boolean isUsable() {
    return !readers.isStopped();
  }

  /** No reading begins or ends well from now on, and the database is never checkpointed. */
  public void fail() {
    failed = true;
    readers.stop();
  }

  /**
   * Must precede the first use of the writer in a turn, which {@link #endTurn} ends. It checks that
   * the folder still names the open files.
   *
   * <p>While a backup is being taken it puts off checkpoints, both DuckDB's automatic ones and
   * those that are asked for. That ends once the log is longer than the room that is left, which
   * its replay and its checkpoint may need. The copy then fails.
   */
  public void prepareToWrite() throws SQLException {
    if (!isPrepared) {
      try {
        checkpointLock = folder.tryLockForCheckpoints();
        isPrepared = true;
        prepareToWrite(checkpointLock == null);
      } catch (IOException e) {
        throw new SQLException(e.getMessage(), e);
      }
    }
  }

  public void endTurn() throws IOException {
    FileLock held = checkpointLock;
    checkpointLock = null;
    isPrepared = false;
    if (held != null) {
      held.release();
    }
  }

  private void prepareToWrite(boolean isBeingCopied) throws SQLException, IOException {
    if (files != null) {
      files.checkDatabase();
      if (!files.isLogUntouched()) {
        // Memory still has the batches that the log had, and closing writes them to the database.
        tryToClose();
        throw new IOException("its write-ahead log was changed while it was open");
      }
    }
    long room = folder.freeBytes() - limits.reservedDiskBytes();
    boolean checkpoints = !isBeingCopied || folder.writeAheadLog().toFile().length() > room;
    boolean cramped = room < ROOM_FOR_A_LONG_LOG;
    String threshold = !checkpoints ? "1000TB" : cramped ? "1MiB" : "16MiB";
    if (!threshold.equals(checkpointThreshold)) {
      execute("SET checkpoint_threshold = '" + threshold + "'");
      checkpointThreshold = threshold;
    }
    checkpointsAllowed = checkpoints;
  }

  /** The room inside the file that deleted rows have left. DuckDB fills it before it adds more. */
  public long reusableBytes() throws SQLException {
    return blockBytes("free_blocks");
  }

  private long blockBytes(String blocks) throws SQLException {
    return number(writer, "SELECT " + blocks + " * block_size FROM pragma_database_size()")
        .orElseThrow();
  }

  public DuckDBConnection writer() {
    return writer;
  }

  /** Returns how many rows the statement changed. */
  public int execute(String sql) throws SQLException {
    return execute(writer, sql);
  }

  public static int execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      return statement.getUpdateCount();
    }
  }

  /** A change of the catalogue that fails halfway can stand in the way of every later attempt. */
  public synchronized void equip(Connection connection, Equipment equipment) throws SQLException {
    if (equipped) {
      return;
    }
    // The pool closes no connection that has a statement open.
    try (Statement _ = connection.createStatement()) {
      try {
        equipment.addTo(connection);
      } catch (SQLException | RuntimeException | Error e) {
        fail();
        throw e;
      }
    }
    equipped = true;
  }

  public Company company() {
    return company;
  }

  /**
   * Runs statements that only read, in one transaction on a borrowed connection. They are said to
   * lack memory only if their party had the database to itself.
   */
  public void read(Object party, Connection connection, SqlWork statements) throws SQLException {
    while (!Uninterruptibles.tryLockUninterruptibly(readings.readLock(), CHECK_PAUSE_EVERY)) {
      Interruption.check();
    }
    Company.Visit visit = company.enter(party);
    try (visit) {
      beginAndRun(connection, statements);
      rollBack(connection);
    } catch (SQLException e) {
      throw visit.wasAlone() ? e : DuckDbErrors.inCompany(e);
    } finally {
      readings.readLock().unlock();
    }
    confirmReading();
  }

  /**
   * Makes new readings wait, and waits for the running ones, so that a {@link #checkpoint} can
   * succeed. After true, the same thread must call {@link #resumeReadings}.
   */
  public boolean tryToPauseReadings(Duration patience) {
    return checkpointsAllowed
        && Uninterruptibles.tryLockUninterruptibly(readings.writeLock(), patience);
  }

  public void resumeReadings() {
    readings.writeLock().unlock();
  }

  /**
   * Begins a transaction on a borrowed connection, and runs statements in it. After a failure the
   * transaction is over, and otherwise the caller must end it.
   */
  public void beginAndRun(Connection connection, SqlWork statements) throws SQLException {
    begin(connection);
    try {
      statements.run();
    } catch (SQLException | RuntimeException | Error e) {
      if (e instanceof SQLException failure) {
        noteFailedReading(failure);
      }
      try {
        rollBack(connection);
      } catch (SQLException second) {
        // This goes first, as a statement that the closing cut short can fail in any way.
        second.addSuppressed(e);
        throw second;
      }
      throw e;
    }
  }

  private void begin(Connection connection) throws SQLException {
    gate.readLock().lock();
    try {
      executeOrDiscard(connection, "BEGIN");
    } finally {
      gate.readLock().unlock();
    }
  }

  /** Throws if the database has failed meanwhile, so that nobody uses what was read from it. */
  private void rollBack(Connection connection) throws SQLException {
    executeOrDiscard(connection, "ROLLBACK");
  }

  /**
   * Throws if the file was written over, as DuckDB takes another file's blocks for its own. This
   * does not wait for a commit, which has just made the same check.
   */
  public void confirmReading() throws SQLException {
    OpenFiles open = files;
    if (open != null && gate.readLock().tryLock()) {
      try {
        open.checkHeaders();
      } catch (IOException e) {
        fail();
        throw new SQLException(e.getMessage(), e);
      } finally {
        gate.readLock().unlock();
      }
    }
  }

  /** Even these can lack memory, and the connection is then stuck in an aborted transaction. */
  private void executeOrDiscard(Connection connection, String sql) throws SQLException {
    try {
      execute(connection, sql);
    } catch (SQLException e) {
      noteFailedReading(e);
      readers.discard(connection);
      throw e;
    }
  }

  private void noteFailedReading(SQLException failure) {
    whenReadingFails.accept(failure);
    if (DuckDbErrors.isFatal(failure)) {
      fail();
    }
  }

  /** Every commit must go through here, since any may set off a checkpoint. */
  public void commit(Connection connection) throws SQLException {
    gate.writeLock().lock();
    try {
      checkSound();
      execute(connection, "COMMIT");
      confirmWrite();
    } catch (SQLException | RuntimeException | Error e) {
      fail();
      throw e;
    } finally {
      gate.writeLock().unlock();
    }
  }

  private void checkSound() throws SQLException {
    if (failed) {
      throw new SQLException("The database of the logs has failed.");
    }
  }

  private void confirmWrite() throws SQLException {
    try {
      if (files != null) {
        files.confirmWrite();
      }
    } catch (IOException e) {
      throw new SQLException(e.getMessage(), e);
    }
  }

  /** Runs one statement in a transaction of its own, and returns how many rows it changed. */
  public int change(String sql) throws SQLException {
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
  public boolean checkpoint() throws SQLException {
    gate.writeLock().lock();
    try {
      if (!checkpointsAllowed || readings.getReadLockCount() > 0) {
        isCheckpointOverdue = true;
        return false;
      }
      checkSound();
      if (isCheckpointOverdue) {
        // DuckDB skips a checkpoint if the log is empty. One of its own may have emptied it while
        // readings ran, and such a checkpoint frees no room. Nor does it log an idle update.
        change(
            "UPDATE owner SET created_at = -created_at; UPDATE owner SET created_at = -created_at");
        isCheckpointOverdue = false;
      }
      execute("CHECKPOINT");
      confirmWrite();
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

  /**
   * Checks about so many bytes of the file, from where the last call has stopped. It keeps commits
   * waiting for a millisecond at a time. After damage that DuckDB would miss, the database has
   * failed, since it may have those blocks in memory.
   */
  public void checkBlocks(long bytes) throws IOException {
    long left = bytes;
    for (boolean isFirst = true; left > 0; isFirst = false, left -= BYTES_CHECKED_AT_ONCE) {
      gate.readLock().lock();
      try {
        OpenFiles open = files;
        if (open == null || !isUsable()) {
          return;
        }
        left = isFirst ? Math.min(left, open.bytesToCheck()) : left;
        List<Damage> damaged = open.checkBlocks(Math.min(left, BYTES_CHECKED_AT_ONCE));
        if (damaged.stream().anyMatch(Damage::wasUnseen)) {
          fail();
        }
        if (!damaged.isEmpty()) {
          whenReadingFails.accept(DuckDbErrors.ofDamaged(Lists.transform(damaged, Damage::block)));
        }
      } finally {
        gate.readLock().unlock();
      }
    }
  }

  /** The first value that the query gives; empty if there is none, or it is NULL. */
  public static OptionalLong number(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      boolean present = result.next() && result.getObject(1) != null;
      return present ? OptionalLong.of(result.getLong(1)) : OptionalLong.empty();
    }
  }

  public ConnectionPool readers() {
    return readers;
  }

  /**
   * DuckDB keeps every block that it has written or read until it meets its limit, so a site would
   * grow with its logs. Lowering the limit for a moment makes it let go of the least used. That
   * would fail a running statement, so it is done only while no reader is out, and the caller must
   * keep writers away.
   *
   * @return the bytes that are still in use
   */
  public long releaseCachedBlocks() throws SQLException {
    long cached = memoryBytes("tag = 'BASE_TABLE'");
    if (cached > 2 * CACHED_BYTES_KEPT) {
      long needed = memoryBytes("true") - cached + CACHED_BYTES_KEPT;
      readers.ifIdle(() -> squeeze(needed));
    }
    return memoryBytes("true");
  }

  private void squeeze(long bytes) throws SQLException {
    try {
      execute("SET memory_limit = '" + bytes + "B'");
    } catch (SQLException stillNeeded) {
      LOG.debug("The cached blocks stay for now: {}", stillNeeded.getMessage());
    }
    execute("SET memory_limit = '" + limits.memoryMegabytes() + "MiB'");
  }

  private long memoryBytes(String condition) throws SQLException {
    return number(writer, "SELECT sum(memory_usage_bytes) FROM duckdb_memory() WHERE " + condition)
        .orElse(0);
  }

  /**
   * Cancels the readers' statements, waits for them, and closes the database. It makes a checkpoint
   * first, unless the database has failed. The caller must keep writers away.
   *
   * @return false if a statement has not ended in time, so that this must be called again
   */
  public boolean tryToClose() {
    long startNanos = System.nanoTime();
    while (!readers.tryToClose()) {
      if (System.nanoTime() - startNanos > LONGEST_CLOSING.toNanos()) {
        return false;
      }
      Uninterruptibles.sleepUninterruptibly(CANCEL_EVERY);
    }
    gate.writeLock().lock();
    try (OpenFiles open = files) {
      try {
        if (open != null && !failed) {
          open.checkDatabase();
          execute("CHECKPOINT");
          open.followLastCheckpoint();
        }
      } finally {
        files = null;
        ConnectionPool.close(writer);
        ConnectionPool.close(origin);
      }
    } catch (SQLException | IOException e) {
      LOG.warn("The logs were closed without a checkpoint: {}", DuckDbErrors.reason(e));
    } finally {
      gate.writeLock().unlock();
    }
    return true;
  }
}
