package org.muster.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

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
import java.util.UUID;
import org.duckdb.DuckDBConnection;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;
import org.muster.store.BatchEntry.Kind;
import org.muster.store.HeldArea.Filter;
import org.muster.store.WithdrawalMessages.SavedWithdrawal;

/**
 * Carries out one {@link Withdrawal}, inside a transaction. It deletes no log record, since older
 * snapshots may be reading it, and leaves a {@link Tombstone} instead.
 */
final class Withdrawing {
  /** Before format 5 an import had no ID, and is known only by the name of its bookmark. */
  private static final String MAY_BE_IMPORTED = "import_id IS NOT NULL OR source LIKE 'log:%'";

  private final Ledger ledger;
  private final DuckDBConnection connection;
  private final Head before;
  private final long sequence;
  private final SavedWithdrawal.Builder saved =
      SavedWithdrawal.newBuilder().setId(UUID.randomUUID().getLeastSignificantBits());
  private long blocklistSequence;
  private long completeFromMillis;
  private Set<SideTable> spared = Set.of();
  private long rows;
  private long heldRecords;

  Withdrawing(Ledger ledger, DuckDBConnection connection, Head before) {
    this.ledger = ledger;
    this.connection = connection;
    this.before = before;
    sequence = before.sequence() + 1;
    blocklistSequence = before.blocklistSequence();
    completeFromMillis = before.cuts().completeFromMillis();
  }

  /** Leaves the withdrawn batches' entries in some side tables. */
  Withdrawing sparing(Set<SideTable> tables) {
    spared = tables;
    return this;
  }

  Ledger.Line run(Withdrawal withdrawal) throws SQLException {
    Kind kind =
        switch (withdrawal) {
          case Withdrawal.OfBatches named -> batches(named.sequences());
          case Withdrawal.OfImport named -> batches(batchesOfImport(named));
          case Withdrawal.OfAddress named -> address(named.address());
          case Withdrawal.Before named -> recordsBefore(named.millis());
        };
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

  /** The part of another copy's withdrawal that concerns this store, if any does. */
  Optional<Withdrawal> partHere(SavedWithdrawal other) throws SQLException {
    if (!other.getAddress().isEmpty() && before.sequence() > 0) {
      return Optional.of(Withdrawal.ofAddress(IpAddress.of(other.getAddress().toByteArray())));
    }
    Set<SavedWithdrawal.Batch> named = new HashSet<>(other.getBatchesList());
    List<Long> here =
        identify(named.stream().map(SavedWithdrawal.Batch::getSequence).toList()).stream()
            .filter(named::contains)
            .map(SavedWithdrawal.Batch::getSequence)
            .toList();
    return here.isEmpty() ? Optional.empty() : Optional.of(Withdrawal.ofBatches(here));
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

  private Collection<Long> batchesOfImport(Withdrawal.OfImport named) throws SQLException {
    List<Long> batches =
        Sql.list(
            connection,
            "SELECT sequence FROM ledger WHERE import_id = ?",
            line -> line.getLong(1),
            named.id());
    SharedBatches shared = new SharedBatches(connection);
    // An import that found all its records stored has no batch.
    if (!shared.release(named.id()) && batches.isEmpty()) {
      throw new NoSuchBatchException("such import");
    }
    if (!named.withShared()) {
      shared.checkUnshared(batches);
    }
    return batches;
  }

  private Kind batches(Collection<Long> batches) throws SQLException {
    String listed = batches.stream().map(batch -> ", " + batch).collect(joining("", " IN (0", ")"));
    checkWithdrawable(batches, listed);
    saved.addAllBatches(identify(batches));
    hide("batch" + listed, Restriction.NONE, true);
    // An import that is undone can be run again. A follower must not read its file again.
    Database.execute(
        connection,
        """
        UPDATE ledger SET withdrawn_by = %1$d, source = if(%3$s, NULL, source),
          position = if(%3$s, NULL, position)
        WHERE withdrawn_by IS NULL AND row_count IS NOT NULL AND sequence%2$s"""
            .formatted(sequence, listed, MAY_BE_IMPORTED));
    if (batches.contains(blocklistSequence)) {
      restoreEarlierBlocklist();
    }
    heldRecords += new HeldArea(connection).drop(Filter.where("batch" + listed));
    for (SideTable table : SideTables.ALL) {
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
        throw new RefusedException(
            "The blocklist before that one is no longer kept: send the right one instead.");
      }
      blocklistSequence = restored;
    } while (ledger.isWithdrawn(blocklistSequence));
    heldRecords -= FormerListDoubts.restore(connection, blocklistSequence);
  }

  private Kind address(IpAddress address) throws SQLException {
    saved.setAddress(ByteString.copyFrom(address.toBytes()));
    Restriction.Addresses either =
        new Restriction.Addresses(
            StoredTables.equalsAddress("src_ip", address),
            StoredTables.equalsAddress("dst_ip", address));
    hide(
        either.sourceTest() + " OR " + either.destinationTest(),
        new Restriction(Period.ALWAYS, either),
        true);
    heldRecords = new HeldArea(connection).drop(Filter.naming(address));
    for (SideTable table : SideTables.ALL) {
      table.eraseAddress(connection, address);
    }
    return Kind.ERASURE;
  }

  private Kind recordsBefore(long millis) throws SQLException {
    Period earlier = new Period(Long.MIN_VALUE, millis * 1000);
    hide(earlier.condition(), new Restriction(earlier, null), false);
    completeFromMillis = Math.max(completeFromMillis, millis);
    for (SideTable table : SideTables.ALL) {
      table.dropBefore(connection, millis);
    }
    return Kind.SIZE_LIMIT;
  }

  /**
   * Leaves the tombstone, and notes in each batch's line how many rows it has lost.
   *
   * @param within holds all the rows that meet the condition, and spares reading others
   */
  private void hide(String condition, Restriction within, boolean overwrites) throws SQLException {
    TableReader reader = TableReader.ofWriter(connection, before);
    List<String> logs = new ArrayList<>();
    for (Table table : StoredTables.LOGS) {
      logs.add("SELECT batch, ts FROM " + reader.rows(table, within) + " WHERE " + condition);
    }
    String found = TableReader.balancedUnion(logs);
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
