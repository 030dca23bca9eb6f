package org.muster.store;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Row;

/**
 * Reads the rows of certain batches back, so that an import or a follower can leave out what the
 * site has already. A source's siblings are those whose names differ only after the last colon.
 */
public final class EarlierRows {
  /** Rows are found up to this long before and after those that they are compared with. */
  private static final long REACH_MILLIS = 60_000;

  /** The offsets of any two time zones differ by a multiple of this. */
  public static final long ZONE_STEP_MILLIS = Duration.ofMinutes(15).toMillis();

  /** And by no more than this. */
  public static final long ZONE_REACH_MILLIS = Duration.ofHours(26).toMillis();

  /** A line of the ledger has no timely record if it is from before format 4. */
  private static final String OLD = "newest_timely IS NULL";

  private static final String SIBLING =
      "(source <> $1 AND starts_with(source, regexp_replace($1, '[^:]*$', '')))";

  /** An import's batches have keys, and a follower's have none. */
  private static final String SENT = "key_hash IS NOT NULL";

  /**
   * Where rows came from.
   *
   * @param bookmark null if the batch had none, or is from before format 4
   */
  public record Batch(long rows, @Nullable Bookmark bookmark) {}

  /** How many rows there are in a period, and the times of the first and the last. */
  public record Extent(long rows, long firstMillis, long lastMillis) {}

  /** What narrows the search. */
  private record Clue(long millis, IpAddress source, @Nullable Integer port) {
    static Clue of(Row row) {
      return switch (row) {
        case Flow flow -> new Clue(flow.timeMillis(), flow.source(), flow.sourcePort());
        case FirewallEvent event ->
            new Clue(event.timeMillis(), event.source(), event.sourcePort());
        default -> throw new IllegalArgumentException("not a row of a log");
      };
    }
  }

  /** An expression of SQL, and the values that it may have in a row that is like a clue. */
  private record Filter(String expression, Function<Clue, Stream<Long>> values) {
    static final Filter ADDRESS =
        new Filter(
            "(src_ip_low % 4294967296)::BIGINT",
            clue -> Stream.of(clue.source().low() & 0xffff_ffffL));
    static final Filter PORT =
        new Filter(
            "coalesce(src_port, 0)", clue -> Stream.of(clue.port() == null ? 0L : clue.port()));
    static final Filter MINUTE =
        new Filter(
            "epoch_ms(ts) // " + REACH_MILLIS,
            clue -> Stream.of(-1, 0, 1).map(step -> clue.millis() / REACH_MILLIS + step));
    static final Filter TIME = new Filter("epoch_ms(ts)", clue -> Stream.of(clue.millis()));
    static final Filter ANY_ZONE =
        new Filter(
            "epoch_ms(ts) % " + ZONE_STEP_MILLIS,
            clue -> Stream.of(clue.millis() % ZONE_STEP_MILLIS));
  }

  private final SiteStore store;
  private final String batches;
  private final String source;

  private EarlierRows(SiteStore store, String source, String condition) {
    this.store = store;
    this.source = source;
    batches = "FROM ledger WHERE row_count > 0 AND (" + condition + ")";
  }

  /** The rows that came with a {@link Bookmark} of the source. */
  public static EarlierRows of(SiteStore store, String source) {
    return new EarlierRows(store, source, "source = $1");
  }

  /** Those, and the rows from before format 4. */
  public static EarlierRows oldOrOf(SiteStore store, String source) {
    return new EarlierRows(store, source, OLD + " OR source = $1");
  }

  /** The rows from before format 4, and those of the source and its siblings. */
  public static EarlierRows oldOrOfKind(SiteStore store, String source) {
    return new EarlierRows(store, source, OLD + " OR source = $1 OR " + SIBLING);
  }

  /** The rows from before format 4, and those of the source's siblings. */
  public static EarlierRows oldOrOfSiblings(SiteStore store, String source) {
    return new EarlierRows(store, source, OLD + " OR " + SIBLING);
  }

  /**
   * Of those, the ones that a client has sent.
   *
   * @param allOld whether the other rows from before format 4 are wanted too
   */
  public static EarlierRows imported(SiteStore store, String source, boolean allOld) {
    String sent = "%s AND (%s AND source IS NULL OR %s)".formatted(SENT, OLD, SIBLING);
    return new EarlierRows(store, source, allOld ? OLD + " OR " + sent : sent);
  }

  /** Returns a time that none of them is later than; {@link Long#MIN_VALUE} if there are none. */
  public long newestMillis() throws StoreException {
    return store.onWriter(
        connection -> {
          String sql = "SELECT coalesce(max(newest_record), %d) %s".formatted(Head.NEVER, batches);
          try (PreparedStatement statement = connection.prepareStatement(sql)) {
            statement.setString(1, source);
            try (ResultSet line = statement.executeQuery()) {
              line.next();
              return line.getLong(1);
            }
          }
        });
  }

  /** Describes batches by their numbers. */
  public Map<Long, Batch> batches(Set<Long> sequences) throws StoreException {
    String sql =
        "SELECT sequence, row_count, %s OR source IS NULL, source, position %s"
                .formatted(OLD, batches)
            + " AND sequence IN (SELECT unnest($2))";
    Map<Long, Batch> found = new HashMap<>();
    store.onWriter(
        connection -> {
          try (PreparedStatement statement = connection.prepareStatement(sql)) {
            statement.setString(1, source);
            statement.setObject(2, connection.createArrayOf("BIGINT", sequences.toArray()));
            try (ResultSet line = statement.executeQuery()) {
              while (line.next()) {
                Bookmark bookmark =
                    line.getBoolean(3) ? null : new Bookmark(line.getString(4), line.getString(5));
                found.put(line.getLong(1), new Batch(line.getLong(2), bookmark));
              }
            }
          }
          return found.size();
        });
    return found;
  }

  /** Measures the rows of some batches that lie strictly between two times. */
  public Extent between(Table table, Set<Long> sequences, long afterMillis, long beforeMillis)
      throws StoreException {
    Period period = new Period((afterMillis + 1) * 1000, beforeMillis * 1000);
    AtomicReference<Extent> extent = new AtomicReference<>(new Extent(0, 0, 0));
    try (Snapshot snapshot = store.pin()) {
      snapshot.read(
          reader -> {
            String sql =
                """
                SELECT count(*), min(epoch_ms(ts)), max(epoch_ms(ts)) FROM %s
                WHERE batch IN (SELECT unnest(?)) AND epoch_ms(ts) > %d AND epoch_ms(ts) < %d"""
                    .formatted(
                        reader.rows(table, new Restriction(period, null)),
                        afterMillis,
                        beforeMillis);
            try (PreparedStatement statement = reader.connection().prepareStatement(sql)) {
              statement.setObject(
                  1, reader.connection().createArrayOf("BIGINT", sequences.toArray()));
              try (ResultSet row = statement.executeQuery()) {
                row.next();
                extent.set(new Extent(row.getLong(1), row.getLong(2), row.getLong(3)));
              }
            }
          });
    } catch (SQLException e) {
      throw new StoreException("Cannot read the stored rows: " + e.getMessage(), e);
    }
    return requireNonNull(extent.get());
  }

  /**
   * Finds at least those that have the source address and port of one of the given rows, and a time
   * within reach of it, each with the number of its batch. The given rows are all of one table. The
   * found ones lack the columns that format 2 added.
   */
  public void findNear(List<Row> rows, ObjLongConsumer<Row> found) throws StoreException {
    find(rows, REACH_MILLIS, List.of(Filter.MINUTE, Filter.ADDRESS, Filter.PORT), found);
  }

  /** Likewise, but for any port, and for the very same time in any zone. */
  public void findInAnyZone(List<Row> rows, ObjLongConsumer<Row> found) throws StoreException {
    find(rows, ZONE_REACH_MILLIS, List.of(Filter.ANY_ZONE, Filter.ADDRESS), found);
  }

  /** Finds those that have the very time of one of the given rows. */
  public void findAtTheirTimes(List<Row> rows, ObjLongConsumer<Row> found) throws StoreException {
    find(rows, 0, List.of(Filter.TIME), found);
  }

  /** Like {@link #findNear}, but with a longer reach. */
  public void findWithin(long reachMillis, List<Row> rows, ObjLongConsumer<Row> found)
      throws StoreException {
    find(rows, reachMillis, List.of(Filter.ADDRESS, Filter.PORT), found);
  }

  private void find(
      List<Row> rows, long reachMillis, List<Filter> filters, ObjLongConsumer<Row> found)
      throws StoreException {
    List<Clue> clues = rows.stream().map(Clue::of).toList();
    LongSummaryStatistics times = clues.stream().mapToLong(Clue::millis).summaryStatistics();
    if (clues.isEmpty()) {
      return;
    }
    Table table = rows.getFirst().table();
    Period period =
        new Period(
            (times.getMin() - reachMillis) * 1000, (times.getMax() + reachMillis + 1) * 1000);
    try (Snapshot snapshot = store.pin()) {
      snapshot.read(
          reader -> {
            String stored = reader.rows(table, new Restriction(period, null));
            try (PreparedStatement statement =
                    prepare(reader.connection(), stored, filters, clues);
                ResultSet row = statement.executeQuery()) {
              while (row.next()) {
                found.accept(table == Table.FLOWS ? flow(row) : event(row), row.getLong("batch"));
              }
            }
          });
    } catch (SQLException e) {
      throw new StoreException("Cannot read the stored rows: " + e.getMessage(), e);
    }
  }

  private PreparedStatement prepare(
      Connection connection, String stored, List<Filter> filters, List<Clue> clues)
      throws SQLException {
    StringBuilder sql =
        new StringBuilder(
            "SELECT * REPLACE (epoch_ms(ts) AS ts) FROM %s WHERE batch IN (SELECT sequence %s)"
                .formatted(stored, batches));
    for (int i = 0; i < filters.size(); i++) {
      sql.append(" AND %s IN (SELECT unnest($%d))".formatted(filters.get(i).expression(), i + 2));
    }
    PreparedStatement statement = connection.prepareStatement(sql.toString());
    statement.setString(1, source);
    for (int i = 0; i < filters.size(); i++) {
      Object[] values = clues.stream().flatMap(filters.get(i).values()).distinct().toArray();
      statement.setObject(i + 2, connection.createArrayOf("BIGINT", values));
    }
    return statement;
  }

  private static Flow flow(ResultSet row) throws SQLException {
    return new Flow(
        row.getLong("ts"),
        integer(row, "duration_ms"),
        address(row, "src_ip"),
        address(row, "dst_ip"),
        integer(row, "src_port"),
        integer(row, "dst_port"),
        row.getInt("proto"),
        row.getLong("packets"),
        row.getLong("bytes"),
        integer(row, "tcp_flags"));
  }

  private static FirewallEvent event(ResultSet row) throws SQLException {
    return new FirewallEvent(
        row.getLong("ts"),
        address(row, "src_ip"),
        address(row, "dst_ip"),
        integer(row, "src_port"),
        integer(row, "dst_port"),
        row.getInt("proto"),
        row.getString("action"),
        row.getString("rule"));
  }

  private static IpAddress address(ResultSet row, String column) throws SQLException {
    return new IpAddress(
        row.getInt(column + "_family"),
        ((Number) row.getObject(column + "_high")).longValue(),
        ((Number) row.getObject(column + "_low")).longValue());
  }

  private static @Nullable Integer integer(ResultSet row, String column) throws SQLException {
    int value = row.getInt(column);
    return row.wasNull() ? null : value;
  }
}
