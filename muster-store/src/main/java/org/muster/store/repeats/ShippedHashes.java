package org.muster.store.repeats;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Row;
import org.muster.store.database.Database;
import org.muster.store.database.SideTable;
import org.muster.store.database.Sql;
import org.muster.store.database.Upgrade;
import org.muster.store.erasures.ErasedRows;
import org.muster.store.erasures.ErasedRows.Event;
import org.muster.store.reading.TableReader;
import org.muster.store.segments.Period;
import org.muster.store.segments.Restriction;
import org.muster.store.writing.RecordHashes;
import org.muster.store.writing.Transaction;

/**
 * The hashes of one shipper's records. A row has those of one batch and one stamp, which is a
 * number that a record's text alone gives. See journal/shippers.md.
 */
public final class ShippedHashes {
  public static final SideTable TABLE = new Definition();

  /** These two bound what a search holds in memory, to 8 MB. */
  private static final int HASHES_IN_A_ROW = 4_096;

  private static final int ROWS_AT_ONCE = 256;

  /** Some hashes, which are kept as long as the newest of their records. */
  public record Group(long stamp, long newestSeconds, List<Long> hashes) {}

  private final Transaction transaction;
  private final DuckDBConnection connection;
  private final long sender;

  public ShippedHashes(Transaction transaction, long sender) throws SQLException {
    this.transaction = transaction;
    connection = transaction.connection();
    this.sender = sender;
  }

  public void add(long batch, List<Group> groups) throws SQLException {
    try (DuckDBAppender appender = connection.createAppender(TABLE.name())) {
      for (Group group : groups) {
        for (List<Long> some : Lists.partition(group.hashes(), HASHES_IN_A_ROW)) {
          ByteBuffer hashes = ByteBuffer.allocate(Long.BYTES * some.size());
          some.forEach(hashes::putLong);
          appender
              .beginRow()
              .append(sender)
              .append(group.stamp())
              .append(batch)
              .append(group.newestSeconds())
              .append(hashes.array())
              .endRow();
        }
      }
      // Closing flushes too, but would hide a failure.
      appender.flush();
    }
  }

  /** Gives every hash that has one of the stamps. The ranges must cover those, and not overlap. */
  public void forEach(Set<Long> stamps, List<Range<Long>> ranges, LongConsumer action)
      throws SQLException {
    String scans =
        RecordHashes.within("stamp", ranges)
            .map(
                range ->
                    "SELECT rowid, stamp FROM shipped_hashes WHERE sender = %d AND %s"
                        .formatted(sender, range))
            .collect(joining(" UNION ALL "));
    record Place(long row, long stamp) {}
    List<Long> rows =
        Sql.list(connection, scans, row -> new Place(row.getLong(1), row.getLong(2))).stream()
            .filter(place -> stamps.contains(place.stamp()))
            .map(Place::row)
            .toList();
    for (List<Long> some : Lists.partition(rows, ROWS_AT_ONCE)) {
      String sql =
          "SELECT hashes FROM shipped_hashes WHERE rowid BETWEEN %d AND %d AND rowid IN %s"
              .formatted(Collections.min(some), Collections.max(some), Sql.numbers(some));
      for (byte[] group : Sql.list(connection, sql, row -> row.getBytes(1))) {
        ByteBuffer hashes = ByteBuffer.wrap(group);
        while (hashes.hasRemaining()) {
          action.accept(hashes.getLong());
        }
      }
    }
  }

  /**
   * Release 0.2.0 hashed a record only with its shipper's stamp. Returns a test for those of these
   * rows whose time, addresses and ports it has stored from this sender.
   */
  public Predicate<Row> storedBeforeUpgrade(Table table, List<Row> rows) throws SQLException {
    Optional<Upgrade> upgrade = Upgrade.fromLastRelease(connection);
    long latest =
        upgrade.map(done -> done.atMillis() + ErasedRows.ALL_ZONES_MILLIS).orElse(Long.MIN_VALUE);
    List<Event> early =
        rows.stream().flatMap(Event::of).filter(event -> event.millis() < latest).toList();
    if (early.isEmpty()) {
      return _ -> false;
    }
    Set<Long> times = early.stream().map(Event::millis).collect(toSet());
    Period period = new Period(1_000 * Collections.min(times), 1_000 * Collections.max(times) + 1);
    String sql =
        """
        SELECT %s FROM %s WHERE batch <= %d
          AND batch IN (SELECT batch FROM shipped_hashes WHERE batch <= %<d AND sender = %d)
          AND epoch_ms(ts) IN %s"""
            .formatted(
                ErasedRows.columns(table),
                TableReader.ofWriter(connection, transaction.before())
                    .rows(table, new Restriction(period, null)),
                upgrade.orElseThrow().lastSequence(),
                sender,
                Sql.numbers(times));
    Set<Event> stored = Set.copyOf(Sql.list(connection, sql, Event::read));
    return row -> Event.of(row).anyMatch(stored::contains);
  }

  private static final class Definition implements SideTable {
    @Override
    public String name() {
      return "shipped_hashes";
    }

    @Override
    public String columns() {
      return "sender BIGINT, stamp BIGINT, batch BIGINT, newest_seconds BIGINT, hashes BLOB USING COMPRESSION uncompressed";
    }

    @Override
    public void eraseAddress(Connection connection, IpAddress address) {}

    @Override
    public void dropBefore(Connection connection, long millis) throws SQLException {
      Database.execute(
          connection,
          "DELETE FROM shipped_hashes WHERE newest_seconds < " + Math.floorDiv(millis, 1_000));
    }
  }
}
