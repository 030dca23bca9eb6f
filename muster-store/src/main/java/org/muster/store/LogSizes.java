package org.muster.store;

import com.google.common.collect.ImmutableList;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.muster.core.plan.Table;
import org.muster.core.schema.Schema;
import org.muster.store.database.Database;
import org.muster.store.database.FreeBlocks;
import org.muster.store.database.SideTable;
import org.muster.store.quarantine.HeldArea;
import org.muster.store.reading.TableReader;
import org.muster.store.removals.SideTables;
import org.muster.store.segments.Period;
import org.muster.store.segments.RowWeights;
import org.muster.store.segments.Segment;
import org.muster.store.segments.Segments;
import org.muster.store.segments.StoredTables;
import org.muster.store.segments.TableSize;

/**
 * The room that a snapshot's log records take. A compacted record takes more than a new one, for
 * its index, and a flow may take more than a firewall's event, so each row is weighed where it
 * lies. Deleted rows that still lie in the file do not count: they would cost more rows at every
 * check. Nor do blocks that have yet to be freed, or that {@link FreeBlocks} has filled.
 */
final class LogSizes {
  /** Dropping logs would free none of their room. */
  private static final ImmutableList<String> OTHER_TABLES =
      ImmutableList.of("blocklist", "ledger", HeldArea.TABLE);

  private record Part(RowWeights weights, long rows, double summaryBytesPerRow) {}

  private final Connection connection;
  private final List<Part> parts = new ArrayList<>();

  /** Of side tables, which grow with the number of records. */
  private final double sharedBytesPerRow;

  /** Of DuckDB's own lists, which dropping records hardly shrinks. */
  private final long fixedBytes;

  private final long recordBytes;

  /** The store must have deleted all the records that it hides. */
  LogSizes(TableReader reader) throws SQLException {
    connection = reader.connection();
    for (Table table : StoredTables.LOGS) {
      Map<Integer, Double> summaryBytes = new HashMap<>();
      for (String summary : new Segments(connection).summaries(table)) {
        new RowWeights(connection, summary)
            .bySlot("segment", "true", 0)
            .forEach(
                (segment, bytes) -> summaryBytes.merge(segment.intValue(), bytes, Double::sum));
      }
      add(Schema.name(table), 0);
      for (Segment segment : reader.segments(table)) {
        add(segment.name(), summaryBytes.getOrDefault(segment.number(), 0.0));
      }
    }
    long sideBytes = 0;
    for (SideTable table : SideTables.in(connection)) {
      sideBytes += TableSize.of(connection, table.name()).bytes();
    }
    fixedBytes =
        Database.number(
                connection,
                "SELECT sum(block_size) FROM pragma_metadata_info(), pragma_database_size()")
            .orElse(0);
    sharedBytesPerRow =
        (double) sideBytes / Math.max(1, parts.stream().mapToLong(Part::rows).sum());
    recordBytes = bytesBySlot("0", "true").getOrDefault(0L, 0.0).longValue();
  }

  /** What the logs take in the file, with the room that has yet to be freed. */
  static long inFile(Connection connection) throws SQLException {
    long bytes = usedBytes(connection);
    for (String table : OTHER_TABLES) {
      bytes -= TableSize.of(connection, table).bytes();
    }
    return Math.max(0, bytes);
  }

  /** The file itself seldom shrinks: freed blocks are used again. */
  static long usedBytes(Connection connection) throws SQLException {
    return Database.number(
            connection, "SELECT used_blocks * block_size FROM pragma_database_size()")
        .orElse(0);
  }

  long bytes() {
    return fixedBytes + recordBytes;
  }

  /**
   * Each table gets its own statement, since hundreds of groupings at once would not fit in a small
   * store's memory.
   */
  private SortedMap<Long, Double> bytesBySlot(String slot, String condition) throws SQLException {
    SortedMap<Long, Double> bytes = new TreeMap<>();
    for (Part part : parts) {
      part.weights()
          .bySlot(slot, condition, part.summaryBytesPerRow() + sharedBytesPerRow)
          .forEach((number, more) -> bytes.merge(number, more, Double::sum));
    }
    return bytes;
  }

  /** The earliest whole second before which the records take so many bytes, or all of theirs. */
  OptionalLong millisThatFree(long wanted) throws SQLException {
    long bytes = Math.min(wanted, recordBytes - 1);
    Period hour = firstThatReaches(bytes, Period.ALWAYS, Period.HOUR_MICROS);
    Period second = firstThatReaches(bytes, hour, 1_000_000);
    return second.isEmpty() ? OptionalLong.empty() : OptionalLong.of(second.untilMicros() / 1000);
  }

  /** Cuts a period into slots, and finds the first by whose end the records take so many bytes. */
  private Period firstThatReaches(long bytes, Period within, long slotMicros) throws SQLException {
    SortedMap<Long, Double> bytesBySlot =
        bytesBySlot(
            "floor(greatest(epoch_ms(ts), %d) / %d)::BIGINT"
                .formatted(within.fromMicros() / 1000, slotMicros / 1000),
            new Period(Long.MIN_VALUE, within.untilMicros()).condition());
    double reached = 0;
    for (Map.Entry<Long, Double> slot : bytesBySlot.entrySet()) {
      reached += slot.getValue();
      if (reached >= bytes) {
        return new Period(slot.getKey() * slotMicros, (slot.getKey() + 1) * slotMicros);
      }
    }
    return new Period(0, 0);
  }

  private void add(String table, double summaryBytes) throws SQLException {
    long rows = Database.number(connection, "SELECT count(*) FROM " + table).orElse(0);
    parts.add(new Part(new RowWeights(connection, table), rows, summaryBytes / Math.max(1, rows)));
  }
}
