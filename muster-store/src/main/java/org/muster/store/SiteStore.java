package org.muster.store;

import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.query.CoveredSite;
import org.muster.core.schema.IpNetwork;
import org.muster.core.schema.SiteNetworks;
import org.muster.store.ReopeningDatabase.Open;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.Gap;
import org.muster.store.batches.HeldSelection;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.RequestKey;
import org.muster.store.batches.Withdrawal;
import org.muster.store.database.Database;
import org.muster.store.database.StoreLimits;
import org.muster.store.database.Upgrade;
import org.muster.store.erasures.RecentErasures;
import org.muster.store.errors.NoSuchBatchException;
import org.muster.store.errors.StoreException;
import org.muster.store.files.Reserve.Need;
import org.muster.store.files.StoreFolder;
import org.muster.store.ledger.BatchEntry;
import org.muster.store.ledger.BulkBatch;
import org.muster.store.ledger.Gaps;
import org.muster.store.ledger.ImportEntry;
import org.muster.store.ledger.Ledger;
import org.muster.store.ledger.LedgerListing;
import org.muster.store.ledger.Receipt;
import org.muster.store.quarantine.HeldArea;
import org.muster.store.quarantine.HeldGroup;
import org.muster.store.reading.Head;
import org.muster.store.reading.Pins;
import org.muster.store.reading.TableReader;
import org.muster.store.removals.Removals;
import org.muster.store.repeats.WaitingStarts;
import org.muster.store.writing.Bars;
import org.muster.store.writing.Transaction;
import org.muster.store.writing.WithdrawalMessages.Bar;
import org.muster.store.writing.WithdrawalMessages.SavedWithdrawal;

/**
 * One site's logs and blocklist. Thread-safe. {@link #pin} and {@link #head} return at once; the
 * other methods take turns, and wait for the disk.
 */
public final class SiteStore implements Closeable {

  private final StoreFolder folder;
  private final String site;
  private final StoreLimits limits;
  private final SiteNetworks networks;
  private final Pins pins;
  private final ReopeningDatabase storage;
  private final Reorganiser reorganiser;
  private final WithdrawalJournal withdrawals = new WithdrawalJournal(this);

  private final UnstoredGaps unstoredGaps;
  private final WaitingStarts waitingStarts = new WaitingStarts();
  private final Losses losses = new Losses();
  private final BackdatedBatches backdated = new BackdatedBatches();

  /** A batch had a record that far ahead of the clock, at that {@link System#nanoTime}. */
  private record DatedAhead(Duration by, long storedNanos) {}

  private volatile long memoryBytes;
  private volatile @Nullable DatedAhead datedAhead;

  private long blocklistsDeletedBefore;

  private SiteStore(StoreFolder folder, String site, StoreLimits limits, SiteNetworks networks) {
    this.folder = folder;
    this.site = site;
    this.limits = limits;
    this.networks = networks;
    pins = new Pins(Head.empty(site));
    storage = new ReopeningDatabase(folder, site, limits, pins, withdrawals::settle);
    reorganiser = new Reorganiser(this, storage, pins);
    unstoredGaps =
        new UnstoredGaps(
            folder.unstoredGaps(), () -> writtenAtMillis(withdrawals.sequenceAtOpening()));
  }

  public static SiteStore open(Path folder, String site) throws StoreException {
    return open(folder, site, StoreLimits.DEFAULT, List.of());
  }

  /**
   * Makes the folder if there is none, and locks it.
   *
   * @param networks the site's own, from which new rows get a direction if they come without one
   */
  public static SiteStore open(
      Path folder, String site, StoreLimits limits, List<IpNetwork> networks)
      throws StoreException {
    SiteStore store =
        new SiteStore(StoreFolder.lock(folder), site, limits, new SiteNetworks(networks));
    try {
      store.storage.current();
      store.backdated.add(1, store.head().sequence());
      return store;
    } catch (StoreException e) {
      store.close();
      throw e;
    }
  }

  /**
   * Appends log records, or replaces the blocklist. On return the batch is on disk, and in every
   * snapshot opened from then on. After a {@link StoreException} the batch is stored whole or not
   * at all; sending it again under the same key is safe.
   */
  public Receipt append(LogBatch batch) throws StoreException {
    return appendTogether(List.of(batch));
  }

  /**
   * Appends batches as {@link #append} does, but all or none of them. The last one's key stands for
   * them all, and a repeat under it gives that batch's receipt.
   */
  Receipt appendTogether(List<LogBatch> batches) throws StoreException {
    return transact(
        batches.getLast().key(),
        transaction -> {
          for (LogBatch batch : batches) {
            transaction.append(batch);
          }
        });
  }

  /** Takes back rows, in a batch of its own. Snapshots that are open keep them. */
  public Receipt withdraw(Withdrawal withdrawal) throws StoreException {
    return commit(null, false, transaction -> new Removals(transaction).withdraw(withdrawal));
  }

  /**
   * Withdraws the records before a time, and returns whether it has. It does not if others have
   * been taken since their room was measured.
   */
  boolean dropForRoom(long beforeMillis, Head.Cuts measured) throws StoreException {
    AtomicBoolean isDropped = new AtomicBoolean();
    commit(
        null,
        false,
        transaction -> {
          isDropped.set(transaction.head().cuts().equals(measured));
          if (isDropped.get()) {
            new Removals(transaction).withdraw(new Withdrawal.Before(beforeMillis));
          }
        });
    return isDropped.get();
  }

  Receipt repeat(SavedWithdrawal saved) throws StoreException {
    return commit(null, false, transaction -> new Removals(transaction).repeat(saved));
  }

  void settleWithdrawals() throws StoreException {
    storage.inTurn(
        open -> {
          withdrawals.settle(open.database().writer());
          return true;
        });
  }

  void addBars(List<Bar> bars, boolean areErased) throws StoreException {
    commit(null, false, transaction -> Bars.add(transaction.connection(), bars, areErased));
  }

  public WaitingStarts waitingStarts() {
    return waitingStarts;
  }

  public RecentErasures recentErasures() {
    return withdrawals.erasures();
  }

  public WithdrawalJournal withdrawals() {
    return withdrawals;
  }

  /** Stores the rows of held records, or drops them. It is refused if there are none. */
  public Receipt settleHeld(HeldSelection selection, boolean stores) throws StoreException {
    return commit(
        null,
        stores,
        transaction -> {
          HeldArea.Filter filter = HeldArea.Filter.of(selection);
          if (!stores) {
            new Removals(transaction).journalDropOf(filter);
          }
          if (!transaction.settleHeld(filter, stores)) {
            throw new NoSuchBatchException("such held records");
          }
        });
  }

  /** Drops the held records and the gaps that have passed the age of retention. */
  void dropDoubtsBefore(long millis) throws StoreException {
    losses.expireBefore(millis);
    if (head().heldRecords() > 0 || head().doubts().lastGapMillis() != Head.NEVER) {
      commit(
          null,
          false,
          transaction -> {
            // A list does not expire, and a date that is in doubt proves no age.
            String expired =
                "NOT of_blocklist AND dated < %d AND (held_at < %<d OR cause <> '%s')"
                    .formatted(millis, HoldCause.UNKNOWN_TIME);
            transaction.settleHeld(HeldArea.Filter.where(expired), false);
            transaction.dropGapsBefore(millis);
          });
    }
  }

  /**
   * Ends the gap of a stop that a clock which was ahead has dated. A wrong time would erase a true
   * gap, so other members must bear this one out.
   */
  public void endStopsAt(long nowMillis) throws StoreException {
    if (head().doubts().lastGapMillis() > nowMillis + Gaps.CLOCKS_AGREE_MILLIS) {
      commit(null, false, transaction -> transaction.endStopsAt(nowMillis));
    }
  }

  /** Commits all of a change or nothing. A repeat under its key gives the first receipt. */
  public Receipt transact(@Nullable RequestKey key, Transaction.Change change)
      throws StoreException {
    return commit(key, true, change);
  }

  /**
   * @param addsRows false for what must work on a disk that is too full for batches
   */
  private Receipt commit(@Nullable RequestKey key, boolean addsRows, Transaction.Change change)
      throws StoreException {
    AtomicReference<Receipt> attempted = new AtomicReference<>();
    return storage.inBareTurn(
        addsRows ? Need.NONE : Need.ALL,
        open -> {
          Receipt first = attempted.get();
          if (first != null && head().sequence() >= first.sequence()) {
            // The first attempt failed only after its commit had reached the disk.
            withdrawals.settle(open.database().writer());
            return first;
          }
          Optional<Receipt> earlier = key == null ? Optional.empty() : open.log().receiptFor(key);
          if (key != null && earlier.isEmpty()) {
            earlier = open.ledger().receiptFor(key, Head.empty(site), rehearsalOf(change, open));
          }
          if (earlier.isPresent()) {
            return earlier.get();
          }
          if (addsRows && !limits.hasRoom(0, folder.freeBytes(), 0)) {
            // The room inside the database may do, but then no long log of batches may gather.
            open.database().prepareToWrite();
            if (!storage.hasRoomToAdd(open)) {
              throw storage.diskIsFull();
            }
            storage.borrow(Need.LOG);
            open.log().moveToDatabase();
          } else if (addsRows) {
            storage.borrow(Need.LOG);
          }
          deleteReplacedBlocklists(open);
          withdrawals.settle(open.database().writer());
          Transaction transaction =
              new Transaction(open.forWriting(), head(), networks, withdrawals::append);
          Receipt receipt;
          try {
            receipt = transaction.prepare(key, change);
          } catch (StoreException | RuntimeException rolledBack) {
            withdrawals.settle(open.database().writer());
            throw rolledBack;
          }
          if (receipt.sequence() > head().sequence()) {
            attempted.set(receipt);
            if (transaction.isBackdated()) {
              backdated.add(head().sequence() + 1, receipt.sequence());
            }
          }
          Head after = transaction.commit();

          try {
            withdrawals.settle(open.database().writer());
          } finally {
            pins.publish(after);
          }
          transaction
              .farAhead()
              .ifPresent(by -> datedAhead = new DatedAhead(by, System.nanoTime()));
          return receipt;
        });
  }

  /** Rows are hashed with their directions, and the site may have named its networks since. */
  private Ledger.Rehearsal rehearsalOf(Transaction.Change change, Open open) {
    return (from, to) -> {
      for (SiteNetworks then : List.of(networks, new SiteNetworks(List.of()))) {
        if (new Transaction(open.forWriting(), from, then, _ -> {})
            .rehearse(change)
            .chain()
            .equals(to.chain())) {
          return true;
        }
      }
      return false;
    };
  }

  /**
   * The latest batches before a sequence, of one import or of any origin, with the newest first.
   */
  public List<BatchEntry> batches(long beforeSequence, int limit, @Nullable String importId)
      throws StoreException {
    return onWriter(
        connection -> new LedgerListing(connection).batches(beforeSequence, limit, importId));
  }

  /** With the newest first. */
  public List<ImportEntry> imports() throws StoreException {
    return onWriter(connection -> new LedgerListing(connection).imports());
  }

  /** With the largest first. */
  public List<HeldGroup> held() throws StoreException {
    return head().heldRecords() == 0 ? List.of() : onWriter(HeldArea::groups);
  }

  /** Empty unless the store has had batches in a format before 5. */
  public Optional<Upgrade> upgrade() throws StoreException {
    return onWriter(Upgrade::of);
  }

  /** The time of the last batch up to this one, or else of the store's making. */
  public long writtenAtMillis(long sequence) throws StoreException {
    List<BatchEntry> last = batches(sequence + 1, 1, null);
    return last.isEmpty() ? createdAtMillis() : last.getFirst().committedAtMillis();
  }

  /** The last batch that is known to have been committed by a time, or 0. */
  public long lastBatchBy(long millis) throws StoreException {
    String sql = "SELECT max(sequence) FROM ledger WHERE committed_at <= " + millis;
    return onWriter(connection -> Database.number(connection, sql).orElse(0));
  }

  /** Appends text that is in memory; see {@link LogBatch#ofCsv}. */
  public Receipt appendCsv(Table table, ByteArrayInputStream csv, @Nullable String key)
      throws StoreException {
    return append(LogBatch.ofCsv(table, ByteSource.wrap(csv.readAllBytes())).withKey(key));
  }

  /** Appends a batch that is too large to pass row by row. It is stored whole or not at all. */
  public void appendInBulk(BulkBatch batch) throws StoreException {
    reorganiser.appendInBulk(batch);
  }

  Reorganiser reorganiser() {
    return reorganiser;
  }

  /** Opens the newest snapshot, without running a statement. The caller must close it. */
  public Snapshot pin() throws StoreException {
    return snapshot(_ -> pins.pin());
  }

  /**
   * Opens the oldest snapshot that holds that batch, is no older than the one that this method
   * opened last, and was the newest a moment ago. After a pause, that is the newest.
   */
  public Snapshot pinAtLeast(long sequence) throws StoreException {
    return snapshot(unstored -> pins.pinAtLeast(sequence, !unstored.isEmpty(), System.nanoTime()));
  }

  /**
   * The same for the first reader of a series. For some seconds its later readers get that one's
   * snapshot, unless more than log records have changed.
   */
  public Snapshot pinAtLeast(long sequence, String series) throws StoreException {
    return snapshot(
        unstored -> pins.pinAtLeast(sequence, series, !unstored.isEmpty(), System.nanoTime()));
  }

  /**
   * Opens a snapshot that a manifest lists, less whatever has been dropped or withdrawn since.
   * Empty if this store never had it, or has forgotten it or a blocklist that is to be read.
   */
  public Optional<Snapshot> pin(CoveredSite listed, boolean readsBlocklist) throws StoreException {
    Optional<Head> pinned =
        storage.lookUp(
            open -> {
              Ledger ledger = open.ledger();
              List<Head> heads =
                  listed.getSequence() == 0
                      ? List.of(Head.empty(site))
                      : ledger.headsAt(listed.getSequence());
              for (Head head : heads) {
                long list = head.blocklistSequence();
                if (head.snapshot().equals(listed.getSnapshot())
                    && (!readsBlocklist
                        || (ledger.keepsBlocklist(list) && !ledger.isWithdrawn(list)))) {
                  return Optional.of(pins.pin(head.with(head().cuts())));
                }
              }
              return Optional.empty();
            });
    return pinned.isPresent() ? Optional.of(snapshot(_ -> pinned.get())) : Optional.empty();
  }

  private Snapshot snapshot(Function<List<Gap>, Head> pin) throws StoreException {
    Open current = storage.current();
    Database database = current.database();
    Connection connection;
    try {
      connection = database.readers().borrow();
    } catch (SQLException e) {
      if (!database.isUsable()) {
        return snapshot(pin);
      }
      throw storage.failure(e);
    }
    // Taken before the head, so that a gap which is committed meanwhile is in one of the two.
    List<Gap> unstored = unstoredGaps.shown();
    Head head = pin.apply(unstored);
    return new Snapshot(
        site,
        head,
        unstored,
        losses,
        current,
        connection,
        () -> snapshot(_ -> pins.pin(head)),
        () -> {
          database.readers().giveBack(connection);
          pins.release(head);
        });
  }

  public BackdatedBatches backdated() {
    return backdated;
  }

  public Losses losses() {
    return losses;
  }

  public UnstoredGaps unstoredGaps() {
    return unstoredGaps;
  }

  public Head head() {
    return pins.newest();
  }

  /**
   * Whether the store is known to lack rows that it had confirmed. The site must then stay out of
   * answers. Returns at once.
   */
  public boolean hasLostLogs() {
    return storage.hasLostLogs();
  }

  /** Goes on with the rows that are left. A store that was replaced must be opened anew instead. */
  public void acceptLoss() throws StoreException {
    if (hasLostLogs()) {
      // What is left is not what the present snapshot ID names, so an empty batch gives a new one.
      append(LogBatch.withoutRows());
      storage.acceptLoss();
    }
  }

  /** How far the last record from the future was ahead, if one came in this run's last day. */
  public Optional<Duration> recentlyDatedAhead() {
    return Optional.ofNullable(datedAhead)
        .filter(last -> System.nanoTime() - last.storedNanos() < Duration.ofDays(1).toNanos())
        .map(DatedAhead::by);
  }

  /** What is wrong with the store's files, and what the operator can do. Returns at once. */
  public Optional<String> trouble() {
    return storage.trouble();
  }

  /** Reads every value of every table, and so throws if a block in use fails its checksum. */
  public void readEverything() throws StoreException {
    scrub(Long.MAX_VALUE);
    try (Snapshot snapshot = pin()) {
      snapshot.read(TableReader::readEverything);
    } catch (SQLException e) {
      throw storage.failure(e);
    }
  }

  /**
   * Checks about so many bytes of the database's blocks. Damage is reported as {@link #trouble},
   * and fails whatever reads it from then on.
   */
  public void scrub(long bytes) throws StoreException {
    Database database = storage.current().database();
    try {
      database.checkBlocks(bytes);
    } catch (IOException e) {
      throw storage.failure(e);
    }
  }

  /** {@link Head#chain} as it was after an earlier batch; empty once retention has forgotten it. */
  public Optional<ByteString> chainAt(long sequence) throws StoreException {
    return storage.lookUp(open -> open.ledger().headAt(sequence).map(Head::chain));
  }

  /** The position in the last {@link Bookmark} that was committed for the source. */
  public Optional<String> position(String source) throws StoreException {
    return Optional.ofNullable(positions(List.of(source)).get(source));
  }

  /** The {@link #position} of each of the sources that has one. */
  public Map<String, String> positions(Collection<String> sources) throws StoreException {
    return storage.survey(open -> open.log().positions(sources));
  }

  /** The sources whose names begin so, each with the time of its oldest remaining bookmark. */
  public Map<String, Long> earliestBookmarks(String prefix) throws StoreException {
    return storage.lookUp(open -> open.ledger().earliestBookmarks(prefix));
  }

  /** To be called about once a minute. The system's own cache keeps what this lets go of. */
  public void releaseMemory() throws StoreException {
    memoryBytes = storage.survey(open -> open.database().releaseCachedBlocks());
  }

  /** Has the database take the batch log's batches, unless the disk is too full for that. */
  void emptyBatchLog() throws StoreException {
    storage.unlessFull(_ -> true);
  }

  /** As of the last {@link #releaseMemory}. Returns at once. */
  public long memoryBytes() {
    return memoryBytes;
  }

  /** Hides older log records from snapshots that are opened from now on. */
  void retainFrom(long millis) throws StoreException {
    storage.exclusively(
        open -> {
          if (millis > head().retainedFromMillis()) {
            Head head = head().retainingFrom(millis);
            head =
                head.with(
                    head.times()
                        .withOldestOf(TableReader.ofWriter(open.database().writer(), head)));
            open.ledger().recordRetention(head);
            pins.publish(head);
            withdrawals.expire(open.database().writer());
          }
          return millis;
        });
  }

  /** A short statement that only reads. The tables of log records may lack the last batches. */
  interface Lookup<T> {
    T run(Connection connection) throws SQLException;
  }

  /** Runs it in its turn among the batches, so that questions cannot keep it waiting. */
  <T> T onWriter(Lookup<T> lookup) throws StoreException {
    return storage.lookUp(
        open -> {
          T found = lookup.run(open.database().writer());
          open.database().confirmReading();
          return found;
        });
  }

  /** Statements that only read, and may take long. */
  interface Survey<T> {
    T run(TableReader reader) throws SQLException;
  }

  /** Runs them on the newest snapshot, beside batches. */
  <T> T read(Survey<T> survey) throws StoreException {
    List<T> found = new ArrayList<>();
    try (Snapshot snapshot = pin()) {
      snapshot.read(reader -> found.add(survey.run(reader)));
      return found.getFirst();
    } catch (SQLException e) {
      throw storage.failure(e);
    }
  }

  StoreLimits limits() {
    return limits;
  }

  /** Those that are before both, and never the head. Their idempotency keys go with them. */
  void forgetBatchesBefore(long sequence, long millis) throws StoreException {
    storage.unlessFull(open -> open.ledger().trim(Math.min(sequence, head().sequence()), millis));
  }

  OptionalLong lastCommitMillis() throws StoreException {
    return storage.lookUp(open -> open.ledger().lastCommitMillis());
  }

  Path clockFile() {
    return folder.clock();
  }

  long createdAtMillis() throws StoreException {
    return storage.current().database().createdAtMillis();
  }

  @Override
  public void close() {
    storage.close();
  }

  private void deleteReplacedBlocklists(Open current) throws SQLException {
    if (head().blocklistSequence() <= blocklistsDeletedBefore) {
      return;
    }
    long oldestInUse = pins.least(Head::blocklistSequence);
    if (oldestInUse > blocklistsDeletedBefore) {
      current.database().prepareToWrite();
      long oldestKept =
          Math.min(oldestInUse, current.ledger().oldestBlocklist(Ledger.KEPT_BLOCKLISTS));
      current.database().change("DELETE FROM blocklist WHERE batch < " + oldestKept);
      blocklistsDeletedBefore = oldestInUse;
    }
  }
}
