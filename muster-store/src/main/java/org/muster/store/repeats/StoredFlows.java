package org.muster.store.repeats;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.store.batches.Origin;
import org.muster.store.database.Database;
import org.muster.store.database.Sql;
import org.muster.store.reading.TableReader;
import org.muster.store.segments.Period;
import org.muster.store.segments.Restriction;
import org.muster.store.writing.Transaction;

/** Finds stored flows by their values, whichever source and format they came by. */
public final class StoredFlows {
  /** Has the addresses, ports and protocol of the flow that was sought. */
  public record Found(Flow flow, long batch) {}

  private StoredFlows() {}

  /**
   * Returns the rows with each flow's addresses, ports and protocol that begin near its start, by
   * that flow's index. The transaction's own are not among them.
   *
   * @param starts cover the flows' starts. Only the rows near these are read
   * @param shiftMillis how much later than a flow a row may begin
   */
  public static ListMultimap<Integer, Found> like(
      Transaction transaction, List<Flow> flows, List<Range<Long>> starts, Range<Long> shiftMillis)
      throws SQLException {
    return find(transaction, "true", flows, starts, shiftMillis);
  }

  /** The same, without the rows that one import has stored of one file. */
  public static ListMultimap<Integer, Found> ofOtherFiles(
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
    return find(transaction, "batch NOT IN " + Sql.numbers(own), flows, starts, shiftMillis);
  }

  private static ListMultimap<Integer, Found> find(
      Transaction transaction,
      String condition,
      List<Flow> flows,
      List<Range<Long>> starts,
      Range<Long> shiftMillis)
      throws SQLException {
    TableReader reader = TableReader.ofWriter(transaction.connection(), transaction.before());
    List<String> parts = new ArrayList<>();
    long readUntil = Long.MIN_VALUE;
    for (Range<Long> range : starts) {
      long from = Math.max(readUntil, range.lowerEndpoint() + shiftMillis.lowerEndpoint());
      readUntil = range.upperEndpoint() + shiftMillis.upperEndpoint() + 1;
      Period period = new Period(from * 1_000, readUntil * 1_000);
      parts.add(
          "FROM "
              + reader.rows(Table.FLOWS, new Restriction(period, null))
              + " WHERE "
              + condition);
    }
    String stored = TableReader.balancedUnion(parts);
    ListMultimap<Integer, Found> found = ArrayListMultimap.create();
    // Passing the flows costs more than this.
    if (Database.number(transaction.connection(), "SELECT 1 FROM (" + stored + ") LIMIT 1")
        .isEmpty()) {
      return found;
    }
    String sql =
        """
        SELECT place, epoch_ms(ts), duration_ms, packets, bytes, batch FROM (%s) AS stored
        JOIN (SELECT unnest($1::UBIGINT[]) AS a, unnest($2::UBIGINT[]) AS b,
            unnest($3::UBIGINT[]) AS c, unnest($4::UBIGINT[]) AS d, unnest($5::BIGINT[]) AS ports,
            unnest($6::BIGINT[]) AS start, unnest(range(%d)) AS place) AS sought
          ON src_ip_low = b AND dst_ip_low = d AND src_ip_high = a AND dst_ip_high = c
            AND (coalesce(src_port, 0)::BIGINT * 65536 + coalesce(dst_port, 0)) * 65536 + proto = ports
        WHERE epoch_ms(ts) - start BETWEEN %d AND %d"""
            .formatted(
                stored, flows.size(), shiftMillis.lowerEndpoint(), shiftMillis.upperEndpoint());
    Sql.list(
            transaction.connection(),
            sql,
            row -> {
              Long duration = Sql.nullableLong(row, "duration_ms");
              Flow flow =
                  flows
                      .get(row.getInt(1))
                      .during(row.getLong(2), duration == null ? null : Flow.duration(duration))
                      .withCounts(row.getLong(4), row.getLong(5));
              return Map.entry(row.getInt(1), new Found(flow, row.getLong(6)));
            },
            listOf(flows, flow -> Long.toUnsignedString(flow.source().high())),
            listOf(flows, flow -> Long.toUnsignedString(flow.source().low())),
            listOf(flows, flow -> Long.toUnsignedString(flow.destination().high())),
            listOf(flows, flow -> Long.toUnsignedString(flow.destination().low())),
            listOf(flows, StoredFlows::portsOf),
            listOf(flows, Flow::timeMillis))
        .forEach(each -> found.put(each.getKey(), each.getValue()));
    return found;
  }

  /** Returns one number for both ports and the protocol. */
  public static long portsOf(Flow flow) {
    long ports =
        65_536L * requireNonNullElse(flow.sourcePort(), 0)
            + requireNonNullElse(flow.destinationPort(), 0);
    return 65_536 * ports + flow.protocol();
  }

  /** DuckDB parses a list's text far faster than its driver converts an array. */
  private static String listOf(List<Flow> flows, Function<Flow, Object> value) {
    return Lists.transform(flows, value::apply).toString();
  }
}
