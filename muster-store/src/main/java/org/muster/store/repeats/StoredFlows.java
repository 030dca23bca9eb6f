package org.muster.store.repeats;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.store.batches.Origin;
import org.muster.store.database.Database;
import org.muster.store.database.Sql;
import org.muster.store.reading.TableReader;
import org.muster.store.segments.Period;
import org.muster.store.segments.Restriction;
import org.muster.store.writing.Transaction;

/**
 * The stored rows that have some flows' addresses, ports and protocol, and begin near their starts,
 * whichever source and format they came by. The transaction's own are not among them.
 */
public final class StoredFlows {
  /** Of its flow, only the ends, the times and the counts are the row's. */
  public record Found(Flow flow, long batch) {}

  /** A flow's addresses, and one number for both its ports and its protocol. */
  public record Ends(IpAddress source, IpAddress destination, long ports) {
    public static Ends of(Flow flow) {
      long ports =
          65_536L * requireNonNullElse(flow.sourcePort(), 0)
              + requireNonNullElse(flow.destinationPort(), 0);
      return new Ends(flow.source(), flow.destination(), 65_536 * ports + flow.protocol());
    }
  }

  /** A result is outside the store's limit on memory. The rest of a flood is not found. */
  private static final int MOST_ROWS = 200_000;

  private final Range<Long> shiftMillis;
  private final Map<Ends, NavigableMap<Long, List<Found>>> byStart = new HashMap<>();

  private StoredFlows(Range<Long> shiftMillis) {
    this.shiftMillis = shiftMillis;
  }

  /**
   * Reads them.
   *
   * @param starts cover the flows' starts. Only the rows near these are read
   * @param shiftMillis how much later than a flow a row may begin
   */
  public static StoredFlows like(
      Transaction transaction, List<Flow> flows, List<Range<Long>> starts, Range<Long> shiftMillis)
      throws SQLException {
    return new StoredFlows(shiftMillis).read(transaction, "true", flows, starts);
  }

  /** The same, with just the rows that count packets, or just those that have only a duration. */
  public static StoredFlows byPackets(
      Transaction transaction,
      boolean havePackets,
      List<Flow> flows,
      List<Range<Long>> starts,
      Range<Long> shiftMillis)
      throws SQLException {
    String condition = havePackets ? "packets > 0" : "packets = 0 AND duration_ms IS NOT NULL";
    return new StoredFlows(shiftMillis).read(transaction, condition, flows, starts);
  }

  /** The same, without the rows that one import has stored of one file. */
  public static StoredFlows ofOtherFiles(
      Transaction transaction,
      Origin file,
      List<Flow> flows,
      List<Range<Long>> starts,
      Range<Long> shiftMillis)
      throws SQLException {
    List<Long> own =
        Sql.list(
            transaction.connection(),
            "SELECT sequence FROM ledger WHERE import_id = ? AND origin = ?",
            row -> row.getLong(1),
            file.importId(),
            file.source());
    return new StoredFlows(shiftMillis)
        .read(transaction, "batch NOT IN " + Sql.numbers(own), flows, starts);
  }

  /** Returns those that are like one of the flows. */
  public Stream<Found> near(Flow flow) {
    NavigableMap<Long, List<Found>> rows = byStart.get(Ends.of(flow));
    long start = flow.timeMillis();
    return rows == null
        ? Stream.empty()
        : rows
            .subMap(
                start + shiftMillis.lowerEndpoint(),
                true,
                start + shiftMillis.upperEndpoint(),
                true)
            .values()
            .stream()
            .flatMap(List::stream);
  }

  public Stream<Found> all() {
    return byStart.values().stream().flatMap(rows -> rows.values().stream()).flatMap(List::stream);
  }

  private StoredFlows read(
      Transaction transaction, String condition, List<Flow> flows, List<Range<Long>> starts)
      throws SQLException {
    TableReader reader = TableReader.ofWriter(transaction.connection(), transaction.before());
    List<String> parts = new ArrayList<>();
    long readUntil = Long.MIN_VALUE;
    for (Range<Long> range : starts) {
      long from = Math.max(readUntil, range.lowerEndpoint() + shiftMillis.lowerEndpoint());
      readUntil = range.upperEndpoint() + shiftMillis.upperEndpoint() + 1;
      Restriction period = new Restriction(new Period(from * 1_000, readUntil * 1_000), null);
      parts.add("FROM " + reader.rows(Table.FLOWS, period) + " WHERE " + condition);
    }
    String stored = TableReader.balancedUnion(parts);
    // Passing the flows costs more than this.
    String any = "SELECT 1 FROM (" + stored + ") LIMIT 1";
    if (Database.number(transaction.connection(), any).isEmpty()) {
      return this;
    }
    // Each row must be found once, though a flood has the same ends again and again.
    Map<Ends, Flow> distinct = new HashMap<>();
    flows.forEach(flow -> distinct.putIfAbsent(Ends.of(flow), flow));
    List<Flow> sought = List.copyOf(distinct.values());
    String sql =
        """
        SELECT place, epoch_ms(ts), duration_ms, packets, bytes, batch FROM (%s) AS stored
        JOIN (SELECT unnest($1::UBIGINT[]) AS a, unnest($2::UBIGINT[]) AS b,
            unnest($3::UBIGINT[]) AS c, unnest($4::UBIGINT[]) AS d, unnest($5::BIGINT[]) AS ports,
            unnest(range(%d)) AS place) AS sought
          ON src_ip_low = b AND dst_ip_low = d AND src_ip_high = a AND dst_ip_high = c
            AND (coalesce(src_port, 0)::BIGINT * 65536 + coalesce(dst_port, 0)) * 65536 + proto = ports
        LIMIT %d"""
            .formatted(stored, sought.size(), MOST_ROWS);
    Sql.list(
            transaction.connection(),
            sql,
            row -> {
              Long duration = Sql.nullableLong(row, "duration_ms");
              Flow flow =
                  sought
                      .get(row.getInt(1))
                      .during(row.getLong(2), duration == null ? null : Flow.duration(duration))
                      .withCounts(row.getLong(4), row.getLong(5));
              return new Found(flow, row.getLong(6));
            },
            listOf(sought, flow -> Long.toUnsignedString(flow.source().high())),
            listOf(sought, flow -> Long.toUnsignedString(flow.source().low())),
            listOf(sought, flow -> Long.toUnsignedString(flow.destination().high())),
            listOf(sought, flow -> Long.toUnsignedString(flow.destination().low())),
            listOf(sought, flow -> Ends.of(flow).ports()))
        .forEach(
            found ->
                byStart
                    .computeIfAbsent(Ends.of(found.flow()), _ -> new TreeMap<>())
                    .computeIfAbsent(found.flow().timeMillis(), _ -> new ArrayList<>(1))
                    .add(found));
    return this;
  }

  /** DuckDB parses a list's text far faster than its driver converts an array. */
  private static String listOf(List<Flow> flows, Function<Flow, Object> value) {
    return Lists.transform(flows, value::apply).toString();
  }
}
