package org.muster.store.writing;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.hash.Hashing;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongConsumer;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.core.schema.SiteNetworks;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.Gap;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HeldSelection;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;
import org.muster.store.batches.Remark;
import org.muster.store.batches.RequestKey;
import org.muster.store.batches.Settlement;
import org.muster.store.database.Database;
import org.muster.store.errors.StoreException;
import org.muster.store.ledger.BatchEntry.Kind;
import org.muster.store.ledger.Gaps;
import org.muster.store.ledger.Ledger;
import org.muster.store.ledger.Receipt;
import org.muster.store.quarantine.FormerListDoubts;
import org.muster.store.quarantine.HeldArea;
import org.muster.store.quarantine.HeldArea.Filter;
import org.muster.store.quarantine.HeldArea.Released;
import org.muster.store.quarantine.ReleasedRecords;
import org.muster.store.quarantine.SortedRemarks;
import org.muster.store.quarantine.TakenRecord;
import org.muster.store.reading.Head;
import org.muster.store.reading.HeldBatch;
import org.muster.store.reading.LatestBatches;
import org.muster.store.segments.StoredTables;
import org.muster.store.segments.Tombstone;
import org.muster.store.segments.Tombstones;
import org.muster.store.writing.WithdrawalMessages.SavedWithdrawal;

/**
 * Batches that are committed together or not at all. See {@code SiteStore.transact}. The database's
 * own transaction begins only when it is needed. One that never needs it becomes a record of the
 * {@link BatchLog}.
 */
public final class Transaction {
  /** May be run again after a failure, so it must change nothing but the transaction. */
  public interface Change {
    void apply(Transaction transaction) throws SQLException, StoreException;
  }

  /** Takes what the {@code WithdrawalJournal} must have before this is committed. */
  public interface Journal {
    void append(SavedWithdrawal entry) throws StoreException;
  }

  /**
   * The parts of an open store that a transaction changes.
   *
   * @param gapsChanged hears the number of a committed batch that has changed the gaps
   */
  public record Parts(
      Database database,
      Ledger ledger,
      BatchLog log,
      Tombstones tombstones,
      LatestBatches latest,
      LongConsumer gapsChanged) {}

  private final Parts open;
  private final Journal journal;
  private final SiteNetworks networks;
  private final long nowMillis = System.currentTimeMillis();
  private final List<Ledger.Line> lines = new ArrayList<>();

  private final LatestBatches written = new LatestBatches();

  /** Those of the held records whose rows the next batch has. */
  private final List<Long> releasedMarks = new ArrayList<>();

  /** The batches so far, until the database's transaction begins. */
  private final List<HeldBatch> waiting = new ArrayList<>();

  private long waitingWeight;
  private boolean hasBegun;
  private @Nullable SmallCommit small;

  private final Head before;
  private Head head;
  private long newestMillis = Head.NEVER;
  private boolean isBackdated;
  private boolean changesGaps;
  private boolean isOneRequest;

  public Transaction(Parts open, Head before, SiteNetworks networks, Journal journal) {
    this.open = open;
    this.journal = journal;
    this.before = before;
    this.networks = networks;
    head = before;
  }

  /** The number that the next batch gets. */
  public long nextSequence() {
    return head.sequence() + 1;
  }

  /** Adds the batch, and after it any rows that its remarks release. Its key is not looked at. */
  public Receipt append(LogBatch batch) throws SQLException, StoreException {
    int first = lines.size();
    Bookmark version = batch.bookmark();
    if (version != null && version.replaces() != null) {
      ledger().checkReplaced(version);
    }
    if (version != null && batch.table() == Table.BLOCKLIST) {
      WithdrawnLists withdrawn = new WithdrawnLists(connection(), version.source());
      if (withdrawn.barAny()) {
        if (withdrawn.include(batch.rows())) {
          Bookmark keptOut = new Bookmark(version.source(), version.position() + Bookmark.KEPT_OUT);
          return append(LogBatch.withoutRows().withBookmark(keptOut).from(batch.origin()));
        }
        journal(withdrawn.lifting());
      }
    }
    long sequence = nextSequence();
    SortedRemarks remarks = new SortedRemarks(batch, sequence);
    boolean heldAny = head.heldRecords() > 0;
    if (batch.table() == Table.BLOCKLIST && heldAny) {
      countHeld(-FormerListDoubts.entriesOf(connection(), head.blocklistSequence()));
    }
    if (!remarks.stillHeld().isEmpty()) {
      heldArea().add(sequence, batch.origin(), remarks.stillHeld(), nowMillis);
      countHeld(remarks.stillHeld().size());
    }
    if (!remarks.gaps().isEmpty()) {
      changesGaps = true;
      Gaps.add(connection(), sequence, batch.origin(), remarks.gaps());
      remarks.gaps().forEach(gap -> head = head.with(head.doubts().and(gap)));
    }
    write(batch, remarks.stillHeld().size());
    if (heldAny) {
      settle(remarks.settlements(), batch.origin().source(), sequence);
    }
    writeReleased(remarks.released());
    return receiptFrom(first);
  }

  public void journal(SavedWithdrawal saved) throws SQLException, StoreException {
    journal.append(saved);
    uphold(saved);
  }

  public void uphold(SavedWithdrawal saved) throws SQLException {
    WithdrawalIds.add(connection(), saved.getId());
    Bars.add(connection(), saved.getBarsList(), !saved.getAddress().isEmpty());
  }

  /** Returns the sources that hold records which this would settle. */
  public List<String> sourcesAwaiting(Settlement evidence) throws SQLException {
    return heldArea().sources(evidence.cause(), evidence.subject());
  }

  /**
   * Removes the earliest held records with these subjects, and returns them as they came. The
   * caller must append what they now give.
   */
  public List<TakenRecord> takeHeldRaw(
      HeldSelection selection, Collection<String> subjects, int most) throws SQLException {
    if (head.heldRecords() == 0) {
      return List.of();
    }
    List<TakenRecord> taken =
        heldArea()
            .takeRaw(
                Filter.of(selection)
                    .and(
                        "subject IN (SELECT unnest(?))",
                        connection().createArrayOf("TEXT", subjects.toArray())),
                most);
    countHeld(-taken.size());
    return taken;
  }

  /**
   * Says that the next batch has all the rows of these records, so that withdrawing it bars them.
   */
  public void releaseInNextBatch(List<TakenRecord> records) {
    releasedMarks.clear();
    records.forEach(record -> releasedMarks.add(record.mark()));
  }

  /** A source's bookmark as the earlier transactions have left it; empty if it has none. */
  public String position(String source) throws SQLException {
    return ledger().positions(List.of(source)).getOrDefault(source, "");
  }

  /** Adds the gaps that their source has not reported before, as when a file is imported again. */
  public void appendNewGaps(List<Gap> gaps, Origin origin) throws SQLException, StoreException {
    List<Gap> fresh = new ArrayList<>(gaps);
    fresh.removeAll(Gaps.of(connection(), origin));
    appendGaps(fresh, origin);
  }

  public void appendGaps(List<Gap> gaps, Origin origin) throws SQLException, StoreException {
    if (!gaps.isEmpty()) {
      append(LogBatch.withoutRows().withRemarks(gaps).from(origin));
    }
  }

  public void dropGapsBefore(long millis) throws SQLException {
    changesGaps = true;
    new Gaps().dropBefore(connection(), millis);
  }

  public void endStopsAt(long millis) throws SQLException {
    changesGaps = true;
    Gaps.endStopsAt(connection(), millis);
  }

  /** Returns how many records are held for a cause by now. */
  public long heldAs(HoldCause cause) throws SQLException {
    return Database.number(
            connection(), "SELECT count(*) FROM held WHERE cause = '" + cause.name() + "'")
        .orElse(0);
  }

  /** The snapshot that this has made so far. */
  public Head head() {
    return head;
  }

  /** The snapshot that this began with. */
  public Head before() {
    return before;
  }

  public Ledger ledger() throws SQLException {
    begin();
    return open.ledger();
  }

  public DuckDBConnection connection() throws SQLException {
    begin();
    return open.database().writer();
  }

  private void begin() throws SQLException {
    if (!hasBegun) {
      hasBegun = true;
      open.log().begin();
      open.log().insert(waiting);
      waiting.clear();
    }
  }

  private void rollBack() throws SQLException {
    if (hasBegun) {
      open.log().rollBack();
    }
  }

  /**
   * Holds the replies that release 0.3.0 hid from snapshots. That takes a batch, if there are any.
   */
  public void holdFormerRepeats(Origin origin) throws SQLException, StoreException {
    int moved = FormerListDoubts.holdEqualCounts(connection());
    if (moved > 0) {
      countHeld(moved);
      append(LogBatch.withoutRows().from(origin));
    }
  }

  /** Stores or drops held records. That takes a batch. Returns false if there are none. */
  public boolean settleHeld(Filter filter, boolean stores) throws SQLException {
    Head earlier = head;
    if (!stores) {
      // No other reading has stored these, so an import under the right map must find them new.
      heldArea().forgetLines(filter.and("cause = ?", HoldCause.UNMATCHED_MAPPING.name()));
      heldArea().leaveLinesToOriginals(filter);
    }
    takeHeld(filter, stores);
    if (head.sequence() == earlier.sequence() && !head.equals(earlier)) {
      Head after = head.afterDroppingHeld(Hashing.sha256().hashLong(head.heldRecords()));
      add(new Ledger.Line(after, Kind.HELD_DROPPED, Receipt.unchanged(after), null, null));
    }
    return !head.equals(earlier);
  }

  /** Has the last batch's number stand for them all, as it does under a key. */
  public void countAsOneRequest() {
    isOneRequest = true;
  }

  /** Runs the change and writes its lines. The caller must commit, unless this throws. */
  public Receipt prepare(@Nullable RequestKey given, Change change)
      throws SQLException, StoreException {
    RequestKey key;
    UUID request;
    try {
      change.apply(this);
      key = given == null && isOneRequest ? RequestKey.unique() : given;
      request = key == null || lines.isEmpty() ? null : key.requestHash();
    } catch (StoreException | RuntimeException | Error e) {
      rollBack();
      throw e;
    }
    if (!lines.isEmpty()) {
      // Evidence that drops held records makes no batch of its own.
      lines.add(lines.removeLast().with(head));
      Ledger.Entry entry =
          new Ledger.Entry(lines, key == null ? null : key.keyHash(), request, nowMillis);
      if (waiting.size() == lines.size()) {
        small = new SmallCommit(entry, waiting);
      } else {
        ledger().add(List.of(entry));
      }
    }
    return receiptFrom(0);
  }

  /** Returns the head that the change would lead to, and leaves nothing of it. */
  public Head rehearse(Change change) throws SQLException, StoreException {
    try {
      change.apply(this);
      return head;
    } finally {
      rollBack();
    }
  }

  /** Commits, and returns the head to publish. After a failure only the files know the outcome. */
  public Head commit() throws SQLException, StoreException {
    boolean withdraws = head.withdrawalSequence() != before.withdrawalSequence();
    if (withdraws) {
      open.tombstones().set(Tombstone.readAll(connection()));
    }
    if (small != null) {
      open.log().append(small, before);
    } else if (hasBegun) {
      open.log().commit();
    }
    if (changesGaps || withdraws) {
      open.gapsChanged().accept(head.sequence());
    }
    open.latest().addAll(written);
    return head;
  }

  /** Whether it has a record, stored or held, that may be from before the gap of a reboot. */
  public boolean isBackdated() {
    return isBackdated;
  }

  /** How far the newest record that was written lies ahead of the clock, if that is far. */
  public Optional<Duration> farAhead() {
    return newestMillis > nowMillis + Head.FAR_AHEAD.toMillis()
        ? Optional.of(Duration.ofMillis(newestMillis - nowMillis))
        : Optional.empty();
  }

  private void write(LogBatch batch, long newlyHeld) throws SQLException {
    if (!releasedMarks.isEmpty()) {
      ReleasedRecords.add(connection(), releasedMarks, nextSequence(), nowMillis);
      releasedMarks.clear();
    }
    HeldBatch first = new HeldBatch(batch.table(), nextSequence(), nowMillis);
    RowWriter writer = new RowWriter(first, networks, head.retainedFromMillis(), nowMillis);
    for (Row row : batch.rows()) {
      checkArgument(row.table() == batch.table(), "a row of another table");
      writer.write(row);
      if (writer.isPartFull()) {
        insert(writer.takePart());
      }
    }
    HeldBatch last = writer.takePart();
    if (!hasBegun && last.isWhole() && open.log().hasRoomFor(waitingWeight + last.weight())) {
      waiting.add(last);
      waitingWeight += last.weight();
    } else {
      insert(last);
    }
    written.add(last);
    Head after = head.after(batch.table(), writer.contentHash(batch.remarks()), writer.times());
    Receipt receipt =
        new Receipt(
            writer.rows(), writer.expiredRows(), newlyHeld, 0, after.sequence(), after.snapshot());
    add(new Ledger.Line(after, Kind.of(batch.table()), receipt, batch.origin(), batch.bookmark()));
    newestMillis = Math.max(newestMillis, writer.times().newestMillis());
    long recent = nowMillis - Gap.LONGEST_LAG.toMillis();
    long oldest = writer.times().oldestMillis();
    isBackdated |= oldest != Head.NEVER && oldest < recent;
    for (Remark remark : batch.remarks()) {
      isBackdated |=
          remark instanceof HeldRecord held && held.times().anyMatch(time -> time < recent);
    }
  }

  private void insert(HeldBatch part) throws SQLException {
    begin();
    open.log().insert(List.of(part));
  }

  /** One statement serves all the settlements of a cause that decide alike. */
  private void settle(Collection<Settlement> settlements, String source, long batch)
      throws SQLException {
    record Decision(HoldCause cause, boolean stores) {}
    var decisions = Multimaps.index(settlements, each -> new Decision(each.cause(), each.stores()));
    for (Decision decision : decisions.keySet()) {
      Object[] subjects = decisions.get(decision).stream().map(Settlement::subject).toArray();
      takeHeld(
          Filter.of(new HeldSelection(source, decision.cause()))
              .and("batch < ?", batch)
              .and("subject IN (SELECT unnest(?))", connection().createArrayOf("TEXT", subjects)),
          decision.stores());
    }
  }

  private void takeHeld(Filter filter, boolean stores) throws SQLException {
    if (!stores) {
      countHeld(-heldArea().drop(filter));
      return;
    }

    int taken;
    do {
      List<Released> rows = new ArrayList<>();
      taken = heldArea().takeSome(filter, rows);
      countHeld(-taken);
      writeReleased(rows);
    } while (taken > 0);
  }

  /** Rows keep their origin, sharers and hashes, so that removals treat them as any others. */
  private void writeReleased(List<Released> released) throws SQLException {
    record Destination(Origin origin, Table table, boolean hasLines) {}
    var batches =
        Multimaps.index(
            released,
            each ->
                new Destination(
                    each.origin(), each.row().table(), each.line() != HeldRecord.NO_LINE));
    for (Destination batch : batches.keySet()) {
      Iterable<Row> rows = Lists.transform(batches.get(batch), Released::row);
      Bookmark copied = null;
      if (batch.table() == Table.BLOCKLIST) {
        copied = new Bookmark(Bookmark.COPIED_LIST, Long.toString(head.blocklistSequence()));
        rows =
            Iterables.concat(StoredTables.blocklist(connection(), head.blocklistSequence()), rows);
      } else {
        batches.get(batch).stream()
            .map(Released::mark)
            .filter(mark -> mark != ReleasedRecords.NO_MARK)
            .forEach(releasedMarks::add);
      }
      new SharedBatches(this)
          .passOn(Lists.transform(batches.get(batch), Released::batch), nextSequence());
      if (batch.hasLines()) {
        new RecordHashes(this)
            .move(
                Lists.transform(batches.get(batch), Released::batch),
                Lists.transform(batches.get(batch), Released::line),
                nextSequence());
      }
      write(LogBatch.of(batch.table(), rows).withBookmark(copied).from(batch.origin()), 0);
    }
  }

  private HeldArea heldArea() throws SQLException {
    return new HeldArea(connection());
  }

  private void countHeld(long change) {
    changesGaps |= change != 0;
    head = head.with(head.doubts().holding(change));
  }

  public Receipt add(Ledger.Line line) {
    lines.add(line);
    head = line.head();
    return line.receipt();
  }

  private Receipt receiptFrom(int firstLine) {
    return lines.stream()
        .skip(firstLine)
        .map(Ledger.Line::receipt)
        .reduce(Receipt.unchanged(head), Receipt::and);
  }
}
