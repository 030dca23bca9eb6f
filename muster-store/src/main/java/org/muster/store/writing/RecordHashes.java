package org.muster.store.writing;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Range;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.muster.core.schema.IpAddress;
import org.muster.store.batches.TimeSettings;
import org.muster.store.database.Database;
import org.muster.store.database.SideTable;
import org.muster.store.database.Sql;
import org.muster.store.database.Upgrade;
import org.muster.store.reading.Head;
import org.muster.store.writing.RecordHash.Fate;

/**
 * The hashes of all the records that came from files, as one transaction sees them.
 *
 * <p>The table has no index, which DuckDB would keep in memory. It is in the order of arrival, so a
 * search by time, log or batch reads only a few row groups. See journal/record-hashes.md.
 */
public final class RecordHashes {
  public static final SideTable TABLE = new Definition();

  /** A fate is stored as its place in this list. */
  private static final ImmutableList<Fate> FATES =
      ImmutableList.of(Fate.NEW, Fate.HELD, Fate.SKIPPED);

  /** The first and the last of one host's records in a log. */
  public record Span(
      short host,
      long firstNumber,
      long firstSeconds,
      long lastNumber,
      long lastSeconds,
      boolean hasHeld) {}

  /**
   * What is known of the files that were stored before the store kept hashes.
   *
   * @param positions the last bookmark of each
   * @param newestUnnamedMillis the newest record from a format in which imports had no bookmarks
   */
  public record Unhashed(long upgradedAtMillis, List<String> positions, long newestUnnamedMillis) {}

  private final DuckDBConnection connection;

  public RecordHashes(Transaction transaction) throws SQLException {
    connection = transaction.connection();
  }

  public void add(List<RecordHash> records) throws SQLException {
    try (DuckDBAppender appender = connection.createAppender(TABLE.name())) {
      for (RecordHash record : records) {
        appender
            .beginRow()
            .append(record.log())
            .append(record.source())
            .append(record.number())
            .append(record.hash())
            .append(record.seconds())
            .append(record.host())
            .append(record.content())
            .append(record.cutLength())
            .append(code(record.fate()))
            .append(record.batch())
            .endRow();
      }
      // Closing flushes too, but would hide a failure.
      appender.flush();
    }
  }

  /** Files records under another batch. The two lists give the batch and the number of each. */
  public void move(List<Long> batches, List<Long> numbers, long to) throws SQLException {
    Sql.update(
        connection,
        "UPDATE record_hashes SET batch = %d WHERE batch BETWEEN %d AND %d AND (batch, number) IN (SELECT unnest(?), unnest(?))"
            .formatted(to, Collections.min(batches), Collections.max(batches)),
        connection.createArrayOf("BIGINT", batches.toArray()),
        connection.createArrayOf("BIGINT", numbers.toArray()));
  }

  /** Finds the records of other logs that were not skipped, and lie in any of the ranges. */
  public List<RecordHash> originals(
      Collection<Long> hashes,
      long apartFromLog,
      List<Range<Long>> seconds,
      List<Range<Long>> numbers)
      throws SQLException {
    return find(
        "hash",
        hashes,
        isOriginal(apartFromLog),
        Stream.concat(within("seconds", seconds), within("number", numbers)));
  }

  /** Finds the records of other imported logs that were not skipped, whatever their times. */
  public List<RecordHash> importedOriginals(Collection<Long> hashes, long apartFromLog)
      throws SQLException {
    return find("hash", hashes, isOriginal(apartFromLog), Stream.of("source = 0"));
  }

  /**
   * Notes how some records were dated, and returns all the ways in which records of their scope
   * have been.
   *
   * @param scope names the logs that may be copies of each other
   */
  public TimeSettings.Used enterSettings(
      long scope, TimeSettings settings, List<RecordHash> records) throws SQLException {
    return TimeSettingsTable.enter(connection, scope, settings, records);
  }

  /** Finds the records of other logs that were stored with any of these contents. */
  public List<RecordHash> withContents(
      Collection<Long> contents, long apartFromLog, List<Range<Long>> seconds) throws SQLException {
    return find(
        "content",
        contents,
        "log <> %d AND fate = %d".formatted(apartFromLog, code(Fate.NEW)),
        within("seconds", seconds));
  }

  /** Finds the records of one log that were held or skipped. */
  public List<RecordHash> repeats(Collection<Long> hashes, long log, List<Range<Long>> seconds)
      throws SQLException {
    return find(
        "hash",
        hashes,
        "log = %d AND fate <> %d".formatted(log, code(Fate.NEW)),
        within("seconds", seconds));
  }

  /** Returns a log's records from one number to another, in order. */
  public List<RecordHash> slice(long log, long first, long last) throws SQLException {
    return Sql.list(
        connection,
        "FROM record_hashes WHERE log = %d AND number BETWEEN %d AND %d ORDER BY number"
            .formatted(log, first, last),
        RecordHashes::record);
  }

  /** Returns the records of any log, from one number to another, that lacked their newline. */
  public List<RecordHash> cut(long first, long last) throws SQLException {
    return Sql.list(
        connection,
        "FROM record_hashes WHERE cut_length > 0 AND number BETWEEN %d AND %d"
            .formatted(first, last),
        RecordHashes::record);
  }

  /** Returns the equal records, skipped or not, that its source's other logs have at its number. */
  public List<RecordHash> inTheSamePlace(RecordHash record) throws SQLException {
    return Sql.list(
        connection,
        "FROM record_hashes WHERE source = %d AND number = %d AND hash = %d AND log <> %d"
            .formatted(record.source(), record.number(), record.hash(), record.log()),
        RecordHashes::record);
  }

  /** Returns the batch that stored or held a record, or else an equal one of another log. */
  public OptionalLong batchWith(RecordHash record) throws SQLException {
    return Database.number(
        connection,
        "SELECT batch FROM record_hashes WHERE seconds = %d AND hash = %d AND fate <> %d ORDER BY log <> %d, batch DESC LIMIT 1"
            .formatted(record.seconds(), record.hash(), code(Fate.SKIPPED), record.log()));
  }

  public List<Span> spans(long log) throws SQLException {
    return Sql.list(
        connection,
        "SELECT host, min(number), arg_min(seconds, number), max(number), arg_max(seconds, number), bool_or(fate = %d) FROM record_hashes WHERE log = %d GROUP BY host"
            .formatted(code(Fate.HELD), log),
        row ->
            new Span(
                row.getShort(1),
                row.getLong(2),
                row.getLong(3),
                row.getLong(4),
                row.getLong(5),
                row.getBoolean(6)));
  }

  /** Returns how many records a batch stored or held. */
  public long originalsIn(long batch) throws SQLException {
    return Database.number(
            connection,
            "SELECT count(*) FROM record_hashes WHERE batch = %d AND fate <> %d"
                .formatted(batch, code(Fate.SKIPPED)))
        .orElse(0);
  }

  /**
   * Returns whether some of a batch's records have been erased, withdrawn, dropped or released into
   * later ones.
   */
  public boolean wasAltered(long batch) throws SQLException {
    String sql =
        """
        SELECT 1 FROM ledger
        WHERE sequence = %1$d
          AND (removed_rows > 0 OR withdrawn_by IS NOT NULL
            OR newly_held > (SELECT count(*) FROM held WHERE batch = %1$d))"""
            .formatted(batch);
    return Database.number(connection, sql).isPresent();
  }

  /** Empty unless the store was upgraded. The prefix selects bookmarks by their names. */
  public Optional<Unhashed> unhashed(String prefix) throws SQLException {
    Optional<Upgrade> upgrade = Upgrade.of(connection);
    if (upgrade.isEmpty()) {
      return Optional.empty();
    }
    List<String> positions =
        Sql.list(
            connection,
            "SELECT arg_max(position, sequence) FROM ledger WHERE starts_with(source, ?) AND sequence <= ? AND withdrawn_by IS NULL GROUP BY source",
            row -> row.getString(1),
            prefix,
            upgrade.get().lastSequence());
    String newest =
        "SELECT max(newest_record) FROM ledger WHERE newest_timely IS NULL AND row_count > 0";
    return Optional.of(
        new Unhashed(
            upgrade.get().atMillis(),
            positions,
            Database.number(connection, newest).orElse(Head.NEVER)));
  }

  /** Each range has a scan of its own, since DuckDB skips no row group for ranges joined by OR. */
  private List<RecordHash> find(
      String column, Collection<Long> values, String condition, Stream<String> ranges)
      throws SQLException {
    String scans =
        ranges
            .map(range -> "FROM record_hashes WHERE " + range + " AND " + condition)
            .collect(joining(" UNION ALL "));
    return Sql.list(
        connection,
        "SELECT DISTINCT * FROM (" + scans + ") WHERE " + column + " IN (SELECT unnest(?))",
        RecordHashes::record,
        connection.createArrayOf("BIGINT", values.toArray()));
  }

  private static String isOriginal(long apartFromLog) {
    return "log <> %d AND fate <> %d".formatted(apartFromLog, code(Fate.SKIPPED));
  }

  public static Stream<String> within(String column, List<Range<Long>> ranges) {
    return ranges.stream()
        .map(
            range ->
                "%s BETWEEN %d AND %d"
                    .formatted(column, range.lowerEndpoint(), range.upperEndpoint()));
  }

  public static RecordHash record(ResultSet row) throws SQLException {
    return new RecordHash(
        row.getLong(1),
        row.getLong(2),
        row.getLong(3),
        row.getLong(4),
        row.getLong(5),
        row.getShort(6),
        row.getLong(7),
        row.getInt(8),
        FATES.get(row.getByte(9)),
        row.getLong(10));
  }

  public static byte code(Fate fate) {
    return (byte) FATES.indexOf(fate);
  }

  private static final class Definition implements SideTable {
    @Override
    public String name() {
      return "record_hashes";
    }

    @Override
    public String columns() {
      return """
          log BIGINT, source BIGINT, number BIGINT, hash BIGINT, seconds BIGINT, host SMALLINT,
          content BIGINT, cut_length INTEGER, fate TINYINT, batch BIGINT""";
    }

    /** The hashes stay, so that reading a file again does not bring the address back. */
    @Override
    public void eraseAddress(Connection connection, IpAddress address) {}

    @Override
    public void dropBefore(Connection connection, long millis) throws SQLException {
      Database.execute(
          connection, "DELETE FROM record_hashes WHERE seconds < " + Math.floorDiv(millis, 1_000));
    }
  }
}
