package org.muster.testkit.synthetic;

import static java.util.stream.Collectors.joining;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Direction;

/**
 * A DuckDB table function that generates a site's {@link LongHistory}. It hands over each row as a
 * few packed numbers, which SQL unpacks, because that is many times faster than an appender.
 */
public final class GeneratedRows
    implements DuckDBTableFunction<GeneratedRows.Request, GeneratedRows.Cursor, Void> {
  private static final List<String> COLUMNS =
      List.of("millis", "source", "destination", "packed", "bytes", "packets", "duration");

  private static final List<String> ACTIONS = List.of("allow", "deny", "drop", "reject");
  private static final List<Direction> DIRECTIONS = List.of(Direction.values());

  record Request(Table table, long fromMillis, long untilMillis) {}

  private final SiteLogs logs;

  private GeneratedRows(SiteLogs logs) {
    this.logs = logs;
  }

  /** Once for each database. */
  public static void register(Connection connection, SiteLogs logs) throws SQLException {
    try (var function = DuckDBFunctions.tableFunction()) {
      function
          .withName("long_history")
          .withParameters(
              DuckDBColumnType.INTEGER, DuckDBColumnType.BIGINT, DuckDBColumnType.BIGINT)
          .withFunction(new GeneratedRows(logs))
          .register(connection);
    }
  }

  /** A query for the rows of some time, with the columns that a site's store has. */
  public static String ofLongHistory(Table table, long fromMillis, long untilMillis) {
    String own =
        table == Table.FLOWS
            ? """
              nullif(duration, -1)::INTEGER AS duration_ms, packets, bytes, %s AS tcp_flags,
              %s::BOOLEAN AS reply, NULL::INTEGER AS sampling"""
                .formatted(field(43, 9), field(55, 2))
            : choice(field(57, 3), ACTIONS) + " AS action, rule";
    return """
    SELECT epoch_ms(millis) AS ts, %s, %s, %s AS src_port, %s AS dst_port, %s AS proto,
      %s AS direction, %s
    FROM long_history(%d, %d, %d)"""
        .formatted(
            address("source", "src_ip"),
            address("destination", "dst_ip"),
            field(0, 17),
            field(17, 17),
            field(34, 9),
            choice(field(52, 3), DIRECTIONS),
            own,
            table.getNumber(),
            fromMillis,
            untilMillis);
  }

  /** Each field holds its value plus one, so that 0 can stand for NULL. */
  private static long pack(Table table, Event row) {
    // One-way traffic has no direction of its own, and a site would work out that it is inbound.
    Direction direction = row.direction() == null ? Direction.INBOUND : row.direction();
    long common =
        (row.sourcePort() + 1L)
            | (row.destinationPort() + 1L) << 17
            | (row.protocol() + 1L) << 34
            | (DIRECTIONS.indexOf(direction) + 1L) << 52;
    if (table == Table.FIREWALL) {
      return common | (ACTIONS.indexOf(row.action()) + 1L) << 57;
    }
    Boolean reply = row.reply();
    return common | (row.tcpFlags() + 1L) << 43 | (reply == null ? 0L : reply ? 2L : 1L) << 55;
  }

  private static String field(int position, int bits) {
    return "(nullif((packed >> %d) & %d, 0) - 1)::INTEGER".formatted(position, (1 << bits) - 1);
  }

  private static String choice(String number, List<?> texts) {
    return IntStream.range(0, texts.size())
        .mapToObj(i -> " WHEN " + i + " THEN '" + texts.get(i) + "'")
        .collect(joining("", "CASE " + number, " END"));
  }

  /** As {@link Addresses#real}. */
  private static String address(String packed, String name) {
    return """
    (CASE WHEN %1$s >> 60 = 0 THEN 4 ELSE 6 END)::UTINYINT AS %2$s_family,
    (CASE WHEN %1$s >> 60 = 0 THEN 0
      ELSE %3$d | (%1$s & %4$d) | ((%1$s >> 8) & 255) END)::UBIGINT AS %2$s_high,
    CASE WHEN %1$s >> 60 = 0 THEN %1$s::UBIGINT
      ELSE (%1$s & 255)::UBIGINT * %5$d::UBIGINT END AS %2$s_low"""
        .formatted(packed, name, 0x2a00L << 48, 0xFFFFFFFF0000L, 0x0100000000000001L);
  }

  @Override
  public Request bind(DuckDBTableFunctionBindInfo info) throws SQLException {
    for (String column : COLUMNS) {
      info.addResultColumn(column, DuckDBColumnType.BIGINT);
    }
    info.addResultColumn("rule", DuckDBColumnType.VARCHAR);
    return new Request(
        Table.forNumber(info.getParameter(0).getInt()),
        info.getParameter(1).getLong(),
        info.getParameter(2).getLong());
  }

  @Override
  public Cursor init(DuckDBTableFunctionInitInfo info) {
    return new Cursor(logs, info.getBindData());
  }

  @Override
  public long apply(DuckDBTableFunctionCallInfo info, DuckDBDataChunkWriter chunk) {
    return info.<Cursor>getInitData().fill(chunk);
  }

  /** Generates one slice at a time, and hands it out in chunks. */
  static final class Cursor {
    private final SiteLogs logs;
    private final Request request;
    private final long endSlice;
    private final List<@Nullable String> rules = new ArrayList<>();
    private long[] values = new long[1024 * COLUMNS.size()];
    private long slice;
    private int rows;
    private int next;

    Cursor(SiteLogs logs, Request request) {
      this.logs = logs;
      this.request = request;
      Batch whole = logs.batch(LongHistory.BATCHES.indexOf(request.table()) + 1);
      slice = Math.max(whole.firstSlice(), logs.sliceAt(request.fromMillis()));
      endSlice = Math.min(whole.endSlice(), logs.sliceAt(request.untilMillis()) + 1);
    }

    int fill(DuckDBDataChunkWriter chunk) {
      if (next == rows) {
        next = 0;
        rows = 0;
        rules.clear();
        for (; rows < 16 * chunk.capacity() && slice < endSlice; slice++) {
          logs.scan(new Batch(request.table(), slice, slice + 1), this::add);
        }
      }
      int count = (int) Math.min(chunk.capacity(), rows - next);
      int width = COLUMNS.size();
      for (int column = 0; column < width; column++) {
        DuckDBWritableVector vector = chunk.vector(column);
        for (int row = 0; row < count; row++) {
          vector.setLong(row, values[(next + row) * width + column]);
        }
      }
      for (int row = 0; row < count && !rules.isEmpty(); row++) {
        chunk.vector(width).setString(row, rules.get(next + row));
      }
      next += count;
      return count;
    }

    private void add(Event row) {
      if (row.millis() < request.fromMillis() || row.millis() >= request.untilMillis()) {
        return;
      }
      int at = rows++ * COLUMNS.size();
      if (at == values.length) {
        values = Arrays.copyOf(values, 2 * at);
      }
      values[at] = row.millis();
      values[at + 1] = row.source();
      values[at + 2] = row.destination();
      values[at + 3] = pack(request.table(), row);
      if (request.table() == Table.FLOWS) {
        values[at + 4] = row.bytes();
        values[at + 5] = row.packets();
        values[at + 6] = row.durationMillis();
      } else {
        rules.add(row.rule());
      }
    }
  }
}
