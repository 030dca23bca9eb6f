package org.muster.engine.memory;

import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.plan.Table;
import org.muster.core.runtime.Interruption;
import org.muster.core.runtime.Scope;
import org.muster.core.schema.Schema;
import org.muster.engine.memory.CopyFootprint.NoRoom;
import org.muster.engine.memory.CopyFootprint.NotGranted;
import org.muster.engine.rows.RowSink;
import org.muster.store.reading.Head;

/**
 * Keeps the {@link RecentRows} of one table in step with the store.
 *
 * <p>It holds the span of time that queries have lately asked for, up to a fixed span and size, and
 * reads only the batches that it has not seen. A query that it cannot serve reads the store.
 *
 * <p>The contents are immutable and are read without a lock. One thread at a time replaces them.
 * Where rows are few, nobody waits for that thread while it loads a span from the store. Where they
 * are many, as in a flood, queries that read the store meanwhile would each cost nearly as much as
 * the load, so they wait.
 */
public final class TableCopy {
  /** Enough for a question that compares the last hour with the minutes before it. */
  private static final long MOST_SPAN_MICROS = Duration.ofMinutes(90).toMillis() * 1000;

  private static final long MOST_BYTES = 256 << 20;
  private static final Duration MOST_WAIT = Duration.ofSeconds(1);

  /** Beside a copy of this size, a query waits longer, and for a load too. */
  private static final long LARGE_BYTES = 2 << 20;

  private static final Duration MOST_WAIT_IF_LARGE = Duration.ofSeconds(10);
  private static final Duration POLL_PERIOD = Duration.ofMillis(20);

  /** Windows differ by seconds, and the next query should not have to read a little more. */
  private static final long SPAN_STEP_MICROS = 120_000_000;

  private static final long SMALL_BYTES = 1 << 20;
  private static final long SMALL_MARGIN_MICROS = 8 * SPAN_STEP_MICROS;
  private static final Duration TRIM_PERIOD = Duration.ofMinutes(5);

  private static final long NOTHING = Long.MAX_VALUE;

  /** Reads parts of a snapshot's rows. A time may be {@link TimeWindow#ALWAYS}. */
  public interface Reader {
    /** With no end if that is the greatest long. */
    void readSpan(long fromMicros, long untilMicros, RowSink sink) throws SQLException;

    void readBatchesAfter(long sequence, long fromMicros, RowSink sink) throws SQLException;

    /** Whether the store seems to have records from before this time. It need not be exact. */
    boolean reachesBefore(long micros) throws SQLException;

    /** Whether the query wants so few rows that the store would give them quickly. */
    default boolean isLookUp() {
      return false;
    }

    /** Hears that the copy has gone on, and can no longer serve its snapshot. It may throw. */
    default void overtaken() {}
  }

  private interface Reading {
    void into(RowSink sink) throws SQLException;
  }

  private final Table table;
  private final boolean isLog;
  private final LongSupplier sharedRoom;
  private final Runnable countCopies;
  private final CopyFootprint footprint;
  private final Ticker ticker;

  // These are written only under the lock.
  private final ReentrantLock updating = new ReentrantLock(true);
  private volatile CopyContents contents;
  private volatile boolean loadingSpan;
  private boolean hasRoomForRollUps = true;

  /** Whether a load has just broken off, so that others can add their batches. */
  private boolean gaveWay;

  private volatile RefusedLoad refused = RefusedLoad.NONE;
  private volatile long trimmedAtNanos;

  /** The start of the longest window that was served since the last trim. */
  private volatile long earliestWanted = NOTHING;

  /** Until the next trim, only a window that starts after this time is worth trying to load. */
  private volatile Optional<Long> tooEarly = Optional.empty();

  /**
   * @param countCopies runs whenever {@link #bytes} may have changed
   * @param passing see {@link CopyFootprint}, as for {@code freeSpareRows}
   */
  TableCopy(
      Table table,
      LongSupplier sharedRoom,
      Runnable countCopies,
      MemoryAccount passing,
      Runnable freeSpareRows,
      Ticker ticker) {
    this.countCopies = countCopies;
    this.table = table;
    this.isLog = Schema.definition(table).isLog();
    this.sharedRoom = sharedRoom;
    this.ticker = ticker;
    contents = new CopyContents(RecentRows.none(table), 0, Head.Cuts.NONE, NOTHING, Map.of());
    footprint = new CopyFootprint(contents, passing, freeSpareRows);
    trimmedAtNanos = ticker.read();
  }

  /**
   * Rows that include all of the snapshot's from this time on. Empty if the window is too long, the
   * rows would not fit, the snapshot is much older than the copy, or the copy is busy.
   *
   * @param reading the rows stay counted until this is cancelled
   */
  public Optional<RecentRows> covering(long fromMicros, Head head, Reader reader, Scope reading)
      throws SQLException {
    Optional<RecentRows> rows = find(fromMicros, head, reader);
    rows.map(footprint::whileRead).ifPresent(reading::add);
    return rows;
  }

  private Optional<RecentRows> find(long fromMicros, Head head, Reader reader) throws SQLException {
    long horizon = horizon(head);
    // A young store has nothing before the horizon, so all of its rows serve a window of any
    // length.
    long wanted = fromMicros < horizon ? TimeWindow.ALWAYS : stepBefore(fromMicros);
    if ((!isTrimDue() && isTooEarly(wanted))
        || (fromMicros == TimeWindow.ALWAYS && isLog && !seemsWhole(reader))) {
      return Optional.empty();
    }
    for (Duration waited = Duration.ZERO; ; waited = waited.plus(POLL_PERIOD)) {
      Optional<RecentRows> ready = ready(wanted, head);
      boolean isImpatient = loadingSpan || waited.compareTo(MOST_WAIT) >= 0;
      if (ready.isPresent()
          || refused.bars(wanted, ticker.read(), footprint.roomOnHeap())
          || waited.compareTo(MOST_WAIT_IF_LARGE) >= 0
          || (isImpatient && (bytes() < LARGE_BYTES || reader.isLookUp()))) {
        return ready;
      }
      if (Uninterruptibles.tryLockUninterruptibly(updating, POLL_PERIOD)) {
        long startNanos = ticker.read();
        try {
          gaveWay = false;
          Optional<RecentRows> rows = bringUpTo(wanted, head, reader);
          if (!gaveWay) {
            return rows;
          }
        } catch (NotGranted forNow) {
          measure();
          refused =
              new RefusedLoad(
                  versionOf(head) > contents.version() ? NOTHING : contents.fromMicros(),
                  footprint.roomOnHeap(),
                  ticker.read(),
                  ticker.read() - startNanos);
          return Optional.empty();
        } finally {
          measure();
          updating.unlock();
        }
      }
      Interruption.check();
    }
  }

  long bytes() {
    return footprint.bytes();
  }

  /** A query with no window is worth no load, but a young site's copy may have all its rows. */
  private boolean seemsWhole(Reader reader) throws SQLException {
    long from = contents.fromMicros();
    return from == TimeWindow.ALWAYS || (from != NOTHING && !reader.reachesBefore(from));
  }

  private boolean isTooEarly(long wanted) {
    return tooEarly.filter(micros -> wanted <= micros).isPresent();
  }

  /**
   * The earliest time that the copy may reach back to. It is counted from the newest record, unless
   * that one claims to be from the future.
   */
  private long horizon(Head head) {
    if (!isLog) {
      return TimeWindow.ALWAYS;
    }
    long now = System.currentTimeMillis();
    return stepBefore(Math.min(head.newestRecord().orElse(now), now) * 1000 - MOST_SPAN_MICROS);
  }

  private static long stepBefore(long micros) {
    return micros == TimeWindow.ALWAYS ? micros : micros - Math.floorMod(micros, SPAN_STEP_MICROS);
  }

  /** The rows, if they serve the query as they are and there is nothing to note. */
  private Optional<RecentRows> ready(long wanted, Head head) {
    CopyContents held = contents;
    boolean serves =
        held.cuts().equals(head.cuts())
            && held.fromMicros() <= wanted
            && (loadingSpan
                || versionOf(head) < held.version()
                || (earliestWanted <= wanted && !isTrimDue()));
    return serves ? held.rowsAt(versionOf(head)) : Optional.empty();
  }

  private Optional<RecentRows> bringUpTo(long wanted, Head head, Reader reader)
      throws SQLException {
    // Withdrawing a blocklist brings back an earlier version.
    if (versionOf(head) < contents.version()
        && head.withdrawalSequence() <= contents.cuts().withdrawalSequence()) {
      Optional<RecentRows> earlier = ready(wanted, head);
      if (earlier.isEmpty()) {
        reader.overtaken();
      }
      return earlier;
    }
    trimIfDue(horizon(head));
    if (head.cuts().precede(contents.cuts())
        || isTooEarly(wanted)
        || refused.bars(wanted, ticker.read(), footprint.roomOnHeap())) {
      return Optional.empty();
    }
    catchUp(head, reader);
    makeRoomForBatches();
    if (wanted < contents.fromMicros()) {
      if (isTooEarly(wanted)) {
        return Optional.empty();
      }
      if (wanted < horizon(head) && reader.reachesBefore(horizon(head))) {
        tooEarly = Optional.of(wanted);
        return Optional.empty();
      }
      if (!reachBackTo(wanted, head, reader)) {
        return Optional.empty();
      }
      if (!gaveWay) {
        reachFurtherIfSmall(head, reader);
      }
    }
    earliestWanted = Math.min(earliestWanted, wanted);
    if (gaveWay) {
      return Optional.empty();
    }
    rollUp();
    return Optional.of(contents.rows());
  }

  private void rollUp() {
    if (hasRoomForRollUps) {
      remake(contents.rows()::rolledUp);
      if (room() < bytes() / 32) {
        dropRollUps();
      }
    }
  }

  /** Gives the rows a form that only saves time or room, if the heap has room to make it. */
  private void remake(Function<LongConsumer, RecentRows> sameRows) {
    try {
      contents = contents.as(sameRows.apply(footprint::reserve));
    } catch (NoRoom | NotGranted asTheyAre) {
      // They serve as they are.
    } finally {
      measure();
    }
  }

  /** Roll-ups only save time, so they go before any record does. */
  private void dropRollUps() {
    hasRoomForRollUps = false;
    CopyContents held = contents;
    contents =
        new CopyContents(
            held.rows().withoutRollUps(),
            held.version(),
            held.cuts(),
            held.fromMicros(),
            Map.copyOf(Maps.transformValues(held.earlier(), Minutes::withoutRollUps)));
    measure();
  }

  /** Drops the oldest quarter of a copy that is nearly full, since the next batches must fit. */
  private void makeRoomForBatches() {
    if (hasRoomForRollUps && room() < bytes() / 32) {
      dropRollUps();
    }
    if (isLog && room() < bytes() / 32) {
      long[] times =
          contents.rows().minutes().segments().stream()
              .mapToLong(Segment::earliest)
              .sorted()
              .toArray();
      long from =
          times.length == 0 ? NOTHING : stepBefore(times[times.length / 4]) + SPAN_STEP_MICROS;
      if (from > contents.fromMicros()) {
        dropBefore(from);
        tooEarly = Optional.of(from - 1);
      }
    }
  }

  private boolean isTrimDue() {
    return ticker.read() - trimmedAtNanos > TRIM_PERIOD.toNanos();
  }

  /** Drops what no query of the last period wanted, and what has passed beyond the horizon. */
  private void trimIfDue(long horizon) {
    if (isTrimDue()) {
      // Noted first, so that others go on reading meanwhile.
      trimmedAtNanos = ticker.read();
      TimeWindow beyond = TimeWindow.before(horizon);
      boolean outgrown =
          contents.rows().minutes().segments().stream().anyMatch(each -> each.overlaps(beyond));
      long from = outgrown ? Math.max(earliestWanted, horizon) : earliestWanted;
      if (from > contents.fromMicros()) {
        dropBefore(from);
      }
      earliestWanted = NOTHING;
      tooEarly = Optional.empty();
      hasRoomForRollUps |= room() > bytes() / 2;
    }
  }

  private void dropBefore(long micros) {
    contents = contents.with(contents.rows().since(micros), micros);
    measure();
    remake(contents.rows()::compacted);
  }

  private long versionOf(Head head) {
    return !isLog ? head.blocklistSequence() : head.sequence();
  }

  /** Makes the contents those of this snapshot, or empty if its new batches cannot be added. */
  private void catchUp(Head head, Reader reader) throws SQLException {
    CopyContents held = contents;
    Optional<RecentRows> rows;
    if (held.fromMicros() == NOTHING || hasLostRows(head)) {
      rows = Optional.empty();
    } else if (versionOf(head) > held.version()) {
      rows = load(sink -> reader.readBatchesAfter(held.version(), held.fromMicros(), sink));
    } else {
      rows = Optional.of(held.rows());
    }

    contents =
        new CopyContents(
            rows.orElseGet(() -> RecentRows.none(table)),
            versionOf(head),
            head.cuts(),
            rows.isPresent() ? held.fromMicros() : NOTHING,
            rows.isPresent() && head.cuts().equals(held.cuts())
                ? held.versionsUpToNow()
                : Map.of());
    measure();
  }

  /** Whether the snapshot may lack rows that the copy has. */
  private boolean hasLostRows(Head head) {
    if (!isLog) {
      return head.blocklistSequence() != contents.version();
    }
    if (head.withdrawalSequence() != contents.cuts().withdrawalSequence()) {
      return true;
    }
    return head.retainedFromMillis() > contents.cuts().retainedFromMillis()
        && head.retainedFromMillis() > Math.floorDiv(contents.fromMicros(), 1000);
  }

  /**
   * Goes back in steps, so that a query that is stopped on the way leaves its work to the next, and
   * so that others need wait for only one step. False if there is no room.
   */
  private boolean reachBackTo(long micros, Head head, Reader reader) throws SQLException {
    long start = contents.fromMicros();
    long horizon = horizon(head);
    loadingSpan = true;
    try {
      for (long step = SPAN_STEP_MICROS; contents.fromMicros() > micros; ) {
        long until = contents.fromMicros();
        long next =
            isLog ? stepBefore(Math.min(until, horizon + MOST_SPAN_MICROS) - step) : horizon;
        long from = next <= horizon ? micros : Math.max(micros, next);
        long bytesBefore = bytes();
        Optional<RecentRows> rows = load(sink -> reader.readSpan(from, until, sink));
        if (rows.isEmpty()) {
          tooEarly = Optional.of(from);
          dropBefore(start);
          hasRoomForRollUps |= room() > bytes() / 2;
          return false;
        }
        contents = contents.with(rows.get(), from);
        measure();
        gaveWay = from > micros && updating.hasQueuedThreads();
        if (gaveWay) {
          return true;
        }
        step *=
            bytes() - bytesBefore < SMALL_BYTES / 8
                ? 32
                : bytes() - bytesBefore < LARGE_BYTES ? 2 : 1;
      }
      dropBefore(micros);
      return true;
    } finally {
      loadingSpan = false;
      measure();
    }
  }

  /**
   * The first question with a longer window has every site of the pact read at the same moment, and
   * where rows are few, that costs far more than holding them.
   */
  private void reachFurtherIfSmall(Head head, Reader reader) throws SQLException {
    long horizon = horizon(head);
    if (contents.fromMicros() > horizon && bytes() < Math.min(SMALL_BYTES, room() / 64)) {
      var _ =
          reachBackTo(Math.max(horizon, contents.fromMicros() - SMALL_MARGIN_MICROS), head, reader);
    }
  }

  /** The rows that are held and those that are read. Empty if there is no room for them. */
  private Optional<RecentRows> load(Reading reading) throws SQLException {
    RecentRows[] rows = {contents.rows()};
    try {
      reading.into(
          run -> {
            rows[0] = rows[0].plus(run, footprint::reserve);
            measure(rows[0]);
            if (room() < 0 && hasRoomForRollUps) {
              dropRollUps();
              rows[0] = rows[0].withoutRollUps();
              measure(rows[0]);
            }
            if (room() < 0) {
              throw new NoRoom();
            }
          });
      return Optional.of(rows[0]);
    } catch (NoRoom e) {
      return Optional.empty();
    }
  }

  private long room() {
    return Math.min(MOST_BYTES - bytes(), sharedRoom.getAsLong());
  }

  private void measure() {
    measure(contents.rows());
  }

  /** Counts what has been made, in place of what was reserved for it. */
  private void measure(RecentRows newest) {
    footprint.measure(contents, newest);
    countCopies.run();
    footprint.endReservations();
  }
}
