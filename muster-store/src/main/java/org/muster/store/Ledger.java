package org.muster.store;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.core.schema.Schema;
import org.muster.core.schema.SiteNetworks;

/**
 * Commits batches, each with a line that holds the {@link Head} after it, and answers questions
 * about earlier ones. Lines are only ever added, until retention trims the old end.
 */
final class Ledger {
  /** A line with no row count records a move of the retention mark, not a batch. */
  static final String DEFINITION =
      """
      CREATE TABLE ledger (
        sequence BIGINT, chain BLOB, blocklist_sequence BIGINT, newest_record BIGINT,
        retained_from BIGINT, committed_at BIGINT, row_count BIGINT, key_hash UUID,
        source TEXT, position TEXT, newest_timely BIGINT, expired_rows BIGINT)""";

  /** A line from before format 4 has a timely record only if its newest was not far ahead. */
  private static final String SELECT_HEAD =
      """
      SELECT sequence, chain, blocklist_sequence, newest_record,
        coalesce(newest_timely, if(newest_record <= committed_at + %d, newest_record, %d)),
        retained_from, row_count, expired_rows
      FROM ledger\s"""
          .formatted(Head.FAR_AHEAD.toMillis(), Head.NEVER);

  private final Database database;
  private final DuckDBConnection connection;
  private final PreparedStatement findKey;

  Ledger(Database database) throws SQLException {
    this.database = database;
    connection = database.writer();
    findKey = connection.prepareStatement(SELECT_HEAD + "WHERE key_hash = ?");
  }

  /**
   * Older lines get NULLs in the new columns. A mark that a wrong clock has moved into the future
   * comes back to just after the newest record, which changes no snapshot's rows.
   */
  static String upgradeToFormat4(long nowMillis) {
    return """
        ALTER TABLE ledger ADD COLUMN newest_timely BIGINT;
        ALTER TABLE ledger ADD COLUMN expired_rows BIGINT;
        UPDATE ledger SET retained_from = newest + 1
        FROM (SELECT max(newest_record) AS newest FROM ledger)
        WHERE retained_from > newest + 1 AND retained_from > %d"""
        .formatted(nowMillis);
  }

  Optional<Receipt> receiptFor(String key) throws SQLException {
    findKey.setObject(1, hash(key));
    return receipt(findKey);
  }

  Optional<Receipt> receiptAt(long sequence) throws SQLException {
    String sql = SELECT_HEAD + "WHERE row_count IS NOT NULL AND sequence = " + sequence;
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      return receipt(statement);
    }
  }

  private static Optional<Receipt> receipt(PreparedStatement query) throws SQLException {
    try (ResultSet line = query.executeQuery()) {
      if (!line.next()) {
        return Optional.empty();
      }
      Head head = head(line);
      return Optional.of(
          new Receipt(line.getLong(7), line.getLong(8), head.sequence(), head.snapshot()));
    }
  }

  /** Whether the batches up to a recent head are the ones that it names. */
  boolean holds(Head head) throws SQLException {
    return head.sequence() == 0
        || headAt(head.sequence()).filter(own -> own.chain().equals(head.chain())).isPresent();
  }

  /** Rows without a line were never acknowledged, and the next batch must not adopt them. */
  void deleteRowsAfter(Head head) throws SQLException {
    database.execute("BEGIN");
    new Segments(connection).dropAfter(head.sequence());
    for (Table table : StoredTables.STORED) {
      database.execute("DELETE FROM " + Schema.name(table) + " WHERE batch > " + head.sequence());
    }
    database.commit(connection);
  }

  /** Sets the numbers of rows of batches. One that has none left can be sent again. */
  void correct(Map<Long, Long> rowsBySequence) throws SQLException {
    for (Map.Entry<Long, Long> batch : rowsBySequence.entrySet()) {
      database.change(
          """
          UPDATE ledger SET row_count = %1$d, expired_rows = NULL,
            key_hash = if(%1$d = 0, NULL, key_hash)
          WHERE sequence = %2$d AND row_count IS NOT NULL"""
              .formatted(batch.getValue(), batch.getKey()));
    }
  }

  Optional<Head> lastHead() throws SQLException {
    return firstHead("ORDER BY sequence DESC, retained_from DESC LIMIT 1");
  }

  /** Empty if there is no such batch, or its line has been trimmed. */
  Optional<Head> headAt(long sequence) throws SQLException {
    return firstHead("WHERE sequence = " + sequence);
  }

  OptionalLong lastCommitMillis() throws SQLException {
    return Database.number(connection, "SELECT arg_max(committed_at, sequence) FROM ledger");
  }

  /** The batch of the oldest among the last so many blocklists. */
  long oldestBlocklist(int last) throws SQLException {
    String newest =
        "SELECT DISTINCT blocklist_sequence AS batch FROM ledger ORDER BY 1 DESC LIMIT " + last;
    return Database.number(connection, "SELECT min(batch) FROM (" + newest + ")").orElse(0);
  }

  /** The last position of each of the sources that has one. */
  Map<String, String> positions(Collection<String> sources) throws SQLException {
    String sql =
        """
        SELECT source, position FROM ledger WHERE source IS NOT NULL AND sequence IN
          (SELECT max(sequence) FROM ledger WHERE source IN (SELECT unnest(?)) GROUP BY source)""";
    Map<String, String> positions = new HashMap<>();
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setObject(1, connection.createArrayOf("TEXT", sources.toArray()));
      try (ResultSet line = statement.executeQuery()) {
        while (line.next()) {
          positions.put(line.getString(1), line.getString(2));
        }
      }
    }
    return positions;
  }

  private void checkReplaced(@Nullable Bookmark bookmark) throws SQLException {
    if (bookmark != null && bookmark.replaces() != null) {
      String present = positions(List.of(bookmark.source())).getOrDefault(bookmark.source(), "");
      if (!bookmark.replaces().equals(Bookmark.digest(present))) {
        throw new StaleBookmarkException();
      }
    }
  }

  /** What one commit did. */
  record Commit(Head head, long rows, long expiredRows, long newestMillis, HeldBatch held) {
    Receipt receipt() {
      return new Receipt(rows, expiredRows, head.sequence(), head.snapshot());
    }
  }

  /**
   * Commits batches in one transaction. After a {@link SQLException} their fate is unknown until
   * the database is opened anew.
   */
  List<Commit> commit(Head before, List<LogBatch> batches, SiteNetworks networks, long nowMillis)
      throws SQLException {
    for (LogBatch batch : batches) {
      checkReplaced(batch.bookmark());
    }
    database.execute("BEGIN");
    List<Commit> commits = new ArrayList<>();
    for (LogBatch batch : batches) {
      Head last = commits.isEmpty() ? before : commits.getLast().head();
      commits.add(write(last, batch, networks, nowMillis));
    }
    database.commit(connection);
    return commits;
  }

  private Commit write(Head before, LogBatch batch, SiteNetworks networks, long nowMillis)
      throws SQLException {
    Commit commit;
    try (DuckDBAppender appender = connection.createAppender(Schema.name(batch.table()))) {
      HeldBatch held = new HeldBatch(batch.table(), before.sequence() + 1);
      RowWriter writer =
          new RowWriter(appender, held, networks, before.retainedFromMillis(), nowMillis);
      for (Row row : batch.rows()) {
        checkArgument(row.table() == batch.table(), "a row of another table");
        writer.write(row);
      }
      // Closing flushes too, but would hide a failure.
      appender.flush();
      Head after =
          before.after(
              batch.table(),
              writer.contentHash(),
              writer.newestMillis(),
              writer.newestTimelyMillis());
      commit = new Commit(after, writer.rows(), writer.expiredRows(), writer.newestMillis(), held);
    } catch (RuntimeException | Error e) {
      database.execute("ROLLBACK");
      throw e;
    }
    addLine(commit.head(), nowMillis, commit.rows(), commit.expiredRows(), batch);
    return commit;
  }

  /** Its line counts only the rows that are in no segment, as {@link #rowsByHour} needs. */
  void recordBulk(Head head, long rows, long nowMillis) throws SQLException {
    addLine(head, nowMillis, rows, null, null);
  }

  /**
   * An estimate of how many records have come in each hour of a period, by the time in microseconds
   * at which the hour begins. It counts those of all tables, at the time of the newest so far.
   */
  static Map<Long, Long> rowsByHour(Connection reader, Period period) throws SQLException {
    String sql =
        """
        SELECT newest_record // 3600000, sum(row_count)::BIGINT FROM ledger
        WHERE newest_record > %d AND newest_record < %d GROUP BY 1"""
            .formatted(period.fromMicros() / 1000, period.untilMicros() / 1000);
    Map<Long, Long> rows = new HashMap<>();
    try (Statement statement = reader.createStatement();
        ResultSet hour = statement.executeQuery(sql)) {
      while (hour.next()) {
        rows.put(hour.getLong(1) * Period.HOUR_MICROS, hour.getLong(2));
      }
    }
    return rows;
  }

  void recordRetention(Head head, long nowMillis) throws SQLException {
    database.execute("BEGIN");
    addLine(head, nowMillis, null, null, null);
    database.commit(connection);
  }

  /** Forgets older batches and their keys, but never a source's last bookmark. */
  int trim(long beforeSequence, long beforeMillis) throws SQLException {
    return database.change(
        """
        DELETE FROM ledger WHERE committed_at < %d AND sequence < %d AND sequence NOT IN
          (SELECT max(sequence) FROM ledger WHERE source IS NOT NULL GROUP BY source)"""
            .formatted(beforeMillis, beforeSequence));
  }

  private Optional<Head> firstHead(String clauses) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(SELECT_HEAD + clauses);
        ResultSet line = statement.executeQuery()) {
      return line.next() ? Optional.of(head(line)) : Optional.empty();
    }
  }

  private void addLine(
      Head head,
      long nowMillis,
      @Nullable Long rows,
      @Nullable Long expiredRows,
      @Nullable LogBatch batch)
      throws SQLException {
    String key = batch == null ? null : batch.key();
    Bookmark bookmark = batch == null ? null : batch.bookmark();
    try (DuckDBAppender line = connection.createAppender("ledger")) {
      line.beginRow()
          .append(head.sequence())
          .append(head.chain().toByteArray())
          .append(head.blocklistSequence())
          .append(head.newestRecordMillis())
          .append(head.retainedFromMillis())
          .append(nowMillis)
          .append(rows)
          .append(key == null ? null : hash(key))
          .append(bookmark == null ? null : bookmark.source())
          .append(bookmark == null ? null : bookmark.position())
          .append(head.newestTimelyMillis())
          .append(expiredRows)
          .endRow()
          .flush();
    }
  }

  private static Head head(ResultSet line) throws SQLException {
    return new Head(
        line.getLong(1),
        ByteString.copyFrom(line.getBytes(2)),
        line.getLong(3),
        line.getLong(4),
        line.getLong(5),
        line.getLong(6));
  }

  /** A client chooses how long its keys are; their hashes are small, and quick to scan. */
  private static UUID hash(String key) {
    ByteBuffer hash = ByteBuffer.wrap(Hashing.sha256().hashString(key, UTF_8).asBytes());
    return new UUID(hash.getLong(), hash.getLong());
  }
}
