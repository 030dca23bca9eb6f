package org.muster.store;

import java.util.NavigableMap;
import java.util.TreeMap;
import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Schema;

/**
 * Gives SQL for the rows of a snapshot, wherever they lie. Compaction moves rows, so that SQL is
 * right only on this reader's connection, and only until {@link Snapshot#read} returns.
 */
public final class TableReader {
  private final DuckDBConnection connection;
  private final Head head;
  private final Map<Table, List<Segment>> segments = new EnumMap<>(Table.class);

  TableReader(DuckDBConnection connection, Head head) {
    this.connection = connection;
    this.head = head;
  }

  public DuckDBConnection connection() {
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
    List<String> parts = new ArrayList<>(List.of(uncompacted(table, period, columns)));
    parts.addAll(scans(overlapping(table, period), period, wanted.addresses(), columns, "true"));
    return union(parts, wanted.addresses());
  }

  /**
   * As {@link #rows}, but whole hours come from a summary where they can, so that one row may stand
   * for many. The columns {@code row_count} and {@code last_ts} follow. The caller must use only
   * what {@link Summary} holds, also in the tests of the addresses. As an exception, one single
   * address may be sought on both sides. The caller then names {@link Summary#BY_SOURCE}, and uses
   * neither address.
   *
   * <p>An hour that retention has cut short is not whole, so its summary is never read.
   */
  public String totals(Table table, Summary summary, Restriction wanted) throws SQLException {
    Period period = wanted.period().intersect(head.retained());
    Period hours = period.wholeHours();
    List<Segment> summarised = new ArrayList<>();
    List<Segment> others = new ArrayList<>();
    for (Segment segment : overlapping(table, period)) {
      boolean usable = segment.lastBatch() <= head.sequence() && segment.overlaps(hours);
      (usable ? summarised : others).add(segment);
    }
    String columns = StoredTables.columns(table) + ", 1::BIGINT AS row_count, ts AS last_ts";
    List<String> parts = new ArrayList<>(List.of(uncompacted(table, period, columns)));
    parts.addAll(scans(others, period, wanted.addresses(), columns, "true"));
    if (!summarised.isEmpty()) {
      List<Segment> atEdges = summarised.stream().filter(each -> !each.liesWithin(hours)).toList();
      String outsideHours = "NOT (" + hours.condition() + ")";
      parts.addAll(scans(atEdges, period, wanted.addresses(), columns, outsideHours));
      String inHours =
          summarised.stream()
              .map(segment -> Integer.toString(segment.number()))
              .collect(joining(", ", "segment IN (", ") AND " + hours.condition()));
      parts.add(summary.select(table, inHours));
      if (wanted.addresses() != null && wanted.addresses().testsBoth()) {
        checkArgument(summary == Summary.BY_SOURCE, "one address is sought on both sides");
        parts.add(Summary.BY_DESTINATION.select(table, inHours + " AND NOT to_self"));
      }
    }
    return union(parts, wanted.addresses());
  }

  List<Segment> segments(Table table) throws SQLException {
    List<Segment> known = segments.get(table);
    if (known == null) {
      known = new Segments(connection).of(table);
      segments.put(table, known);
    }
    return known;
  }

  private List<Segment> overlapping(Table table, Period period) throws SQLException {
    return segments(table).stream().filter(segment -> segment.overlaps(period)).toList();
  }

  /** The rows that are in no segment. */
  private String uncompacted(Table table, Period period, String columns) {
    return "SELECT %s FROM %s WHERE batch <= %d AND %s"
        .formatted(columns, Schema.name(table), head.sequence(), period.condition());
  }

  /** One query for each of the segments that may hold a wanted row. */
  private List<String> scans(
      List<Segment> candidates,
      Period period,
      Restriction.@Nullable Addresses addresses,
      String columns,
      String condition)
      throws SQLException {
    Map<Integer, BitSet> pages = new HashMap<>();
    if (addresses != null && !candidates.isEmpty()) {
      findPages(Summary.BY_SOURCE, addresses.sourceTest(), candidates, pages);
      findPages(Summary.BY_DESTINATION, addresses.destinationTest(), candidates, pages);
    }
    List<String> queries = new ArrayList<>();
    for (Segment segment : candidates) {
      BitSet found = pages.get(segment.number());
      if (addresses != null && found == null) {
        continue;
      }
      String source = found == null ? segment.name() : Pages.of(segment, found);
      StringBuilder query =
          new StringBuilder("SELECT " + columns + " FROM " + source + " WHERE " + condition);
      if (!segment.liesWithin(period)) {
        query.append(" AND ").append(period.condition());
      }
      if (segment.lastBatch() > head.sequence()) {
        query.append(" AND batch <= ").append(head.sequence());
      }
      queries.add(query.toString());
    }
    return queries;
  }

  /** Adds to each segment's set the pages in which the index has an address that passes. */
  private void findPages(
      Summary index,
      @Nullable String test,
      List<Segment> candidates,
      Map<Integer, BitSet> pages)
      throws SQLException {
    if (test == null) {
      return;
    }
    String sql =
        "SELECT segment, first_page, last_page FROM %s WHERE segment BETWEEN %d AND %d AND %s"
            .formatted(
                index.tableName(candidates.getFirst().table()),
                candidates.stream().mapToInt(Segment::number).min().orElseThrow(),
                candidates.stream().mapToInt(Segment::number).max().orElseThrow(),
                test);
    try (PreparedStatement statement = connection.prepareStatement(sql);
        ResultSet range = statement.executeQuery()) {
      while (range.next()) {
        pages
            .computeIfAbsent(range.getInt(1), _ -> new BitSet())
            .set(range.getInt(2), range.getInt(3) + 1);
      }
    }
  }

  private static String union(List<String> parts, Restriction.@Nullable Addresses addresses) {
    String all = "(" + balancedUnion(parts) + ")";
    return addresses == null
        ? all
        : "(SELECT * FROM " + all + " WHERE " + addresses.condition() + Pages.BARRIER + ")";
  }

  /** DuckDB limits the depth of a statement, and a chain of unions is as deep as it is long. */
  private static String balancedUnion(List<String> parts) {
    int half = parts.size() / 2;
    return half == 0
        ? parts.getFirst()
        : "(%s) UNION ALL (%s)"
            .formatted(
                balancedUnion(parts.subList(0, half)),
                balancedUnion(parts.subList(half, parts.size())));
  }
}
