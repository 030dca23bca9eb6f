package org.muster.store.repeats;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.muster.core.schema.IpAddress;
import org.muster.store.database.Database;
import org.muster.store.database.SideTable;
import org.muster.store.database.Sql;
import org.muster.store.writing.Transaction;

/**
 * Which batch has counted each imported report of a running total. A report's <em>wording</em> is a
 * hash that leaves out its exporter, so it is found again under a corrected name.
 */
public final class ImportedReports {
  public static final SideTable TABLE = new Definition();

  /** One report. Its record is that of {@link TotalsTable.Key}. */
  public record Counted(long batch, long record, long wording) {}

  private final Transaction transaction;
  private final DuckDBConnection connection;

  public ImportedReports(Transaction transaction) throws SQLException {
    this.transaction = transaction;
    connection = transaction.connection();
  }

  /** Adds the entries of the transaction's next batch. */
  public void add(List<TotalsTable.Entry> entries, Map<Long, Long> wordingsByRecord)
      throws SQLException {
    try (DuckDBAppender appender = connection.createAppender(TABLE.name())) {
      for (TotalsTable.Entry entry : entries) {
        appender
            .beginRow()
            .append(transaction.nextSequence())
            .append(entry.key().record())
            .append(wordingsByRecord.get(entry.key().record()))
            .append(entry.datedMillis())
            .endRow();
      }
      appender.flush();
    }
  }

  public List<Counted> withWordings(Collection<Long> wordings) throws SQLException {
    return find("wording", wordings);
  }

  public List<Counted> in(long batch) throws SQLException {
    return find("batch", List.of(batch));
  }

  /** Names a source whose later batch has stored only what a flow added to one of these. */
  public Optional<String> sourceThatGoesOnFrom(Collection<Long> batches) throws SQLException {
    String sql =
        """
        SELECT coalesce(origin, 'a collector')
        FROM (SELECT flow, min(batch) AS first FROM running_totals WHERE batch IN %s GROUP BY flow)
          JOIN running_totals USING (flow) LEFT JOIN ledger ON sequence = batch AND origin IS NOT NULL
        WHERE abs(batch) > first AND batch NOT IN %<s ORDER BY abs(batch) LIMIT 1"""
            .formatted(Sql.numbers(batches));
    return Sql.list(connection, sql, row -> row.getString(1)).stream().findFirst();
  }

  private List<Counted> find(String column, Collection<Long> values) throws SQLException {
    return Sql.list(
        connection,
        "FROM imported_reports WHERE " + column + " IN " + Sql.numbers(values),
        row -> new Counted(row.getLong(1), row.getLong(2), row.getLong(3)));
  }

  private static final class Definition implements SideTable {
    @Override
    public String name() {
      return "imported_reports";
    }

    @Override
    public String columns() {
      return "batch BIGINT, record BIGINT, wording BIGINT, dated BIGINT";
    }

    @Override
    public void eraseAddress(Connection connection, IpAddress address) {}

    @Override
    public void dropBefore(Connection connection, long millis) throws SQLException {
      Database.execute(connection, "DELETE FROM imported_reports WHERE dated < " + millis);
    }
  }
}
