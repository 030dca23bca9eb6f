package org.muster.store.repeats;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.duckdb.DuckDBAppender;
import org.muster.core.schema.IpAddress;
import org.muster.store.database.Database;
import org.muster.store.database.SideTable;
import org.muster.store.database.Sql;
import org.muster.store.writing.Transaction;

/**
 * What each batch has done to the connections that were reported as open. An entry goes with its
 * batch's rows, whatever their source. It also has the sums so far, so that only the latest need be
 * read. An instance knows when a store need not be asked. Thread-safe.
 */
public final class OpenFlowTable {
  public static final SideTable TABLE = new Definition();

  /** Packets and bytes, which may be negative. */
  public record Counts(long packets, long bytes) {}

  /**
   * A connection's state after a batch.
   *
   * @param bucket with the start, it names the connection
   * @param lastMillis the time of its latest report
   * @param endedMillis that of its latest end; 0 if none has come
   * @param endMark a hash of that end; 0 if its row was stored as it came
   * @param balance what reports have stored, less what ends have left out for that reason
   * @param hasImports some of its entries are an import's
   */
  public record Entry(
      long bucket,
      long startMillis,
      long lastMillis,
      long endedMillis,
      long endMark,
      Counts balance,
      boolean hasImports) {}

  /**
   * @param change what the batch has added to the balance
   * @param ends the batch has an end of the connection
   */
  public record Change(Entry after, Counts change, boolean ends) {}

  private final Map<Long, Boolean> kindsWithCounts = new ConcurrentHashMap<>();

  /** Returns false only if no report of this kind of log has stored a packet or a byte. */
  public boolean mayHaveCounts(Transaction transaction, long kind) throws SQLException {
    Boolean known = kindsWithCounts.get(kind);
    if (known == null) {
      String sql =
          "SELECT 1 FROM open_flows WHERE kind = %d AND (more_packets <> 0 OR more_bytes <> 0) LIMIT 1";
      known =
          TABLE.existsIn(transaction.connection())
              && Database.number(transaction.connection(), sql.formatted(kind)).isPresent();
      // A withdrawal may yet be rolled back.
      if (transaction.head().withdrawalSequence() == transaction.before().withdrawalSequence()) {
        kindsWithCounts.put(kind, known);
      }
    }
    return known;
  }

  /**
   * Returns the latest entry of each of the buckets' connections that was reported since a time.
   */
  public static List<Entry> latest(
      Transaction transaction, Collection<Long> buckets, long sinceMillis) throws SQLException {
    if (buckets.isEmpty() || !TABLE.existsIn(transaction.connection())) {
      return List.of();
    }
    String sql =
        """
        SELECT bucket, started, reported, ended, end_mark, packets, bytes, has_imports FROM open_flows
        WHERE reported >= %d AND bucket IN %s
        QUALIFY row_number() OVER (PARTITION BY bucket, started ORDER BY batch DESC) = 1"""
            .formatted(sinceMillis, Sql.numbers(buckets));
    return Sql.list(
        transaction.connection(),
        sql,
        row ->
            new Entry(
                row.getLong(1),
                row.getLong(2),
                row.getLong(3),
                row.getLong(4),
                row.getLong(5),
                new Counts(row.getLong(6), row.getLong(7)),
                row.getBoolean(8)));
  }

  /** Returns the batches in which these connections' reports have stored anything. */
  public static List<Long> batchesOf(Transaction transaction, List<Entry> flows)
      throws SQLException {
    if (flows.isEmpty()) {
      return List.of();
    }
    String sql =
        "SELECT DISTINCT batch FROM open_flows WHERE reported >= %d AND more_bytes > 0 AND xor(bucket, started) IN %s"
            .formatted(
                flows.stream().mapToLong(Entry::startMillis).min().orElseThrow(),
                Sql.numbers(
                    flows.stream().map(flow -> flow.bucket() ^ flow.startMillis()).toList()));
    return Sql.list(transaction.connection(), sql, row -> row.getLong(1));
  }

  /** Adds entries, which belong to the transaction's next batch. */
  public void add(Transaction transaction, long kind, List<Change> changes) throws SQLException {
    if (changes.isEmpty()) {
      return;
    }
    TABLE.makeIfAbsent(transaction.connection());
    try (DuckDBAppender appender = transaction.connection().createAppender(TABLE.name())) {
      for (Change each : changes) {
        Entry after = each.after();
        if (each.change().packets() != 0 || each.change().bytes() != 0) {
          kindsWithCounts.put(kind, true);
        }
        appender
            .beginRow()
            .append(transaction.nextSequence())
            .append(kind)
            .append(after.bucket())
            .append(after.startMillis())
            .append(after.lastMillis())
            .append(after.endedMillis())
            .append(after.endMark())
            .append(after.balance().packets())
            .append(after.balance().bytes())
            .append(after.hasImports())
            .append(each.change().packets())
            .append(each.change().bytes())
            .append(each.ends())
            .endRow();
      }
      appender.flush();
    }
  }

  private static final class Definition implements SideTable {
    @Override
    public String name() {
      return "open_flows";
    }

    @Override
    public String columns() {
      return """
          batch BIGINT, kind BIGINT, bucket BIGINT, started BIGINT, reported BIGINT, ended BIGINT,
          end_mark BIGINT, packets BIGINT, bytes BIGINT, has_imports BOOLEAN,
          more_packets BIGINT, more_bytes BIGINT, is_end BOOLEAN""";
    }

    /** The later entries of the same connections lose what these have added to their sums. */
    @Override
    public void withdrawBatches(Connection connection, String batchCondition) throws SQLException {
      Database.execute(
          connection,
          """
          UPDATE open_flows SET packets = packets - less_packets, bytes = bytes - less_bytes,
            end_mark = if(is_gone, 0, end_mark)
          FROM (
            SELECT later.rowid AS place, sum(gone.more_packets) AS less_packets,
              sum(gone.more_bytes) AS less_bytes,
              bool_or(gone.is_end AND gone.end_mark = later.end_mark) AS is_gone
            FROM open_flows AS later JOIN (FROM open_flows WHERE %s) AS gone
              ON later.bucket = gone.bucket AND later.started = gone.started
            WHERE later.batch > gone.batch GROUP BY later.rowid)
          WHERE rowid = place"""
              .formatted(batchCondition));
      SideTable.super.withdrawBatches(connection, batchCondition);
    }

    @Override
    public void eraseAddress(Connection connection, IpAddress address) {
      // Entries hold only hashes. They stay, or a connection's end would bring its bytes back.
    }

    @Override
    public void dropBefore(Connection connection, long millis) throws SQLException {
      Database.execute(connection, "DELETE FROM open_flows WHERE reported < " + millis);
    }
  }
}
