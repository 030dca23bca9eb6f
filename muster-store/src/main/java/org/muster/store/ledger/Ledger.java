package org.muster.store.ledger;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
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
import org.muster.core.schema.Schema;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.Origin;
import org.muster.store.batches.RequestKey;
import org.muster.store.database.Database;
import org.muster.store.database.Sql;
import org.muster.store.errors.KeyReusedException;
import org.muster.store.errors.StaleBookmarkException;
import org.muster.store.errors.StoreException;
import org.muster.store.reading.Head;
import org.muster.store.reading.RecordTimes;
import org.muster.store.segments.Period;
import org.muster.store.segments.Segments;
import org.muster.store.segments.StoredTables;

/** Has a line for each batch, with the {@link Head} after it, until retention trims the old end. */
public final class Ledger {
  /** Replaced blocklists stay for a while, so that the site can replay its contributions. */
  public static final int KEPT_BLOCKLISTS = 24;

  /** A line with no row count records a move of the retention mark, not a batch. */
  public static final String DEFINITION_IN_FORMAT_4 =
      """
      CREATE TABLE ledger (
        sequence BIGINT, chain BLOB, blocklist_sequence BIGINT, newest_record BIGINT,
        retained_from BIGINT, committed_at BIGINT, row_count BIGINT, key_hash UUID,
        source TEXT, position TEXT, newest_timely BIGINT, expired_rows BIGINT)""";

  public static final String COLUMNS_OF_FORMAT_4 =
      "ALTER TABLE ledger ADD COLUMN newest_timely BIGINT; ALTER TABLE ledger ADD COLUMN expired_rows BIGINT";

  /**
   * A key stands for the batches from {@code first_of_request} to its own. {@code withdrawn_rows}
   * are those that the batch took from others. The last two say what later batches took from it.
   */
  public static final ImmutableList<String> COLUMNS_OF_FORMAT_5 =
      ImmutableList.of(
          "oldest_record BIGINT",
          "complete_from BIGINT",
          "withdrawal_sequence BIGINT",
          "held_records BIGINT",
          "last_gap BIGINT",
          "kind TEXT",
          "origin TEXT",
          "import_id TEXT",
          "newly_held BIGINT",
          "withdrawn_rows BIGINT",
          "request_hash UUID",
          "first_of_request BIGINT",
          "removed_rows BIGINT",
          "withdrawn_by BIGINT");

  /** A line from before format 4 has a timely record only if its newest was not far ahead. */
  private static final String SELECT_HEAD =
      """
      SELECT sequence, chain, blocklist_sequence, newest_record,
        coalesce(newest_timely, if(newest_record <= committed_at + %1$d, newest_record, %2$d)),
        retained_from, coalesce(oldest_record, %2$d), coalesce(complete_from, %2$d),
        withdrawal_sequence, held_records, coalesce(last_gap, %2$d),
        row_count, expired_rows, newly_held, withdrawn_rows
      FROM ledger\s"""
          .formatted(Head.FAR_AHEAD.toMillis(), Head.NEVER);

  private final Database database;
  private final DuckDBConnection connection;
  private final PreparedStatement findKey;
  private final KeyFilter keys;

  public Ledger(Database database) throws SQLException {
    this.database = database;
    connection = database.writer();
    keys = new KeyFilter(database);
    findKey =
        connection.prepareStatement(
            "SELECT coalesce(first_of_request, sequence), sequence, request_hash FROM ledger WHERE key_hash = ? LIMIT 1");
  }

  /**
   * Before format 4, a wrong clock could move the mark into the future. It comes back to just after
   * the newest record, which changes no snapshot's rows.
   */
  public static String bringMarkBack(long nowMillis) {
    return """
        UPDATE ledger SET retained_from = newest + 1
        FROM (SELECT max(newest_record) AS newest FROM ledger)
        WHERE retained_from > newest + 1 AND retained_from > %d"""
        .formatted(nowMillis);
  }

  /** Tells whether a request would make the batch that lies between two heads. */
  public interface Rehearsal {
    boolean leads(Head from, Head to) throws SQLException, StoreException;
  }

  /**
   * Throws if the key came with another request. Formats before 5 did not note the request, but
   * their chain has hashed its table and rows.
   */
  public Optional<Receipt> receiptFor(RequestKey key, Head empty, Rehearsal rehearsal)
      throws SQLException, StoreException {
    if (!keys.mayHave(key.keyHash())) {
      return Optional.empty();
    }
    database.prepareToWrite();
    long first;
    long last;
    Object request;
    findKey.setObject(1, key.keyHash());
    try (ResultSet line = findKey.executeQuery()) {
      if (!line.next()) {
        return Optional.empty();
      }
      first = line.getLong(1);
      last = line.getLong(2);
      request = line.getObject(3);
    }
    if (request != null && !request.equals(key.requestHash())) {
      throw KeyReusedException.of(last);
    }
    if (request == null && key.request() != null) {
      Optional<Head> before = first == 1 ? Optional.of(empty) : headAt(first - 1);
      if (before.isEmpty() || !rehearsal.leads(before.get(), headAt(last).orElseThrow())) {
        throw KeyReusedException.fromBeforeUpgrade(last);
      }
    }
    return Optional.of(receiptOf(first, last));
  }

  /** The receipt of the batches from one to another, which must be in the ledger. */
  private Receipt receiptOf(long first, long last) throws SQLException {
    String sql =
        SELECT_HEAD + "WHERE row_count IS NOT NULL AND sequence BETWEEN ? AND ? ORDER BY 1";
    return Sql.list(connection, sql, Ledger::receipt, first, last).stream()
        .reduce(Receipt::and)
        .orElseThrow();
  }

  private static Receipt receipt(ResultSet line) throws SQLException {
    Head head = head(line);
    return new Receipt(
        line.getLong("row_count"),
        line.getLong("expired_rows"),
        line.getLong("newly_held"),
        line.getLong("withdrawn_rows"),
        head.sequence(),
        head.snapshot());
  }

  /** Whether the batches up to a recent head are the ones that it names. */
  public boolean holds(Head head) throws SQLException {
    return head.sequence() == 0
        || headAt(head.sequence()).filter(own -> own.chain().equals(head.chain())).isPresent();
  }

  /** Rows without a line were never acknowledged, and the next batch must not adopt them. */
  public void deleteRowsAfter(Head head) throws SQLException {
    database.execute("BEGIN");
    new Segments(connection).dropAfter(head.sequence());
    for (Table table : StoredTables.STORED) {
      database.execute("DELETE FROM " + Schema.name(table) + " WHERE batch > " + head.sequence());
    }
    database.commit(connection);
  }

  /** Sets the numbers of rows of batches. One that has none left can be sent again. */
  public void correct(Map<Long, Long> rowsBySequence) throws SQLException {
    for (Map.Entry<Long, Long> batch : rowsBySequence.entrySet()) {
      database.change(
          """
          UPDATE ledger SET row_count = %1$d, expired_rows = NULL,
            key_hash = if(%1$d = 0, NULL, key_hash)
          WHERE sequence = %2$d AND row_count IS NOT NULL"""
              .formatted(batch.getValue(), batch.getKey()));
    }
  }

  public Optional<Head> lastHead() throws SQLException {
    return firstHead("ORDER BY sequence DESC, retained_from DESC LIMIT 1");
  }

  /** Empty if there is no such batch, or its line has been trimmed. */
  public Optional<Head> headAt(long sequence) throws SQLException {
    return firstHead("WHERE sequence = " + sequence);
  }

  /** The head after a batch, and again after each move of the retention mark before the next. */
  public List<Head> headsAt(long sequence) throws SQLException {
    return Sql.list(connection, SELECT_HEAD + "WHERE sequence = ?", Ledger::head, sequence);
  }

  public boolean isWithdrawn(long sequence) throws SQLException {
    return Database.number(
            connection, "SELECT max(withdrawn_by) FROM ledger WHERE sequence = " + sequence)
        .isPresent();
  }

  /** Whether that batch's blocklist is among those whose rows stay. 0 stands for having none. */
  public boolean keepsBlocklist(long sequence) throws SQLException {
    return sequence == 0 || sequence >= oldestBlocklist(KEPT_BLOCKLISTS);
  }

  public OptionalLong lastCommitMillis() throws SQLException {
    return Database.number(connection, "SELECT arg_max(committed_at, sequence) FROM ledger");
  }

  /** The batch of the oldest among the last so many blocklists. */
  public long oldestBlocklist(int last) throws SQLException {
    String newest =
        "SELECT DISTINCT blocklist_sequence AS batch FROM ledger ORDER BY 1 DESC LIMIT " + last;
    return Database.number(connection, "SELECT min(batch) FROM (" + newest + ")").orElse(0);
  }

  /** The last position of each of the sources that has one. */
  public Map<String, String> positions(Collection<String> sources) throws SQLException {
    // As one statement, this would read every position that the ledger has.
    List<Long> last =
        Sql.list(
            connection,
            "SELECT max(sequence) FROM ledger WHERE source IN (SELECT unnest(?)) GROUP BY source",
            line -> line.getLong(1),
            connection.createArrayOf("TEXT", sources.toArray()));
    Map<String, String> positions = new HashMap<>();
    Sql.list(
            connection,
            "SELECT source, position FROM ledger WHERE source IS NOT NULL AND "
                + Sql.isAmong("sequence", last),
            line -> Maps.immutableEntry(line.getString(1), line.getString(2)))
        .forEach(line -> positions.put(line.getKey(), line.getValue()));
    String intact =
        """
        SELECT position FROM ledger WHERE source = $1 AND sequence < ALL
          (SELECT sequence FROM ledger WHERE source = $1 AND withdrawn_by IS NOT NULL)
        ORDER BY sequence DESC LIMIT 1""";
    for (String name : sources) {
      if (name.startsWith(Bookmark.INTACT)) {
        Sql.list(
                connection,
                intact,
                line -> line.getString(1),
                name.substring(Bookmark.INTACT.length()))
            .forEach(position -> positions.put(name, position));
      }
    }
    return positions;
  }

  public Map<String, Long> earliestBookmarks(String prefix) throws SQLException {
    return ImmutableMap.copyOf(
        Sql.list(
            connection,
            "SELECT source, min(committed_at) FROM ledger WHERE starts_with(source, ?) GROUP BY 1",
            line -> Map.entry(line.getString(1), line.getLong(2)),
            prefix));
  }

  public void checkReplaced(Bookmark bookmark) throws SQLException {
    String present = positions(List.of(bookmark.source())).getOrDefault(bookmark.source(), "");
    if (!Bookmark.digest(present).equals(bookmark.replaces())) {
      throw new StaleBookmarkException();
    }
  }

  /** What one batch did. */
  public record Line(
      Head head,
      BatchEntry.@Nullable Kind kind,
      Receipt receipt,
      @Nullable Origin origin,
      @Nullable Bookmark bookmark) {
    public Line with(Head other) {
      return new Line(other, kind, receipt, origin, bookmark);
    }
  }

  /** The lines of one transaction, and the hashes of its {@link RequestKey}, if it has one. */
  public record Entry(
      List<Line> lines, @Nullable UUID keyHash, @Nullable UUID requestHash, long millis) {}

  /** The last line of each entry gets its key. */
  public void add(List<Entry> entries) throws SQLException {
    try (DuckDBAppender appender = connection.createAppender("ledger")) {
      for (Entry entry : entries) {
        for (int i = 0; i < entry.lines().size(); i++) {
          Receipt receipt = entry.lines().get(i).receipt();
          append(appender, entry, i, new Counts(receipt.rows(), receipt.expiredRows()));
        }
        if (entry.keyHash() != null) {
          keys.add(entry.keyHash());
        }
      }
      appender.flush();
    }
  }

  /** Its line counts only the rows that are in no segment, as {@link #rowsByHour} needs. */
  void recordBulk(Head head, Table table, long rows) throws SQLException {
    addAlone(head, BatchEntry.Kind.of(table), new Counts(rows, null));
  }

  /**
   * An estimate of how many records have come in each hour of a period, by the time in microseconds
   * at which the hour begins. It counts those of all tables, at the time of the newest so far.
   */
  public static Map<Long, Long> rowsByHour(Connection reader, Period period) throws SQLException {
    String sql =
        """
        SELECT newest_record // 3600000, sum(greatest(0, row_count - coalesce(removed_rows, 0)))::BIGINT
        FROM ledger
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

  public void recordRetention(Head head) throws SQLException {
    database.execute("BEGIN");
    addAlone(head, null, new Counts(null, null));
    database.commit(connection);
  }

  /**
   * Forgets older batches and their keys. A source's last bookmark stays. So does the line of a
   * withdrawn blocklist while a later line names it, or it could be brought back without its rows.
   */
  public int trim(long beforeSequence, long beforeMillis) throws SQLException {
    return database.change(
        """
        DELETE FROM ledger WHERE committed_at < %1$d AND sequence < %2$d AND sequence NOT IN
          (SELECT max(sequence) FROM ledger WHERE source IS NOT NULL GROUP BY source)
        AND (withdrawn_by IS NULL OR sequence NOT IN
          (SELECT blocklist_sequence FROM ledger WHERE committed_at >= %1$d OR sequence >= %2$d))"""
            .formatted(beforeMillis, beforeSequence));
  }

  private Optional<Head> firstHead(String clauses) throws SQLException {
    return Sql.list(connection, SELECT_HEAD + clauses, Ledger::head).stream().findFirst();
  }

  /** {@link LedgerCheck} tells the kinds of line apart by which of these are NULL. */
  private record Counts(@Nullable Long rows, @Nullable Long expiredRows) {}

  private void addAlone(Head head, BatchEntry.@Nullable Kind kind, Counts counts)
      throws SQLException {
    try (DuckDBAppender appender = connection.createAppender("ledger")) {
      Line line = new Line(head, kind, Receipt.unchanged(head), null, null);
      append(appender, new Entry(List.of(line), null, null, System.currentTimeMillis()), 0, counts);
      appender.flush();
    }
  }

  private static void append(DuckDBAppender appender, Entry entry, int index, Counts counts)
      throws SQLException {
    Line line = entry.lines().get(index);
    boolean hasKey = index == entry.lines().size() - 1;
    Head head = line.head();
    Bookmark bookmark = line.bookmark();
    Origin origin = line.origin();
    appender
        .beginRow()
        .append(head.sequence())
        .append(head.chain().toByteArray())
        .append(head.blocklistSequence())
        .append(head.times().newestMillis())
        .append(head.retainedFromMillis())
        .append(entry.millis())
        .append(counts.rows())
        .append(hasKey ? entry.keyHash() : null)
        .append(bookmark == null ? null : bookmark.source())
        .append(bookmark == null ? null : bookmark.position())
        .append(head.times().newestTimelyMillis())
        .append(counts.expiredRows())
        .append(head.times().oldestMillis())
        .append(head.cuts().completeFromMillis())
        .append(head.withdrawalSequence())
        .append(head.heldRecords())
        .append(head.doubts().lastGapMillis())
        .append(line.kind() == null ? null : line.kind().name())
        .append(origin == null ? null : origin.source())
        .append(origin == null ? null : origin.importId())
        .append(line.receipt().heldRecords())
        .append(line.receipt().withdrawnRows())
        .append(hasKey ? entry.requestHash() : null)
        .append(entry.lines().getFirst().head().sequence())
        .appendNull()
        .appendNull()
        .endRow();
  }

  private static Head head(ResultSet line) throws SQLException {
    return new Head(
        line.getLong(1),
        ByteString.copyFrom(line.getBytes(2)),
        line.getLong(3),
        new RecordTimes(line.getLong(7), line.getLong(4), line.getLong(5)),
        new Head.Cuts(line.getLong(6), line.getLong(8), line.getLong(9)),
        new Head.Doubts(line.getLong(10), line.getLong(11)));
  }
}
