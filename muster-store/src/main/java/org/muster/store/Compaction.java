package org.muster.store;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Schema;
import org.muster.core.schema.TableDefinition;
import org.muster.store.database.Database;
import org.muster.store.database.DuckDbErrors;
import org.muster.store.errors.StoreException;
import org.muster.store.reading.TableReader;
import org.muster.store.segments.AddressDirectory;
import org.muster.store.segments.Period;
import org.muster.store.segments.Segment;
import org.muster.store.segments.Segments;
import org.muster.store.segments.StoredTables;

/**
 * Moves older rows out of the tables that batches are appended to, into sorted {@link Segments}.
 *
 * <p>Each step is one transaction that writes a segment and deletes the same rows from the table.
 * The rows keep their values and their batch numbers. So every snapshot has the same content before
 * a step, after it, and after a crash in the middle of it. Logs that were stored before there were
 * segments need no other migration.
 */
public final class Compaction {
  /** Younger rows stay in the order of their arrival, which suits questions about the last hour. */
  public static final Duration LEAST_AGE = Duration.ofMinutes(65);

  /** Fewer rows are scanned in a few milliseconds, so a quiet site's segments span many hours. */
  private static final long LEAST_ROWS = 250_000;

  /** A sort spills to disk, but needs some memory in proportion to its rows. */
  private static final long MOST_ROWS_PER_MEGABYTE = 24_000;

  /**
   * Each address needs more, for its place and its summaries. In a spoofed flood every row has its
   * own.
   */
  private static final long MOST_ADDRESSES_PER_MEGABYTE = 6_000;

  private static final long MINUTE_MICROS = 60_000_000;

  private record Step(Table table, Period period, long rows) {}

  private final SiteStore store;
  private final long leastRows;
  private final Deque<Step> planned = new ArrayDeque<>();

  /** Segments of an earlier release, which the directory lacks. Null until they are looked for. */
  private @Nullable Deque<Segment> unlisted;

  /** What a step may count on. It is less after a failure, since questions share the memory. */
  private long megabytes;

  public Compaction(SiteStore store) {
    this(store, LEAST_ROWS);
  }

  Compaction(SiteStore store, long leastRows) {
    this.store = store;
    this.leastRows = leastRows;
    megabytes = store.limits().memoryMegabytes();
  }

  /**
   * Writes one segment if one is due, which can take some seconds. Batches and queries go on
   * meanwhile. For one thread at a time.
   *
   * @return whether more are due
   */
  public boolean step(long nowMillis) throws StoreException {
    if (unlisted == null) {
      unlisted = store.read(Compaction::unlistedIn);
    }
    if (planned.isEmpty()) {
      plan(nowMillis);
    }
    // The latest hours are asked about most, so a backlog is worked off from its newest end.
    Step step = planned.pollLast();
    if (step != null) {
      take(step);
    }
    Segment older = unlisted.pollLast();
    if (older != null) {
      store
          .reorganiser()
          .reorganise(
              0,
              connection -> {
                // A withdrawal may have had it written anew meanwhile.
                for (Segment still : AddressDirectory.missing(connection, List.of(older))) {
                  AddressDirectory.add(connection, still.table(), still.number());
                }
              });
    }
    return !planned.isEmpty() || !unlisted.isEmpty();
  }

  private static Deque<Segment> unlistedIn(TableReader reader) throws SQLException {
    Deque<Segment> found = new ArrayDeque<>();
    for (Table table : StoredTables.LOGS.reverse()) {
      found.addAll(AddressDirectory.missing(reader.connection(), reader.segments(table)));
    }
    return found;
  }

  /** Moves as many of the step's rows as the memory allows, and plans the rest again. */
  private void take(Step step) throws StoreException {
    long mostRows = Math.min(step.rows(), MOST_ROWS_PER_MEGABYTE * megabytes);
    AtomicLong moved = new AtomicLong();
    try {
      store
          .reorganiser()
          .reorganise(
              mostRows,
              connection ->
                  moved.set(move(step.table(), firstRows(step, mostRows, connection), connection)));
    } catch (StoreException e) {
      if (DuckDbErrors.isCausedByLackOfMemory(e)) {
        megabytes = Math.ceilDiv(megabytes, 2);
      }
      throw e;
    }
    if (moved.get() > 0 && moved.get() < step.rows()) {
      planned.addLast(new Step(step.table(), step.period(), step.rows() - moved.get()));
    } else {
      megabytes = store.limits().memoryMegabytes();
    }
  }

  /** A FROM clause for the rows of a step that came first, and that have few enough addresses. */
  private String firstRows(Step step, long mostRows, Connection connection) throws SQLException {
    String all = "FROM " + Schema.name(step.table()) + " WHERE " + step.period().condition();
    for (long rows = mostRows; ; rows = Math.ceilDiv(rows, 2)) {
      OptionalLong next =
          Database.number(connection, "SELECT rowid " + all + " LIMIT 1 OFFSET " + rows);
      String first = next.isPresent() ? all + " AND rowid < " + next.getAsLong() : all;
      if (Database.number(connection, countAddresses(step.table()) + first).orElse(0)
          <= MOST_ADDRESSES_PER_MEGABYTE * megabytes) {
        return first;
      }
    }
  }

  private static String countAddresses(Table table) {
    TableDefinition.Endpoints ends = StoredTables.endpoints(table);
    return "SELECT approx_count_distinct(hash(%1$s_high, %1$s_low)) + approx_count_distinct(hash(%2$s_high, %2$s_low)) "
        .formatted(ends.source(), ends.destination());
  }

  private static long move(Table table, String rows, Connection connection) throws SQLException {
    Segments segments = new Segments(connection);
    segments.createSummaries(table);
    long written = segments.write(table, segments.nextNumber(), "SELECT * " + rows);
    long deleted = Database.execute(connection, "DELETE " + rows);
    if (deleted != written) {
      throw new SQLException("a segment has %d rows of %d".formatted(written, deleted));
    }
    return written;
  }

  private void plan(long nowMillis) throws StoreException {
    store.emptyBatchLog();
    try (Snapshot snapshot = store.pin()) {
      long newest = Math.min(nowMillis, snapshot.head().newestRecord().orElse(nowMillis));
      Period oldEnough =
          new Period(Long.MIN_VALUE, (newest - LEAST_AGE.toMillis()) * 1000).wholeHours();
      for (Table table : StoredTables.LOGS.reverse()) {
        snapshot.read(reader -> plan(table, oldEnough, reader.connection()));
      }
    } catch (SQLException e) {
      throw new StoreException("Cannot compact the logs: " + e.getMessage(), e);
    }
  }

  /** A segment ends with an hour, unless it would then have too many rows. */
  private void plan(Table table, Period oldEnough, Connection connection) throws SQLException {
    long mostRows = MOST_ROWS_PER_MEGABYTE * store.limits().memoryMegabytes();
    String sql =
        "SELECT floor(epoch_ms(ts) / 60000)::BIGINT, count(*) FROM %s WHERE %s GROUP BY 1 ORDER BY 1"
            .formatted(Schema.name(table), oldEnough.condition());
    long from = oldEnough.fromMicros();
    long rows = 0;
    long hour = 0;
    try (Statement statement = connection.createStatement();
        ResultSet minutes = statement.executeQuery(sql)) {
      while (minutes.next()) {
        long minute = minutes.getLong(1);
        boolean hourIsOver = Math.floorDiv(minute, 60) != hour;
        if (rows >= leastRows && (hourIsOver || rows + minutes.getLong(2) > mostRows)) {
          planned.add(new Step(table, new Period(from, minute * MINUTE_MICROS), rows));
          from = minute * MINUTE_MICROS;
          rows = 0;
        }
        hour = Math.floorDiv(minute, 60);
        rows += minutes.getLong(2);
      }
    }
    if (rows >= leastRows) {
      planned.add(new Step(table, new Period(from, oldEnough.untilMicros()), rows));
    }
  }
}
