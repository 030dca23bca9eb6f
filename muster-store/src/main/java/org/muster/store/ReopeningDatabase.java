package org.muster.store;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.muster.store.database.Database;
import org.muster.store.database.DuckDbErrors;
import org.muster.store.database.StoreLimits;
import org.muster.store.errors.RefusedException;
import org.muster.store.errors.StoreException;
import org.muster.store.files.BlockChecksums;
import org.muster.store.files.BlockChecksums.Damage;
import org.muster.store.files.ConfirmedBatches;
import org.muster.store.files.Reserve;
import org.muster.store.files.Reserve.Need;
import org.muster.store.files.StoreFolder;
import org.muster.store.ledger.Ledger;
import org.muster.store.ledger.LedgerCheck;
import org.muster.store.migration.StoreFormat;
import org.muster.store.reading.Head;
import org.muster.store.reading.LatestBatches;
import org.muster.store.reading.Pins;
import org.muster.store.reading.TableReader;
import org.muster.store.segments.Tombstone;
import org.muster.store.segments.Tombstones;
import org.muster.store.writing.BatchLog;
import org.muster.store.writing.Transaction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a store's database open through failures, and has writers take turns.
 *
 * <p>What a failed database holds in memory is never believed again: it may be half a transaction.
 * It is closed without a checkpoint, and opened anew from its files. Each opening checks that those
 * hold the head that was last published, and the rows that the ledger lists.
 */
final class ReopeningDatabase implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ReopeningDatabase.class);

  /** Some seconds of reading. Upkeep gets to the rest. */
  private static final long CHECKED_AT_START_BYTES = 2L << 30;

  /** What lasts from one opening until the next failure. */
  record Open(
      Database database,
      Ledger ledger,
      BatchLog log,
      LatestBatches latest,
      Tombstones tombstones,
      SilentHours silentHours,
      IncompleteLists incompleteLists,
      GapCache gaps) {
    Transaction.Parts forWriting() {
      return new Transaction.Parts(database, ledger, log, tombstones, latest, gaps::changedAt);
    }
  }

  interface Work<T> {
    T run(Open open) throws SQLException, IOException;
  }

  /** Brings what is kept in memory of removals into line with the database. */
  interface Settling {
    void settle(Connection writer) throws SQLException, StoreException;
  }

  private final Settling settling;
  private final StoreFolder folder;
  private final String site;
  private final StoreLimits limits;
  private final Pins pins;
  private final Reserve reserve;

  /** Null once closed, and while a failed disk keeps the database from opening again. */
  private volatile @Nullable Open open;

  /** Must be closed before another is opened, as nothing else keeps two from one file. */
  private @Nullable Database closing;

  /** That of the open database, or of the one that is being opened. */
  private @Nullable BatchLog log;

  /** Whether a piece of work has the database, and all its memory, to itself. */
  private volatile boolean reserved;

  private volatile @Nullable String cannotOpen;
  private volatile @Nullable String damage;
  private volatile boolean wentBack;
  private volatile boolean lacksRows;
  private ConfirmedBatches noted = ConfirmedBatches.NONE;
  private boolean hasBeenOpen;
  private boolean isTurnTaken;
  private boolean hasBorrowed;
  private boolean closed;

  /** Each opening publishes the newest head that is on disk. */
  ReopeningDatabase(
      StoreFolder folder, String site, StoreLimits limits, Pins pins, Settling settling) {
    this.settling = settling;
    this.folder = folder;
    this.site = site;
    this.limits = limits;
    this.pins = pins;
    reserve = new Reserve(folder, limits.reservedDiskBytes());
  }

  private boolean hasRoom(Open current, long neededBytes) throws SQLException {
    long free = folder.freeBytes() + reserve.heldBytes();
    // The second test takes a statement, which most batches can do without.
    return limits.hasRoom(neededBytes, free, 0)
        || limits.hasRoom(neededBytes, free, current.database().reusableBytes());
  }

  void checkRoom(Open current, long neededBytes) throws SQLException, StoreException {
    if (!hasRoom(current, neededBytes)) {
      throw diskIsFull();
    }
  }

  StoreException diskIsFull() {
    return new StoreException(
        "The disk of %s is full (%d MB free): make room, or keep fewer logs."
            .formatted(folder.database(), folder.freeBytes() >> 20),
        null);
  }

  /** Whether there is room for work that makes none, such as a batch. */
  boolean hasRoomToAdd(Open current) throws SQLException {
    long usable = folder.freeBytes() + reserve.spareBytes(Need.LOG);
    return usable >= StoreLimits.ROOM_FOR_A_SHORT_LOG && hasRoom(current, 0);
  }

  /** For a turn that is about to write. Any other writer may take what is lent, so it waits. */
  void borrow(Need need) {
    hasBorrowed |= need != Need.NONE;
    reserve.lend(need);
  }

  /** As {@link #exclusively}, for upkeep that can wait while the disk is full. */
  void unlessFull(Work<?> work) throws StoreException {
    survey(
        current -> {
          if (hasRoomToAdd(current)) {
            borrow(Need.LOG);
            afterEveryBatch(work).run(current);
          }
          return true;
        });
  }

  /** For work that writes nothing, and needs no batch of the batch log. */
  <T> T survey(Work<T> work) throws StoreException {
    return inBareTurn(Need.NONE, prepared(work));
  }

  /** Waits for no writer, unless the database has to be opened. */
  Open current() throws StoreException {
    Open known = open;
    return known != null && !reserved && known.database().isUsable() ? known : ensureOpen();
  }

  /** As {@link #inTurn}, once the database has every batch. */
  <T> T exclusively(Work<T> work) throws StoreException {
    return inBareTurn(Need.ALL, afterEveryBatch(work));
  }

  /** The same, for work that cannot be repeated. */
  synchronized <T> T exclusivelyOnce(Work<T> work) throws StoreException {
    return once(Need.ALL, afterEveryBatch(work));
  }

  private static <T> Work<T> afterEveryBatch(Work<T> work) {
    return current -> {
      current.database().prepareToWrite();
      current.log().moveToDatabase();
      return work.run(current);
    };
  }

  /** For work that writes nothing and reads no log records. The ledger lists every batch. */
  <T> T lookUp(Work<T> work) throws StoreException {
    return inBareTurn(
        Need.NONE, prepared(current -> current.log().withLinesInLedger(() -> work.run(current))));
  }

  /** As {@link #inBareTurn}, with the database prepared. */
  <T> T inTurn(Work<T> work) throws StoreException {
    return inBareTurn(Need.ALL, prepared(work));
  }

  private static <T> Work<T> prepared(Work<T> work) {
    return current -> {
      current.database().prepareToWrite();
      return work.run(current);
    };
  }

  /**
   * Runs one piece of work at a time, which must call {@link Database#prepareToWrite} before it
   * uses the database. If it fails, the database is opened anew, which ends every reading, and the
   * work runs once more before any reader is let in. So readers cannot fail it by taking the
   * memory. The work must be safe to repeat, even if its first commit counted.
   */
  synchronized <T> T inBareTurn(Need need, Work<T> work) throws StoreException {
    Open current = ensureOpen();
    try {
      return attempt(current, need, work);
    } catch (StoreException e) {
      throw e;
    } catch (SQLException | IOException e) {
      LOG.info("Opening the logs of {} anew, after: {}", site, DuckDbErrors.reason(e));
    }
    reserved = true;
    try {
      return once(need, work);
    } finally {
      reserved = false;
    }
  }

  private <T> T once(Need need, Work<T> work) throws StoreException {
    Open current = ensureOpen();
    try {
      return attempt(current, need, work);
    } catch (StoreException e) {
      throw e;
    } catch (SQLException | IOException e) {
      StoreException failure = failure(e);
      try {
        // Only the files know whether a failed commit counts, and the head must say so.
        ensureOpen();
      } catch (StoreException stillFailing) {
        failure.addSuppressed(stillFailing);
      }
      throw failure;
    }
  }

  private <T> T attempt(Open current, Need need, Work<T> work) throws SQLException, IOException {
    if (isTurnTaken) {
      // A transaction is looking something up.
      return work.run(current);
    }
    Database database = current.database();
    isTurnTaken = true;
    try (Closeable _ = database::endTurn;
        var _ = database.company().enter(this)) {
      borrow(need);
      current.log().replaceIfTouched();
      T result = work.run(current);
      note(new ConfirmedBatches(pins.newest().sequence()));
      return result;
    } catch (StoreException | RefusedException refused) {
      throw refused;
    } catch (SQLException | IOException | RuntimeException | Error e) {
      database.fail();
      throw e;
    } finally {
      isTurnTaken = false;
      if (hasBorrowed) {
        hasBorrowed = false;
        reserve.refill();
      }
    }
  }

  private void note(ConfirmedBatches confirmed) {
    if (confirmed.latest() != noted.latest()) {
      folder.note(confirmed);
      noted = confirmed;
    }
  }

  private synchronized Open ensureOpen() throws StoreException {
    if (closed) {
      throw new StoreException("The site is shutting down: try again when it is back.", null);
    }
    Open known = open;
    if (known != null && known.database().isUsable()) {
      return known;
    }
    if (wentBack) {
      throw wentBackFailure();
    }
    if (!closeDatabase()) {
      throw new StoreException(
          "A question still holds " + folder.database() + ": try again.", null);
    }
    try {
      reserve.lend(Need.ALL);
      known = load();
      open = known;
      cannotOpen = null;
      hasBeenOpen = true;
      return known;
    } catch (SQLException | IOException | RuntimeException | Error e) {
      if (closing != null) {
        closing.fail();
      }
      closeDatabase();
      Throwables.throwIfUnchecked(e);
      StoreException failure = e instanceof StoreException clear ? clear : failure(e);
      cannotOpen = failure.getMessage();
      throw failure;
    } finally {
      reserve.refill();
    }
  }

  private Open load() throws SQLException, IOException {
    if (hasBeenOpen) {
      if (Files.notExists(folder.database())) {
        throw new IOException("the file is gone");
      }
      folder.lockAgain();
    } else if (Files.exists(folder.database())) {
      checkBlocks();
    }
    Database database = Database.open(folder, new StoreFormat(), site, limits, this::noteDamage);
    closing = database;

    Ledger ledger = new Ledger(database);
    Head stored = ledger.lastHead().orElse(Head.empty(site));
    BatchLog batchLog = new BatchLog(folder, database, ledger);
    log = batchLog;
    Head head = batchLog.recover(stored);
    Head published = pins.newest();
    if (!(batchLog.holds(published) || ledger.holds(published))
        || head.retainedFromMillis() < published.retainedFromMillis()) {
      wentBack = true;
      throw wentBackFailure();
    }
    ledger.deleteRowsAfter(stored);
    SortedMap<Long, Long> wrong = new LedgerCheck(database.writer(), stored).wrongBatches();
    if (!wrong.isEmpty() && hasBeenOpen && !lacksRows) {
      // Copies in memory may have the rows that are gone, and only a restart drops those.
      wentBack = true;
      throw wentBackFailure();
    }
    if (!wrong.isEmpty()) {
      LOG.error("These batches of {} have other numbers of rows than they had: {}", site, wrong);
      folder.markLoss();
    }
    noted = folder.confirmed();
    if (head.sequence() < noted.latest()) {
      LOG.error("{} had confirmed {} batches, and has {}", site, noted.latest(), head.sequence());
      folder.markLoss();
    }
    note(new ConfirmedBatches(head.sequence()));
    lacksRows = folder.isLossMarked();
    if (!lacksRows) {
      folder.deleteLogsSetAside();
    }
    Tombstones tombstones = new Tombstones(Tombstone.readAll(database.writer()));
    if (head.equals(stored) && head.oldestRecord().isEmpty() && head.newestRecord().isPresent()) {
      // Formats before 5 did not note it.
      head = head.with(head.times().withOldestOf(TableReader.ofWriter(database.writer(), head)));
    }
    try {
      settling.settle(database.writer());
    } catch (StoreException journalIsUnwritable) {
      // Memory is up to date, so questions can go on. The next batch tries again.
      LOG.warn("{}", journalIsUnwritable.getMessage());
    }
    pins.publish(head);
    closing = null;
    return new Open(
        database,
        ledger,
        batchLog,
        new LatestBatches(),
        tombstones,
        new SilentHours(),
        new IncompleteLists(),
        new GapCache(head.sequence()));
  }

  /** Before DuckDB reads them, or a checkpoint could copy their damage into sound blocks. */
  private void checkBlocks() {
    try {
      List<Damage> damaged = BlockChecksums.checkClosed(folder, CHECKED_AT_START_BYTES);
      if (!damaged.isEmpty()) {
        noteDamage(DuckDbErrors.ofDamaged(Lists.transform(damaged, Damage::block)));
      }
    } catch (IOException e) {
      LOG.warn("Could not check the blocks of {}: {}", folder.database(), e.getMessage());
    }
  }

  private StoreException wentBackFailure() {
    return new StoreException(
        ("%s was replaced while the peer ran, and lacks batches that it had confirmed. Stop the"
                + " peer, put back the newest state folder that you have, and start it.")
            .formatted(folder.database()),
        null);
  }

  boolean hasLostLogs() {
    return wentBack || lacksRows;
  }

  /** Makes the ledger agree with the rows that are left. */
  void acceptLoss() throws StoreException {
    exclusively(
        current -> {
          current
              .ledger()
              .correct(new LedgerCheck(current.database().writer(), pins.newest()).wrongBatches());
          current.log().giveUpTheRest();
          folder.deleteLogsSetAside();
          folder.unmarkLoss();
          lacksRows = false;
          return true;
        });
  }

  Optional<String> trouble() {
    String wrongRows =
        ("Some batches in %s do not have the rows that were confirmed. Restore the state folder,"
                + " or accept the loss with `muster site accept-loss`.")
            .formatted(folder.database());
    return Optional.ofNullable(cannotOpen)
        .or(() -> Optional.ofNullable(damage))
        .or(() -> lacksRows ? Optional.of(wrongRows) : Optional.empty());
  }

  private void noteDamage(Throwable failure) {
    if (damage == null && DuckDbErrors.showsDamage(failure)) {
      damage =
          "%s is damaged (%s). Check its disk, and restore the state folder from a backup."
              .formatted(folder.database(), DuckDbErrors.reason(failure));
      LOG.error("{}", damage);
    }
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    emptyBatchLog();
    if (!closeDatabase()) {
      LOG.warn("A question still holds the logs of {}, so they stay locked.", site);
      return;
    }
    try {
      folder.close();
    } catch (IOException e) {
      LOG.warn("Could not unlock the logs of {}: {}", site, e.getMessage());
    }
  }

  private void emptyBatchLog() {
    Open current = open;
    try {
      if (current != null && current.database().isUsable()) {
        attempt(
            current,
            Need.ALL,
            _ -> {
              current.log().trim();
              return true;
            });
      }
    } catch (SQLException | IOException e) {
      LOG.info("The last batches of {} stay in its batch log: {}", site, DuckDbErrors.reason(e));
    }
  }

  /** False if a statement has not ended in time. */
  private boolean closeDatabase() {
    try {
      if (log != null) {
        log.close();
      }
    } catch (IOException e) {
      LOG.debug("Could not close the batch log of {}: {}", site, e.getMessage());
    }
    log = null;
    Open current = open;
    open = null;
    if (current != null) {
      closing = current.database();
    }
    if (closing != null && closing.tryToClose()) {
      closing = null;
    }
    return closing == null;
  }

  StoreException failure(Throwable cause) {
    noteDamage(cause);
    String reason = DuckDbErrors.reason(cause);
    String advice =
        DuckDbErrors.lacksMemory(cause)
            ? "send smaller batches, or raise memory_megabytes"
            : "check its disk";
    return new StoreException(
        "Cannot use " + folder.database() + " (" + reason + "): " + advice + ".", cause);
  }
}
