package org.muster.engine.memory;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.function.LongSupplier;
import org.muster.engine.rows.RowSink;
import org.muster.plan.Table;
import org.muster.store.Head;

/**
 * Keeps the {@link RecentRows} of one table in step with the store. It holds the columns and the
 * span of time that queries have asked for, and reads only the batches that it has not seen.
 */
public final class TableCopy {
  /** Windows differ by seconds, and the next query should not have to read a little more. */
  private static final long SPAN_STEP_MICROS = 120_000_000;

  /** Reads the columns of a snapshot's rows that also meet a condition on stored columns. */
  public interface Reader {
    void read(List<Integer> columns, String condition, RowSink sink) throws SQLException;
  }

  private static final class NoRoom extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Table table;
  private final LongSupplier room;
  private volatile RecentRows rows;

  // The rows are all those of this snapshot, from this time on.
  private long sequence;
  private long retainedFromMillis = Long.MIN_VALUE;
  private long fromMicros = Long.MAX_VALUE;

  /** From this time on, there were once too many rows. */
  private OptionalLong tooEarly = OptionalLong.empty();

  TableCopy(Table table, LongSupplier room) {
    this.table = table;
    this.room = room;
    rows = RecentRows.none(table, List.of());
  }

  /**
   * Rows among which the selection finds just what it would in the snapshot. Empty if they would
   * not fit, or if the snapshot is older than the copy.
   */
  public synchronized Optional<RecentRows> covering(Selection selection, Head head, Reader reader)
      throws SQLException {
    long wanted = roundDown(selection.fromMicros());
    if (versionOf(head) < sequence
        || head.retainedFromMillis() < retainedFromMillis
        || (tooEarly.isPresent() && wanted <= tooEarly.getAsLong())) {
      return Optional.empty();
    }
    SortedSet<Integer> columns = selection.columnsRead();
    boolean hasColumns = rows.columns().containsAll(columns);
    columns.addAll(rows.columns());
    if (!hasColumns || hasLostRows(head)) {
      startAgain(List.copyOf(columns));
    }
    boolean complete = false;
    try {
      if (fromMicros != Long.MAX_VALUE && versionOf(head) > sequence) {
        load(reader, "batch > " + sequence + since(fromMicros));
      }
      if (wanted < fromMicros) {
        String before = fromMicros == Long.MAX_VALUE ? "true" : "ts < " + timestamp(fromMicros);
        load(reader, before + since(wanted));
        fromMicros = wanted;
      }
      sequence = versionOf(head);
      retainedFromMillis = head.retainedFromMillis();
      complete = true;
      return Optional.of(rows);
    } catch (NoRoom e) {
      tooEarly = OptionalLong.of(Math.min(wanted, fromMicros));
      return Optional.empty();
    } finally {
      if (!complete) {
        startAgain(rows.columns());
      }
    }
  }

  long bytes() {
    return rows.bytes();
  }

  private long versionOf(Head head) {
    return table == Table.BLOCKLIST ? head.blocklistSequence() : head.sequence();
  }

  /** Whether the snapshot may lack rows that the copy has. */
  private boolean hasLostRows(Head head) {
    if (table == Table.BLOCKLIST) {
      return head.blocklistSequence() != sequence;
    }
    return head.retainedFromMillis() > retainedFromMillis
        && head.retainedFromMillis() > Math.floorDiv(fromMicros, 1000);
  }

  private void startAgain(List<Integer> columns) {
    rows = RecentRows.none(table, columns);
    fromMicros = Long.MAX_VALUE;
  }

  private void load(Reader reader, String condition) throws SQLException {
    reader.read(
        rows.columns(),
        condition,
        run -> {
          if (run.bytes() > room.getAsLong()) {
            throw new NoRoom();
          }
          rows = rows.plus(run);
        });
  }

  private static long roundDown(long micros) {
    return micros == Selection.ALWAYS ? micros : micros - Math.floorMod(micros, SPAN_STEP_MICROS);
  }

  private static String since(long micros) {
    return micros == Selection.ALWAYS ? "" : " AND ts >= " + timestamp(micros);
  }

  private static String timestamp(long micros) {
    return "make_timestamp(CAST(" + micros + " AS BIGINT))";
  }
}
