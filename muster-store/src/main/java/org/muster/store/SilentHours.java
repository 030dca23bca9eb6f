package org.muster.store;

import static java.util.Objects.requireNonNull;
import static org.muster.store.segments.Period.HOUR_MICROS;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.sql.SQLException;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.muster.core.plan.Table;
import org.muster.core.query.CoveredSite.Silence;
import org.muster.core.query.Snapshots;
import org.muster.store.reading.Head;
import org.muster.store.segments.Period;
import org.muster.store.segments.Restriction;
import org.muster.store.segments.Segment;
import org.muster.store.segments.StoredTables;

/**
 * Finds whether a log has hours without a record, or has ended. It remembers what it has seen, so
 * that most questions take no statement. Thread-safe.
 */
final class SilentHours {
  private static final long MINUTE_MICROS = 60_000_000;
  private static final int MOST_FINDINGS = 20_000;

  /** Some of the time of one log. */
  private record Span(Table table, Period period) {
    /** Hours are counted from 1970. The last is included. */
    static Span ofHours(Table table, long first, long last) {
      return new Span(table, new Period(first * HOUR_MICROS, (last + 1) * HOUR_MICROS));
    }
  }

  private record Finding(boolean hasRecord, long sequence, long withdrawalSequence) {}

  private final Cache<Span, Finding> findings =
      CacheBuilder.newBuilder().maximumSize(MOST_FINDINGS).build();

  Silence of(Snapshot snapshot, Map<Table, Period> windows) throws SQLException {
    Set<Silence> ofEach = EnumSet.noneOf(Silence.class);
    for (Table table : StoredTables.LOGS) {
      Period window = windows.get(table);
      if (window != null && !window.isEmpty()) {
        ofEach.add(of(snapshot, table, window));
      }
    }
    return ofEach.stream().reduce((_, _) -> Silence.SOME_HOURS).orElse(Silence.NONE_KNOWN);
  }

  private Silence of(Snapshot snapshot, Table table, Period window) throws SQLException {
    long first = hourOf(window.fromMicros());
    long lastDue = hourOf(window.untilMicros() - 1000 * Snapshots.USUAL_LAG_MILLIS);
    long last = hourOf(window.untilMicros() - 1);
    if (!hasRecord(snapshot, Span.ofHours(table, Math.min(first, lastDue), last))) {
      return Silence.ALL_HOURS;
    }
    for (long hour = first; hour <= lastDue; hour++) {
      if (!hasRecord(snapshot, Span.ofHours(table, hour, hour))) {
        return Silence.SOME_HOURS;
      }
    }
    return hasEndedAlone(snapshot, table, window) ? Silence.SOME_HOURS : Silence.NONE_KNOWN;
  }

  /** Whether the log ends too early for the window, though the site's newest record does not. */
  private boolean hasEndedAlone(Snapshot snapshot, Table table, Period window) throws SQLException {
    long due = window.untilMicros() - 1000 * Snapshots.USUAL_LAG_MILLIS;
    Optional<Long> newest = snapshot.head().newestTimelyRecord().map(millis -> 1000 * millis);
    if (newest.isEmpty() || newest.get() < due) {
      return false;
    }
    // The questions of one minute share a finding.
    long from = due - Math.floorMod(due, MINUTE_MICROS);
    Span since = new Span(table, new Period(from, Long.MAX_VALUE));
    return !hasRecord(snapshot, since, new Period(from, newest.get() + 1000));
  }

  private boolean hasRecord(Snapshot snapshot, Span span) throws SQLException {
    return hasRecord(snapshot, span, span.period());
  }

  private boolean hasRecord(Snapshot snapshot, Span span, Period searched) throws SQLException {
    Finding known = findings.getIfPresent(span);
    boolean holds = known != null && stillHolds(known, snapshot, span.table());
    if (holds && requireNonNull(known).hasRecord()) {
      // Dating the finding anew would make it useless to a question that reads an earlier snapshot.
      return true;
    }
    boolean found = !holds && search(snapshot, span.table(), searched);
    note(span, found, snapshot.head());
    return found;
  }

  private static boolean stillHolds(Finding known, Snapshot snapshot, Table table) {
    return known.sequence() <= snapshot.head().sequence()
        && known.withdrawalSequence() == snapshot.head().withdrawalSequence()
        && (known.hasRecord()
            || snapshot.batchesAfter(table, known.sequence()).filter(List::isEmpty).isPresent());
  }

  /** Also notes the hours in which segments begin, which spares a statement for each. */
  private boolean search(Snapshot snapshot, Table table, Period period) throws SQLException {
    boolean[] found = {false};
    snapshot.read(
        reader -> {
          for (Segment segment : reader.wholeSegments(table)) {
            long hour = hourOf(segment.firstMicros());
            note(Span.ofHours(table, hour, hour), true, snapshot.head());
          }
          found[0] = reader.hasRow(table, new Restriction(period, null));
        });
    return found[0];
  }

  private void note(Span span, boolean hasRecord, Head head) {
    findings.put(span, new Finding(hasRecord, head.sequence(), head.withdrawalSequence()));
  }

  private static long hourOf(long micros) {
    return Math.floorDiv(micros, HOUR_MICROS);
  }
}
