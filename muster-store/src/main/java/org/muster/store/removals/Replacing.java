package org.muster.store.removals;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.muster.core.plan.Table;
import org.muster.store.batches.Origin;
import org.muster.store.database.Sql;
import org.muster.store.errors.StoreException;
import org.muster.store.reading.Head;
import org.muster.store.reading.TableReader;
import org.muster.store.segments.StoredTables;
import org.muster.store.writing.SharedBatches;
import org.muster.store.writing.Transaction;

/** Puts other batches in the place of some, inside one transaction. */
public final class Replacing {
  private final Transaction transaction;
  private final Connection connection;
  private final Set<Origin> sharers = new HashSet<>();
  private List<String> oldRows = List.of();

  public Replacing(Transaction transaction) throws SQLException {
    this.transaction = transaction;
    connection = transaction.connection();
  }

  /**
   * Returns the batches that moved a bookmark, if they stored just so many rows, and otherwise
   * none. Before format 5, nothing else says which file a batch came from.
   */
  public List<Long> batchesUnder(String bookmark, long rows) throws SQLException {
    return Sql.list(
        connection,
        "SELECT sequence FROM ledger WHERE source = ? AND withdrawn_by IS NULL QUALIFY sum(row_count) OVER () = ?",
        line -> line.getLong(1),
        bookmark,
        rows);
  }

  /** Withdraws the old batches, and returns how many rows they had. */
  public long withdraw(Collection<Long> batches) throws SQLException, StoreException {
    oldRows = digestOfRows("batch IN " + Sql.numbers(batches));
    sharers.addAll(new SharedBatches(connection).sharersOf(batches));
    sharers.addAll(
        Sql.list(
            connection,
            "SELECT DISTINCT coalesce(origin, 'files that were read before the upgrade') FROM ledger"
                + " WHERE import_id IS NULL AND row_count > 0 AND sequence IN "
                + Sql.numbers(batches),
            line -> Origin.source(line.getString(1))));
    return new Removals(transaction).replace(batches).withdrawnRows();
  }

  /**
   * Once the new batches are appended, has them shared by whoever delivered the old ones' records.
   *
   * @param files those of the replacement, which supersedes their earlier imports
   */
  public void passOnSharers(Set<String> files) throws SQLException {
    sharers.addAll(new CutLines(transaction).forgetReplaced());
    for (Origin sharer : sharers) {
      if (sharer.importId() == null || !files.contains(sharer.source())) {
        new SharedBatches(connection).addBetween(transaction.before(), transaction.head(), sharer);
      }
    }
  }

  /** Returns whether the new batches have the very rows of the old ones, and hold as many. */
  public boolean changesNothing() throws SQLException {
    Head before = transaction.before();
    return transaction.head().heldRecords() == before.heldRecords()
        && oldRows.equals(digestOfRows("batch > " + before.sequence()));
  }

  private List<String> digestOfRows(String condition) throws SQLException {
    TableReader reader = TableReader.ofWriter(connection, transaction.head());
    List<String> sums = new ArrayList<>();
    for (Table table : StoredTables.LOGS) {
      String sql =
          "SELECT coalesce(sum(hash(stored)), 0) FROM (SELECT * EXCLUDE (batch) FROM %s WHERE %s) AS stored"
              .formatted(reader.rows(table), condition);
      sums.addAll(Sql.list(connection, sql, row -> row.getString(1)));
    }
    return sums;
  }
}
