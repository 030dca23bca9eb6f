package org.muster.store.reading;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.muster.store.segments.Segment.isAmong;

import com.google.common.collect.Sets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Schema;
import org.muster.store.database.Database;
import org.muster.store.database.Sql;
import org.muster.store.segments.AddressDirectory;
import org.muster.store.segments.Overlap;
import org.muster.store.segments.Pages;
import org.muster.store.segments.Period;
import org.muster.store.segments.Restriction;
import org.muster.store.segments.Segment;
import org.muster.store.segments.Segments;
import org.muster.store.segments.StoredTables;
import org.muster.store.segments.Summary;
import org.muster.store.segments.Tombstone;

/**
 * Gives SQL for the rows of a snapshot, wherever they lie. Compaction moves rows, so that SQL is
 * right only on this reader's connection, and only until {@code Snapshot.read} returns.
 */
public final class TableReader {
  /**
   * A look-up by one of a row's two addresses.
   *
   * @param unless the test of a side that was looked up before, and has given its rows already
   */
  private record Side(Summary index, String test, @Nullable String unless) {}

  /** Queries that together have at least the rows that a side finds; all rows for null. */
  private interface Parts {
    List<String> of(@Nullable Side side) throws SQLException;
  }

  private final Connection connection;
  private final Head head;
  private final List<Tombstone> tombstones;
  private final Map<Table, List<Segment>> segments = new EnumMap<>(Table.class);

  /** The snapshot's last batches, which the database may not have yet. */
  private final List<HeldBatch> logged;

  private final HeldRows.@Nullable Loan loan;

  /** Only the batches up to this one are read from the database. */
  private final long lastStored;

  /**
   * @param loan the snapshot's batches that were only in the batch log before the transaction began
   */
  public TableReader(
      Connection connection, Head head, List<Tombstone> tombstones, HeldRows.@Nullable Loan loan) {
    this.loan = loan;
    logged = loan == null ? List.of() : loan.batches();
    lastStored = logged.isEmpty() ? head.sequence() : logged.getFirst().sequence() - 1;
    this.tombstones = tombstones;
    this.connection = connection;
    this.head = head;
  }

  /** For the newest head, in the writer's turn, once the database has all its batches. */
  public static TableReader ofWriter(Connection connection, Head head) throws SQLException {
    return new TableReader(connection, head, Tombstone.readAll(connection), null);
  }

  public Connection connection() {
    return connection;
  }

  /**
   * A subquery in parentheses with all the rows. It has the table's stored columns in the order of
   * the schema, and then {@code batch}.
   */
  public String rows(Table table) throws SQLException {
    return rows(table, Restriction.NONE);
  }

  /**
   * The same, with exactly the rows that are wanted. A blocklist is never restricted. A condition
   * outside the subquery is never evaluated on a row whose addresses are not wanted.
   */
  public String rows(Table table, Restriction wanted) throws SQLException {
    checkArgument(StoredTables.STORED.contains(table), "%s is not stored", table);
    String columns = StoredTables.columns(table);
    if (table == Table.BLOCKLIST) {
      return "(SELECT %s FROM blocklist WHERE batch = %d)"
          .formatted(columns, head.blocklistSequence());
    }
    Period period = wanted.period().intersect(head.retained());
    List<Segment> candidates = candidates(table, period, wanted.addresses());
    return bySide(
        wanted.addresses(),
        side -> {
          List<String> parts = scans(candidates, period, side, columns, "true");
          parts.addAll(uncompacted(table, period, columns));
          return parts;
        });
  }

  /** The blocklist's {@link #rows}, in an order that tells nothing without the key. */
  public String shuffledBlocklist(String key) throws SQLException {
    return "(FROM %s ORDER BY %s)"
        .formatted(
            rows(Table.BLOCKLIST), Segments.keyedHash(key, StoredTables.columns(Table.BLOCKLIST)));
  }

  /**
   * As {@link #rows}, but whole hours come from a summary where they can, so that one row may stand
   * for many. The columns {@code row_count} and {@code last_ts} follow. The caller must use only
   * what {@link Summary} holds, also in the tests of the addresses. As an exception, addresses may
   * be sought on both sides. An address that fails its test may then be NULL, and so may either if
   * {@link Restriction.Addresses#isOneAddress}.
   *
   * <p>An hour that retention has cut short is not whole, so its summary is never read. Nor is that
   * of a segment which may have withdrawn rows.
   */
  public String totals(Table table, Summary summary, Restriction wanted) throws SQLException {
    Period period = wanted.period().intersect(head.retained());
    List<Segment> candidates = candidates(table, period, wanted.addresses());
    Overlap overlap = overlap(candidates, wanted.addresses());
    return bySide(
        wanted.addresses(), side -> totals(table, summary, period, candidates, side, overlap));
  }

  /**
   * An outside address is the source of inbound records and the destination of outbound ones. So
   * the two indexes seldom find anything with the same direction.
   */
  private Overlap overlap(List<Segment> candidates, Restriction.@Nullable Addresses addresses)
      throws SQLException {
    if (addresses == null
        || addresses.sourceTest() == null
        || addresses.destinationTest() == null
        || candidates.isEmpty()) {
      return Overlap.NONE;
    }
    if (addresses.isOneAddress()) {
      return Overlap.TO_SELF;
    }
    Overlap sources = found(Summary.BY_SOURCE, candidates, addresses.sourceTest());
    List<Segment> left = sources.among(candidates);
    if (left.isEmpty()) {
      return Overlap.NONE;
    }
    String test =
        sources.hasDirection(left.getFirst().table()) + " AND " + addresses.destinationTest();
    Overlap both = found(Summary.BY_DESTINATION, left, test);
    return new Overlap(
        Sets.intersection(sources.segments(), both.segments()), both.directions(), false);
  }

  private Overlap found(Summary index, List<Segment> candidates, String test) throws SQLException {
    List<Map.Entry<Integer, String>> hits =
        Sql.list(
            connection,
            "SELECT DISTINCT segment, %s %s"
                .formatted(
                    Overlap.direction(candidates.getFirst().table()),
                    lookUp(index, candidates, test)),
            row -> Map.entry(row.getInt(1), row.getString(2)));
    return new Overlap(
        hits.stream().map(Map.Entry::getKey).collect(toSet()),
        hits.stream().map(Map.Entry::getValue).collect(toSet()),
        false);
  }

  private List<String> totals(
      Table table,
      Summary summary,
      Period period,
      List<Segment> candidates,
      @Nullable Side side,
      Overlap overlap)
      throws SQLException {
    Period hours = period.wholeHours();
    List<Segment> summarised = new ArrayList<>();
    List<Segment> others = new ArrayList<>();
    for (Segment segment : candidates) {
      boolean usable =
          segment.lastBatch() <= lastStored
              && segment.overlaps(hours)
              && tombstonesIn(segment.period()).isEmpty();
      (usable ? summarised : others).add(segment);
    }
    String columns = StoredTables.columns(table) + ", 1::BIGINT AS row_count, ts AS last_ts";
    List<String> parts = new ArrayList<>(uncompacted(table, period, columns));
    parts.addAll(scans(others, period, side, columns, "true"));
    if (!summarised.isEmpty()) {
      List<Segment> atEdges = summarised.stream().filter(each -> !each.liesWithin(hours)).toList();
      String outsideHours = "NOT (" + hours.condition() + ")";
      parts.addAll(scans(atEdges, period, side, columns, outsideHours));
      String inHours = isAmong(summarised) + " AND " + hours.condition();
      List<Segment> doubtful = overlap.among(summarised);
      if (side != null && !doubtful.isEmpty()) {
        String direction = overlap.hasDirection(table);
        Side narrower = new Side(side.index(), direction + " AND " + side.test(), side.unless());
        parts.addAll(scans(doubtful, hours, narrower, columns, direction));
        inHours += " AND NOT (%s AND %s)".formatted(isAmong(doubtful), direction);
      }
      Summary source = side == null ? summary : side.index();
      boolean seenToSelf = overlap.toSelf() && side != null && side.unless() != null;
      parts.add(source.select(table, seenToSelf ? inHours + " AND NOT to_self" : inHours));
    }
    return parts;
  }

  /** The time of a log's earliest stored record, which may be hidden. */
  public OptionalLong oldestMillis(Table table) throws SQLException {
    List<Segment> all = segments(table);
    // DuckDB answers this from the table's statistics, as long as there is no condition.
    OptionalLong stored =
        all.isEmpty()
            ? Database.number(connection, "SELECT epoch_ms(min(ts)) FROM " + Schema.name(table))
            : OptionalLong.of(all.getFirst().firstMicros() / 1000);
    return LongStream.concat(
            stored.stream(),
            HeldRows.ofTable(logged, table).stream()
                .mapToLong(each -> each.period().fromMicros() / 1000))
        .min();
  }

  /** Spans the times, within a period, of a log's records in the batches after that one. */
  public Optional<Period> timesStoredAfter(long batch, Table table, Period within)
      throws SQLException {
    Period period = within.intersect(head.retained());
    List<Segment> written =
        candidates(table, period, null).stream().filter(each -> each.lastBatch() > batch).toList();
    List<String> parts = scans(written, period, null, "ts, batch", "true");
    parts.addAll(uncompacted(table, period, "ts, batch"));
    String sql =
        "SELECT epoch_us(min(ts)), epoch_us(max(ts)) FROM (%s) WHERE batch > %d HAVING count(*) > 0"
            .formatted(balancedUnion(parts), batch);
    return Sql.list(connection, sql, row -> new Period(row.getLong(1), row.getLong(2) + 1)).stream()
        .findAny();
  }

  /** The batch before the first that was committed since a moment. */
  public long batchBefore(long millis) throws SQLException {
    return Database.number(
            connection, "SELECT min(sequence) - 1 FROM ledger WHERE committed_at >= " + millis)
        .orElse(
            logged.stream()
                .filter(batch -> batch.committedMillis() >= millis)
                .mapToLong(batch -> batch.sequence() - 1)
                .findFirst()
                .orElse(head.sequence()));
  }

  /** About how many records a log has, including any that are hidden. None is read. */
  public long storedRows(Table table) throws SQLException {
    return segments(table).stream().mapToLong(Segment::rows).sum()
        + HeldRows.ofTable(logged, table).stream().mapToLong(HeldBatch::rows).sum()
        + Database.number(connection, "SELECT count(*) FROM " + Schema.name(table)).orElse(0);
  }

  /** Statistics cannot answer for a hash, so DuckDB has to read the blocks. */
  public void readEverything() throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement("SHOW TABLES");
        ResultSet table = statement.executeQuery()) {
      while (table.next()) {
        Database.execute(connection, "SELECT max(hash(COLUMNS(*))) FROM " + table.getString(1));
      }
    }
  }

  public List<Segment> segments(Table table) throws SQLException {
    List<Segment> known = segments.get(table);
    if (known == null) {
      known = new Segments(connection).of(table);
      segments.put(table, known);
    }
    return known;
  }

  public boolean hasRow(Table table, Restriction wanted) throws SQLException {
    String sql = "SELECT max(1) FROM (FROM %s LIMIT 1)".formatted(rows(table, wanted));
    return Database.number(connection, sql).isPresent();
  }

  /** The segments of which this snapshot has every row. */
  public List<Segment> wholeSegments(Table table) throws SQLException {
    return segments(table).stream()
        .filter(each -> each.lastBatch() <= lastStored && each.liesWithin(head.retained()))
        .filter(each -> tombstonesIn(each.period()).isEmpty())
        .toList();
  }

  /** The segments that may have a wanted row. */
  private List<Segment> candidates(
      Table table, Period period, Restriction.@Nullable Addresses addresses) throws SQLException {
    List<Segment> inPeriod =
        segments(table).stream().filter(segment -> segment.overlaps(period)).toList();
    return addresses == null
        ? inPeriod
        : AddressDirectory.mayHave(connection, inPeriod, addresses.networks());
  }

  /** The rows that are in no segment. */
  private List<String> uncompacted(Table table, Period period, String columns) {
    String condition = period.condition() + andNotWithdrawn(period);
    String stored =
        "SELECT %s FROM %s WHERE batch <= %d AND %s"
            .formatted(columns, Schema.name(table), lastStored, condition);
    return loan == null || loggedIn(table, period).isEmpty()
        ? List.of(stored)
        : List.of(
            stored, "SELECT " + columns + " FROM " + loan.rowsOf(table) + " WHERE " + condition);
  }

  private List<HeldBatch> loggedIn(Table table, Period period) {
    return HeldRows.ofTable(logged, table).stream()
        .filter(batch -> !batch.period().intersect(period).isEmpty())
        .toList();
  }

  /** How many records the ledger does not list yet, by the time of each batch's newest. */
  public Map<Long, Long> loggedRows(Table table, Period period) {
    return loggedIn(table, period).stream()
        .collect(
            toMap(each -> each.period().untilMicros() - 1, each -> (long) each.rows(), Long::sum));
  }

  private List<Tombstone> tombstonesIn(Period period) {
    return tombstones.stream().filter(each -> !each.period().intersect(period).isEmpty()).toList();
  }

  /**
   * Ends a query, so that no expression of a question is evaluated on a withdrawn row and fails.
   */
  private String andNotWithdrawn(Period period) {
    List<Tombstone> hiding = tombstonesIn(period);
    return hiding.isEmpty() ? "" : " AND NOT " + Tombstone.anyOf(hiding) + Pages.BARRIER;
  }

  /** Queries over the segments that may hold a wanted row. */
  private List<String> scans(
      List<Segment> candidates,
      Period period,
      @Nullable Side side,
      String columns,
      String condition)
      throws SQLException {
    Map<Integer, BitSet> pages =
        side == null || candidates.isEmpty() ? Map.of() : findPages(side, candidates);
    List<String> queries = new ArrayList<>();
    List<String> withWithdrawnRows = new ArrayList<>();
    for (Segment segment : candidates) {
      BitSet found = pages.get(segment.number());
      if (side != null && found == null) {
        continue;
      }
      String source = found == null ? segment.name() : Pages.of(segment, found);
      StringBuilder query =
          new StringBuilder("SELECT " + columns + " FROM " + source + " WHERE " + condition);
      if (!segment.liesWithin(period)) {
        query.append(" AND ").append(period.condition());
      }
      if (segment.lastBatch() > lastStored) {
        query.append(" AND batch <= ").append(lastStored);
      }
      boolean isWhole = tombstonesIn(period.intersect(segment.period())).isEmpty();
      (isWhole ? queries : withWithdrawnRows).add(query.toString());
    }
    if (!withWithdrawnRows.isEmpty()) {
      // DuckDB would otherwise plan every tombstone for every segment, which takes seconds.
      queries.add(
          "FROM (FROM (%s)%s) WHERE true%s"
              .formatted(balancedUnion(withWithdrawnRows), Pages.BARRIER, andNotWithdrawn(period)));
    }
    return queries;
  }

  /** By the segment's number, the pages in which the index has an address that passes. */
  private Map<Integer, BitSet> findPages(Side side, List<Segment> candidates) throws SQLException {
    Map<Integer, BitSet> pages = new HashMap<>();
    String sql =
        "SELECT segment, first_page, last_page " + lookUp(side.index(), candidates, side.test());
    try (PreparedStatement statement = connection.prepareStatement(sql);
        ResultSet range = statement.executeQuery()) {
      while (range.next()) {
        pages
            .computeIfAbsent(range.getInt(1), _ -> new BitSet())
            .set(range.getInt(2), range.getInt(3) + 1);
      }
    }
    return pages;
  }

  /** A FROM clause for the index's rows that pass, of these segments. */
  private static String lookUp(Summary index, List<Segment> candidates, String test) {
    return "FROM %s WHERE %s AND %s"
        .formatted(index.tableName(candidates.getFirst().table()), isAmong(candidates), test);
  }

  /** DuckDB tests one address while it scans, and two only afterwards. So each gets a scan. */
  private static String bySide(Restriction.@Nullable Addresses addresses, Parts parts)
      throws SQLException {
    if (addresses == null) {
      return "(" + balancedUnion(parts.of(null)) + ")";
    }
    List<Side> sides = new ArrayList<>();
    if (addresses.sourceTest() != null) {
      sides.add(new Side(Summary.BY_SOURCE, addresses.sourceTest(), null));
    }
    if (addresses.destinationTest() != null || sides.isEmpty()) {
      String test = requireNonNullElse(addresses.destinationTest(), "false");
      sides.add(new Side(Summary.BY_DESTINATION, test, addresses.sourceTest()));
    }
    List<String> found = new ArrayList<>();
    for (Side side : sides) {
      String rows =
          "FROM (" + balancedUnion(parts.of(side)) + ") WHERE " + side.test() + Pages.BARRIER;
      found.add(
          side.unless() == null
              ? rows
              : "FROM (%s) WHERE (%s) IS NOT TRUE".formatted(rows, side.unless()));
    }
    return "(" + balancedUnion(found) + ")";
  }

  /** DuckDB limits the depth of a statement, and a chain of unions is as deep as it is long. */
  public static String balancedUnion(List<String> parts) {
    int half = parts.size() / 2;
    return half == 0
        ? parts.getFirst()
        : "(%s) UNION ALL (%s)"
            .formatted(
                balancedUnion(parts.subList(0, half)),
                balancedUnion(parts.subList(half, parts.size())));
  }
}
