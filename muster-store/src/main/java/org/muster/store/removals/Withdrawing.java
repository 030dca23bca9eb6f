package org.muster.store.removals;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import org.duckdb.DuckDBConnection;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.Withdrawal;
import org.muster.store.database.Database;
import org.muster.store.database.SideTable;
import org.muster.store.database.Sql;
import org.muster.store.erasures.ErasedFormerFlows;
import org.muster.store.erasures.ErasedRows;
import org.muster.store.errors.NoSuchBatchException;
import org.muster.store.errors.RefusedException;
import org.muster.store.errors.StoreException;
import org.muster.store.ledger.BatchEntry.Kind;
import org.muster.store.ledger.Ledger;
import org.muster.store.ledger.LedgerListing;
import org.muster.store.ledger.Receipt;
import org.muster.store.quarantine.FormerListDoubts;
import org.muster.store.quarantine.HeldArea;
import org.muster.store.quarantine.HeldArea.Filter;
import org.muster.store.quarantine.ReleasedRecords;
import org.muster.store.reading.Head;
import org.muster.store.reading.RecordTimes;
import org.muster.store.reading.TableReader;
import org.muster.store.segments.Period;
import org.muster.store.segments.Restriction;
import org.muster.store.segments.StoredTables;
import org.muster.store.segments.Tombstone;
import org.muster.store.writing.RecordHashes;
import org.muster.store.writing.SharedBatches;
import org.muster.store.writing.Transaction;
import org.muster.store.writing.WithdrawalMessages.SavedWithdrawal;
import org.muster.store.writing.WithdrawnLists;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out one {@link Withdrawal}, inside a transaction. It deletes no log record, since older
 * snapshots may be reading it, and leaves a {@link Tombstone} instead.
 */
public final class Withdrawing {

  /** The lines of a larger withdrawal go into several entries, so that none fills the heap. */
  static final long LINES_IN_AN_ENTRY = 100_000;

  private static final Logger LOG = LoggerFactory.getLogger(Withdrawing.class);

  private final Ledger ledger;
  private final Transaction transaction;
  private final DuckDBConnection connection;
  private final Head before;
  private final long sequence;
  private final SavedWithdrawal.Builder saved = Removals.newEntry();
  private long blocklistSequence;
  private long completeFromMillis;
  private Set<SideTable> spared = Set.of();
  private boolean isRepeat;
  private long rows;
  private long heldRecords;

  Withdrawing(Transaction transaction) throws SQLException {
    ledger = transaction.ledger();
    this.transaction = transaction;
    connection = transaction.connection();
    before = transaction.head();
    sequence = before.sequence() + 1;
    blocklistSequence = before.blocklistSequence();
    completeFromMillis = before.cuts().completeFromMillis();
  }

  /** Carries out what the operator or the limit on size asks for, unless it must be refused. */
  Ledger.Line run(Withdrawal withdrawal) throws SQLException, StoreException {
    return line(
        switch (withdrawal) {
          case Withdrawal.OfBatches named ->
              asked(withTheirRequests(named.sequences()), named.withShared());
          case Withdrawal.OfImport named -> asked(batchesOfImport(named.id()), named.withShared());
          case Withdrawal.OfAddress named -> erase(named.address());
          case Withdrawal.Before named -> recordsBefore(named.millis());
        });
  }

  /** Withdraws batches whose records are about to be stored with other values. */
  Ledger.Line replace(Collection<Long> batches) throws SQLException, StoreException {
    saved.setReplaced(true);
    bar(batches, false);
    return line(batches(batches));
  }

  /** Withdraws the batch of a cut line that has grown. It may be stored again. */
  Ledger.Line outgrow(long batch) throws SQLException {
    spared = Set.of(CutLines.TABLE, SharedBatches.TABLE);
    return line(batches(List.of(batch)));
  }

  /** Takes all the rows of a batch, and whatever else it has of some lines. */
  Ledger.Line empty(long batch, List<Long> lines) throws SQLException {
    hide("batch = " + batch, Restriction.NONE, true);
    String listed = " IN %s AND batch = %d".formatted(Sql.numbers(lines), batch);
    heldRecords += new HeldArea(connection).drop(Filter.where("line" + listed));
    RecordHashes.TABLE.withdrawBatches(connection, "number" + listed);
    return line(Kind.WITHDRAWAL);
  }

  private Ledger.Line line(Kind kind) throws SQLException {
    // Members see the chain, and could find an erased address in its hash by trying them all.
    HashCode content = Hashing.sha256().hashString(UUID.randomUUID().toString(), UTF_8);
    Head after =
        before
            .afterWithdrawal(content, blocklistSequence, completeFromMillis)
            .with(before.doubts().holding(-heldRecords));
    after = after.with(RecordTimes.of(TableReader.ofWriter(connection, after)));
    return new Ledger.Line(
        after, kind, new Receipt(0, 0, 0, rows, sequence, after.snapshot()), null, null);
  }

  /** What has been {@link #run}, in a form that another copy of the store can repeat. */
  SavedWithdrawal saved() {
    return saved.build();
  }

  /** Carries out what concerns this store of another copy's withdrawal. It is never refused. */
  Optional<Ledger.Line> repeat(SavedWithdrawal other, List<Long> withItsLines) throws SQLException {
    isRepeat = true;
    if (!other.getAddress().isEmpty() && before.sequence() > 0) {
      IpAddress address = IpAddress.of(other.getAddress().toByteArray());
      return Optional.of(line(address(address, cameBy(other.getAtMillis(), address))));
    }
    Set<SavedWithdrawal.Batch> named = new HashSet<>(other.getBatchesList());
    Set<Long> here = new HashSet<>(batchesOfImport(other.getImportId()));
    identify(named.stream().map(SavedWithdrawal.Batch::getSequence).toList()).stream()
        .filter(named::contains)
        .forEach(batch -> here.add(batch.getSequence()));
    here.addAll(withItsLines);
    List<Long> released = other.getReleasedList();
    if (!released.isEmpty()) {
      here.addAll(ReleasedRecords.batchesOfOnly(connection, released));
      heldRecords += new HeldArea(connection).dropMarked(released);
      new HeldArea(connection, new FormerListDoubts().name()).dropMarked(released);
    }
    return here.isEmpty() && heldRecords == 0 ? Optional.empty() : Optional.of(line(batches(here)));
  }

  /**
   * Returns SQL that holds for an address's rows that the site had by a time. A later batch of a
   * file may have read those again.
   */
  private String cameBy(long millis, IpAddress address) throws SQLException {
    long firstLater =
        Database.number(
                connection,
                "SELECT min(sequence) FROM ledger WHERE row_count IS NOT NULL AND committed_at > "
                    + millis)
            .orElse(sequence);
    String ofFiles =
        """
        SELECT sequence FROM ledger
        WHERE sequence >= %d AND coalesce(import_id, source) IS NOT NULL AND sequence IN (%s)"""
            .formatted(firstLater, select(_ -> "batch", naming(address), rowsOf(address)));
    String remainders = "SELECT sequence FROM ledger WHERE source = ?";
    return "(batch < %d OR batch%s OR (batch%s AND ts <= %s))"
        .formatted(
            firstLater,
            in(Sql.list(connection, remainders, line -> line.getLong(1), WithdrawnRows.REMAINDER)),
            in(Sql.list(connection, ofFiles, line -> line.getLong(1))),
            StoredTables.timestamp(millis));
  }

  /** A subquery costs a join, and a plain list one comparison for each number and row. */
  private static String in(Collection<Long> batches) {
    return batches.size() > 4
        ? " IN " + Sql.numbers(batches)
        : batches.stream().map(batch -> ", " + batch).collect(joining("", " IN (0", ")"));
  }

  private List<SavedWithdrawal.Batch> identify(Collection<Long> batches) throws SQLException {
    return Sql.list(
        connection,
        "SELECT sequence, chain FROM ledger WHERE row_count IS NOT NULL AND sequence IN (SELECT unnest(?))",
        line ->
            SavedWithdrawal.Batch.newBuilder()
                .setSequence(line.getLong(1))
                .setChain(ByteString.copyFrom(line.getBytes(2)))
                .build(),
        connection.createArrayOf("BIGINT", batches.toArray()));
  }

  private Collection<Long> withTheirRequests(Collection<Long> batches) throws SQLException {
    Set<Long> all = new TreeSet<>(batches);
    String sql =
        "SELECT unnest(range(%s, sequence)) FROM ledger WHERE row_count IS NOT NULL AND sequence%s"
            .formatted(LedgerListing.FIRST_OF_REQUEST, in(batches));
    all.addAll(Sql.list(connection, sql, line -> line.getLong(1)));
    return all;
  }

  private Collection<Long> batchesOfImport(String id) throws SQLException {
    saved.setImportId(id);
    List<Long> batches =
        Sql.list(
            connection,
            "SELECT sequence FROM ledger WHERE import_id = ?",
            line -> line.getLong(1),
            id);
    // An import that found all its records stored has no batch.
    if (!new SharedBatches(connection).release(id) && batches.isEmpty() && !isRepeat) {
      throw new NoSuchBatchException("such import");
    }
    return batches;
  }

  private Kind asked(Collection<Long> batches, boolean withShared)
      throws SQLException, StoreException {
    if (!withShared) {
      new SharedBatches(connection).checkUnshared(batches);
    }
    bar(batches, true);
    return batches(batches);
  }

  private void bar(Collection<Long> batches, boolean inAnyValues)
      throws SQLException, StoreException {
    TableReader reader = TableReader.ofWriter(connection, before);
    List<List<Long>> parts = followedInParts(batches);
    for (int i = 0; i < parts.size(); i++) {
      SavedWithdrawal.Builder entry =
          i == 0 ? saved : Removals.newEntry().setReplaced(saved.getReplaced());
      entry.addBars(WithdrawnLines.barOf(connection, parts.get(i), batches, inAnyValues));
      WithdrawnRows.describe(reader, parts.get(i), entry);
      if (i > 0) {
        transaction.journal(entry.build());
      }
    }
    saved
        .addAllBars(WithdrawnLines.barsOfUnhashed(reader, batches))
        .addAllBars(WithdrawnLists.barsOf(connection, batches))
        .addAllReleased(ReleasedRecords.of(connection, batches));
  }

  /** Returns those of the batches that a follower has delivered, in at least one part. */
  private List<List<Long>> followedInParts(Collection<Long> batches) throws SQLException {
    String sql =
        """
        SELECT batch, (sum(count(*)) OVER (ORDER BY batch) - count(*)) // %d FROM record_hashes
        WHERE batch IN %s GROUP BY batch ORDER BY batch"""
            .formatted(
                LINES_IN_AN_ENTRY, Sql.numbers(WithdrawnLines.followed(connection, batches)));
    ListMultimap<Long, Long> parts = MultimapBuilder.treeKeys().arrayListValues().build();
    Sql.list(connection, sql, row -> parts.put(row.getLong(2), row.getLong(1)));
    return parts.isEmpty() ? List.of(List.of()) : List.copyOf(Multimaps.asMap(parts).values());
  }

  /** Adds the blocklists that are one of these and some of its held entries. */
  private List<Long> withCopiedLists(Collection<Long> batches) throws SQLException {
    String sql =
        """
        WITH RECURSIVE lists(batch) AS (
          %s UNION SELECT sequence FROM ledger, lists WHERE source = ? AND position = batch::TEXT)
        FROM lists"""
            .formatted(Sql.numbers(batches));
    return Sql.list(connection, sql, line -> line.getLong(1), Bookmark.COPIED_LIST);
  }

  private Kind batches(Collection<Long> named) throws SQLException {
    List<Long> batches = withCopiedLists(named);
    String listed = in(batches);
    checkWithdrawable(batches, listed);
    saved.addAllBatches(identify(batches));
    hide("batch" + listed, Restriction.NONE, true);
    // An import that is undone can be run again. A follower must not read its file again.
    Database.execute(
        connection,
        """
        UPDATE ledger SET withdrawn_by = %d, source = if(import_id IS NULL, source, NULL),
          position = if(import_id IS NULL, position, NULL)
        WHERE withdrawn_by IS NULL AND row_count IS NOT NULL AND sequence%s"""
            .formatted(sequence, listed));
    if (batches.contains(blocklistSequence)) {
      restoreEarlierBlocklist();
    }
    heldRecords += new HeldArea(connection).drop(Filter.where("batch" + listed));
    for (SideTable table : SideTables.in(connection)) {
      if (!spared.contains(table)) {
        table.withdrawBatches(connection, "batch" + listed);
      }
    }
    return Kind.WITHDRAWAL;
  }

  private void checkWithdrawable(Collection<Long> batches, String listed) throws SQLException {
    Set<Long> known =
        new HashSet<>(
            Sql.list(
                connection,
                "SELECT sequence FROM ledger WHERE row_count IS NOT NULL AND sequence" + listed,
                line -> line.getLong(1)));
    for (long batch : batches) {
      if (!known.contains(batch)) {
        throw new NoSuchBatchException("batch " + batch);
      }
    }
    OptionalLong withdrawal =
        Database.number(
            connection,
            "SELECT sequence FROM ledger WHERE (sequence = withdrawal_sequence OR kind = '%s') AND sequence%s"
                .formatted(Kind.HELD_DROPPED, listed));
    if (withdrawal.isPresent()) {
      throw new RefusedException(
          "Batch %d took records away, which cannot be undone: send them again."
              .formatted(withdrawal.getAsLong()));
    }
  }

  /** An empty list in place of one that is no longer kept would pass for the site's choice. */
  private void restoreEarlierBlocklist() throws SQLException {
    rows +=
        Database.number(
                connection, "SELECT count(*) FROM blocklist WHERE batch = " + blocklistSequence)
            .orElse(0);
    do {
      Optional<Head> earlier = ledger.headAt(blocklistSequence - 1);
      long restored = earlier.map(Head::blocklistSequence).orElse(0L);
      if ((earlier.isEmpty() && blocklistSequence > 1) || !ledger.keepsBlocklist(restored)) {
        if (!isRepeat) {
          throw new RefusedException(
              "The blocklist before that one is no longer kept: send the right one instead.");
        }
        LOG.warn("Every blocklist that these logs keep has been withdrawn: send the right one.");
        restored = 0;
      }
      blocklistSequence = restored;
    } while (ledger.isWithdrawn(blocklistSequence));
    heldRecords -= FormerListDoubts.restore(connection, blocklistSequence);
  }

  private Kind erase(IpAddress address) throws SQLException {
    long now = System.currentTimeMillis();
    // The clock may have been set back.
    long lastCommit = Database.number(connection, "SELECT max(committed_at) FROM ledger").orElse(0);
    saved
        .setAddress(ByteString.copyFrom(address.toBytes()))
        .setAtMillis(Math.max(now, lastCommit))
        .setClockMillis(now)
        .addAllBars(
            ErasedRows.barsOf(
                connection,
                address,
                "FROM (" + select(ErasedRows::columns, naming(address), rowsOf(address)) + ")",
                new HeldArea(connection).newestRows(Filter.naming(address), ErasedRows.MOST_ROWS),
                now));
    // Of the rows that were dropped by size or age, nothing is left to hash.
    long keptFrom = Math.max(before.retainedFromMillis(), completeFromMillis);
    if (keptFrom != Head.NEVER) {
      saved.addBars(ErasedRows.perhapsOf(address, Math.min(keptFrom - 1, now)));
    }
    return address(address, "true");
  }

  private static String naming(IpAddress address) {
    return "(%s OR %s)"
        .formatted(
            StoredTables.equalsAddress("src_ip", address),
            StoredTables.equalsAddress("dst_ip", address));
  }

  public static Restriction rowsOf(IpAddress address) {
    return new Restriction(
        Period.ALWAYS,
        new Restriction.Addresses(
            StoredTables.equalsAddress("src_ip", address),
            StoredTables.equalsAddress("dst_ip", address)));
  }

  private Kind address(IpAddress address, String among) throws SQLException {
    String erased = naming(address) + " AND " + among;
    ErasedFormerFlows.keep(TableReader.ofWriter(connection, before), erased, rowsOf(address));
    hide(erased, rowsOf(address), true);
    Filter naming = Filter.naming(address);
    String held =
        " AND rowid IN (SELECT place FROM (SELECT rowid AS place, batch, epoch_ms(dated) AS ts FROM held) WHERE %s)"
            .formatted(among);
    heldRecords =
        new HeldArea(connection).drop(new Filter(naming.condition() + held, naming.parameters()));
    for (SideTable table : SideTables.in(connection)) {
      table.eraseAddress(connection, address);
    }
    return Kind.ERASURE;
  }

  private Kind recordsBefore(long millis) throws SQLException {
    Period earlier = new Period(Long.MIN_VALUE, millis * 1000);
    hide(earlier.condition(), new Restriction(earlier, null), false);
    completeFromMillis = Math.max(completeFromMillis, millis);
    for (SideTable table : SideTables.in(connection)) {
      table.dropBefore(connection, millis);
    }
    return Kind.SIZE_LIMIT;
  }

  private String select(Function<Table, String> columns, String condition, Restriction within)
      throws SQLException {
    TableReader reader = TableReader.ofWriter(connection, before);
    List<String> logs = new ArrayList<>();
    for (Table table : StoredTables.LOGS) {
      logs.add(
          "SELECT "
              + columns.apply(table)
              + " FROM "
              + reader.rows(table, within)
              + " WHERE "
              + condition);
    }
    return TableReader.balancedUnion(logs);
  }

  /**
   * Leaves the tombstone, and notes in each batch's line how many rows it has lost.
   *
   * @param within holds all the rows that meet the condition, and spares reading others
   */
  private void hide(String condition, Restriction within, boolean overwrites) throws SQLException {
    String found = select(_ -> "batch, ts", condition, within);
    record Extent(long rows, Period period) {}
    Extent extent =
        Sql.list(
                connection,
                "SELECT count(*), epoch_us(min(ts)), epoch_us(max(ts)) + 1 FROM (" + found + ")",
                row -> new Extent(row.getLong(1), new Period(row.getLong(2), row.getLong(3))))
            .getFirst();
    Database.execute(
        connection,
        """
        UPDATE ledger SET removed_rows = coalesce(removed_rows, 0) + lost
        FROM (SELECT batch, count(*) AS lost FROM (%s) WHERE %s GROUP BY batch)
        WHERE sequence = batch AND row_count IS NOT NULL"""
            .formatted(found, extent.period().condition()));
    rows += extent.rows();
    new Tombstone(
            sequence,
            "batch < %d AND (%s)".formatted(sequence, condition),
            extent.period(),
            overwrites)
        .insert(connection);
  }
}
