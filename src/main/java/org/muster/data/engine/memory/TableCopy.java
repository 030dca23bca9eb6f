package org.muster.data.engine.memory;

import com.google.common.base.Ticker;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import org.muster.core.plan.Table;
import org.muster.data.engine.rows.RowSink;
import org.muster.data.store.Head;

/**
 * Keeps the {@link RecentRows} of one table, and their indexes, in step with the store. It holds
 * the span of time that queries have lately asked for, and reads only the batches that it has not
 * seen.
 */
public final class TableCopy {
  /** Windows differ by seconds, and the next query should not have to read a little more. */
  private static final long SPAN_STEP_MICROS = 120_000_000;

  private static final long SMALL_BYTES = 1 << 20;
  private static final long SMALL_MARGIN_MICROS = 8 * SPAN_STEP_MICROS;
  private static final Duration TRIM_PERIOD = Duration.ofMinutes(5);
  private static final int MOST_INDEXES = 12;
  private static final long NOTHING = Long.MAX_VALUE;

  /** Reads parts of a snapshot's rows. A time may be {@link Selection#ALWAYS}. */
  public interface Reader {
    /** With no end if that is the greatest long. */
    void readSpan(long fromMicros, long untilMicros, RowSink sink) throws SQLException;

    void readBatchesAfter(long sequence, long fromMicros, RowSink sink) throws SQLException;
  }

  private interface Reading {
    void into(RowSink sink) throws SQLException;
  }

  private static final class NoRoom extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Table table;
  private final LongSupplier room;
  private final Ticker ticker;

  /** The least lately used comes first. Keys whose index is too large have an empty entry. */
  private final SequencedMap<List<Key>, Optional<KeyIndex>> indexes = new LinkedHashMap<>();

  private RecentRows rows;
  private volatile long bytes;

  // The rows are all those of this snapshot, from this time on.
  private long sequence;
  private long retainedFromMillis = Long.MIN_VALUE;
  private long fromMicros = NOTHING;

  private long trimmedAtNanos;
  private long earliestWanted = NOTHING;

  /** From this time on, there were too many rows. */
  private OptionalLong tooEarly = OptionalLong.empty();

  TableCopy(Table table, LongSupplier room, Ticker ticker) {
    this.table = table;
    this.room = room;
    this.ticker = ticker;
    rows = RecentRows.none(table);
    trimmedAtNanos = ticker.read();
  }

  /**
   * Rows among which the selection finds just what it would in the snapshot. Empty if they would
   * not fit, or if the snapshot is older than the copy.
   */
  public synchronized Optional<RecentRows> covering(Selection selection, Head head, Reader reader)
      throws SQLException {
    trimIfDue();
    long from = selection.fromMicros();
    long wanted = from == Selection.ALWAYS ? from : from - Math.floorMod(from, SPAN_STEP_MICROS);
    if (versionOf(head) < sequence
        || head.retainedFromMillis() < retainedFromMillis
        || (tooEarly.isPresent() && wanted <= tooEarly.getAsLong())) {
      return Optional.empty();
    }
    if (hasLostRows(head) || (versionOf(head) > sequence && !loadNewBatches(reader))) {
      startAgain();
    }
    sequence = versionOf(head);
    retainedFromMillis = head.retainedFromMillis();
    if (wanted < fromMicros) {
      if (!reachBackTo(wanted, reader)) {
        tooEarly = OptionalLong.of(wanted);
        return Optional.empty();
      }
      reachFurtherIfSmall(reader);
    }
    earliestWanted = Math.min(earliestWanted, wanted);
    return Optional.of(rows);
  }

  /** The same rows, indexed by the keys. Also empty if the keys have too many values. */
  public synchronized Optional<KeyIndex> indexed(
      List<Key> keys, Selection selection, Head head, Reader reader) throws SQLException {
    if (covering(selection, head, reader).isEmpty()) {
      return Optional.empty();
    }
    Optional<KeyIndex> index =
        indexes.containsKey(keys)
            ? indexes.remove(keys)
            : Optional.of(KeyIndex.empty(keys, RecentRows.none(table)));
    index = index.flatMap(known -> known.updatedTo(rows));
    indexes.putLast(keys, index);
    if (indexes.size() > MOST_INDEXES) {
      indexes.pollFirstEntry();
    }
    long before = bytes;
    measure();
    if (bytes > before && room.getAsLong() < 0) {
      // Building it anew for every query would cost more than going without.
      indexes.put(keys, Optional.empty());
      measure();
    }

    return index;
  }

  long bytes() {
    return bytes;
  }

  /** Drops what no query of the last period wanted. */
  private void trimIfDue() {
    if (ticker.read() - trimmedAtNanos > TRIM_PERIOD.toNanos()) {
      if (earliestWanted > fromMicros) {
        fromMicros = earliestWanted;
        rows = rows.since(fromMicros);
        indexes.replaceAll((_, index) -> index.flatMap(known -> known.updatedTo(rows)));
        measure();
      }
      indexes.values().removeIf(Optional::isEmpty);
      trimmedAtNanos = ticker.read();
      earliestWanted = NOTHING;
      tooEarly = OptionalLong.empty();
    }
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

  private void startAgain() {
    rows = RecentRows.none(table);
    fromMicros = NOTHING;
    indexes.clear();
    measure();
  }

  private boolean loadNewBatches(Reader reader) throws SQLException {
    return fromMicros == NOTHING
        || load(sink -> reader.readBatchesAfter(sequence, fromMicros, sink));
  }

  private boolean reachBackTo(long micros, Reader reader) throws SQLException {
    boolean loaded = load(sink -> reader.readSpan(micros, fromMicros, sink));
    fromMicros = loaded ? micros : fromMicros;
    return loaded;
  }

  /**
   * The first question with a longer window has every site of the pact read at the same moment, and
   * where rows are few, that costs far more than holding them.
   */
  private void reachFurtherIfSmall(Reader reader) throws SQLException {
    if (fromMicros > 0 && rows.bytes() < Math.min(SMALL_BYTES, room.getAsLong() / 64)) {
      var _ = reachBackTo(fromMicros - SMALL_MARGIN_MICROS, reader);
    }
  }

  /** Adds all the rows or none, and says whether there was room for them. */
  private boolean load(Reading reading) throws SQLException {
    RecentRows outcome = rows;
    try {
      reading.into(
          run -> {
            rows = rows.plus(run);
            measure();
            if (room.getAsLong() < 0) {
              throw new NoRoom();
            }
          });
      outcome = rows;
      return true;
    } catch (NoRoom e) {
      return false;
    } finally {
      rows = outcome;
      measure();
    }
  }

  private void measure() {
    bytes =
        rows.bytes()
            + indexes.values().stream().flatMap(Optional::stream).mapToLong(KeyIndex::bytes).sum();
  }
}
