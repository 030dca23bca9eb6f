package org.muster.store.removals;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.muster.core.schema.Role;
import org.muster.core.schema.Row;
import org.muster.core.schema.RowText;
import org.muster.core.schema.Schema;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;
import org.muster.store.database.Sql;
import org.muster.store.errors.StoreException;
import org.muster.store.reading.StoredRows;
import org.muster.store.reading.TableReader;
import org.muster.store.writing.RecordHash;
import org.muster.store.writing.RecordHash.Fate;
import org.muster.store.writing.RecordHashes;
import org.muster.store.writing.SharedBatches;
import org.muster.store.writing.Transaction;
import org.muster.store.writing.WithdrawalMessages.SavedWithdrawal;

/**
 * Finds what a withdrawal took in another copy of the store, whose followers may have read the same
 * lines in other batches. A stored row does not know its line, so the journal has digests of both.
 */
final class WithdrawnRows {
  /**
   * Names the bookmark of a batch that has the remaining rows of an earlier one, and is the subject
   * of those that it holds.
   */
  static final String REMAINDER = "remainder";

  private final Transaction transaction;
  private final Connection connection;
  private final Predicate<RecordHash> isBarred;
  private final Multiset<Long> digests;
  private final Set<Row> doubtful;
  private final List<Long> wholeBatches = new ArrayList<>();
  private final List<Long> mixedBatches = new ArrayList<>();

  /**
   * @param doubtful rows that may or may not be those of the withdrawn lines, and so are held
   */
  WithdrawnRows(Transaction transaction, SavedWithdrawal saved, Set<Row> doubtful)
      throws SQLException {
    this.doubtful = doubtful;
    this.transaction = transaction;
    connection = transaction.connection();
    digests = HashMultiset.create(saved.getRowsList());
    Set<Long> barred =
        saved.getBarsList().stream().flatMap(bar -> bar.getHashesList().stream()).collect(toSet());
    isBarred = WithdrawnLines.namedBy(barred).and(line -> line.fate() == Fate.NEW);
    String near =
        "SELECT DISTINCT batch FROM record_hashes WHERE source <> 0 AND seconds BETWEEN %d AND %d ORDER BY 1"
            .formatted(saved.getFirstSecond(), saved.getLastSecond());
    for (long batch : Sql.list(connection, near, row -> row.getLong(1))) {
      List<RecordHash> lines = linesOf(connection, batch);
      if (lines.stream().anyMatch(isBarred)) {
        (lines.stream().allMatch(isBarred) ? wholeBatches : mixedBatches).add(batch);
      }
    }
  }

  /** Notes the rows of some followers' batches, which are about to be withdrawn. */
  static void describe(TableReader reader, Collection<Long> batches, SavedWithdrawal.Builder saved)
      throws SQLException {
    String sql =
        "SELECT batch, min(seconds), max(seconds) FROM record_hashes WHERE batch IN %s GROUP BY 1"
            .formatted(Sql.numbers(batches));
    record Span(long batch, long first, long last) {}
    List<Span> spans =
        Sql.list(
            reader.connection(),
            sql,
            row -> new Span(row.getLong(1), row.getLong(2), row.getLong(3)));
    if (!spans.isEmpty()) {
      saved
          .setFirstSecond(spans.stream().mapToLong(Span::first).min().orElseThrow())
          .setLastSecond(spans.stream().mapToLong(Span::last).max().orElseThrow())
          .addAllRows(
              StoredRows.of(
                  reader, spans.stream().map(Span::batch).toList(), WithdrawnRows::digest));
    }
  }

  /** The batches that have no other lines. */
  List<Long> wholeBatches() {
    return wholeBatches;
  }

  /** Takes the lines out of the batches that have others too, whose rows move to new batches. */
  void takeFromMixedBatches() throws SQLException, StoreException {
    for (long batch : mixedBatches) {
      List<Long> barred =
          linesOf(connection, batch).stream().filter(isBarred).map(RecordHash::number).toList();
      if (!barred.isEmpty()) {
        List<Row> rest =
            new ArrayList<>(
                StoredRows.of(
                    TableReader.ofWriter(connection, transaction.head()),
                    List.of(batch),
                    row -> row));
        rest.removeIf(row -> digests.remove(digest(row)));
        new Removals(transaction).empty(batch, barred);
        if (!rest.isEmpty()) {
          keep(batch, rest);
        }
      }
    }
  }

  private void keep(long batch, List<Row> rows) throws SQLException, StoreException {
    String stored =
        "SELECT number FROM record_hashes WHERE batch = %d EXCEPT SELECT line FROM held WHERE batch = %<d"
            .formatted(batch);
    List<Long> lines = Sql.list(connection, stored, row -> row.getLong(1));
    new RecordHashes(transaction)
        .move(Collections.nCopies(lines.size(), batch), lines, transaction.nextSequence());
    new SharedBatches(transaction).passOn(List.of(batch), transaction.nextSequence());
    String source =
        Sql.list(
                connection,
                "SELECT coalesce(max(origin), 'a followed file') FROM ledger WHERE sequence = "
                    + batch,
                row -> row.getString(1))
            .getFirst();
    transaction.append(
        LogBatch.of(
                rows.getFirst().table(),
                rows.stream().filter(row -> !doubtful.contains(row)).toList())
            .withRemarks(rows.stream().filter(doubtful::contains).map(WithdrawnRows::held).toList())
            .withBookmark(new Bookmark(REMAINDER, Long.toString(batch)))
            .from(Origin.source(source)));
  }

  private static HeldRecord held(Row row) {
    return new HeldRecord(
        HoldCause.POSSIBLY_ERASED, REMAINDER, String.join(",", RowText.format(row)), List.of(row));
  }

  static List<RecordHash> linesOf(Connection connection, long batch) throws SQLException {
    return Sql.list(
        connection,
        "FROM record_hashes WHERE batch = %d AND fate <> %d"
            .formatted(batch, RecordHashes.code(Fate.SKIPPED)),
        RecordHashes::record);
  }

  /** It is stored, so it must never change. The direction depends on the site's settings. */
  static long digest(Row row) {
    List<String> values = new ArrayList<>(RowText.format(row));
    int direction = Schema.definition(row.table()).placeInARow(Role.DIRECTION);
    if (direction >= 0) {
      values.remove(direction);
    }
    return Hashing.farmHashFingerprint64().hashString(values.toString(), UTF_8).asLong();
  }
}
