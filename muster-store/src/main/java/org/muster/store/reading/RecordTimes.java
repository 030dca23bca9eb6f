package org.muster.store.reading;

import java.sql.SQLException;
import java.util.List;
import java.util.OptionalLong;
import org.muster.core.plan.Table;
import org.muster.store.database.Database;
import org.muster.store.segments.Period;
import org.muster.store.segments.Restriction;
import org.muster.store.segments.StoredTables;

/**
 * The times of some log records. Each is {@link Head#NEVER} if there is no such record.
 *
 * @param newestTimelyMillis leaves out the records that were dated far ahead when they came
 */
public record RecordTimes(long oldestMillis, long newestMillis, long newestTimelyMillis) {
  public static final RecordTimes NONE = new RecordTimes(Head.NEVER, Head.NEVER, Head.NEVER);

  RecordTimes and(RecordTimes other) {
    boolean both = oldestMillis != Head.NEVER && other.oldestMillis != Head.NEVER;
    return new RecordTimes(
        both
            ? Math.min(oldestMillis, other.oldestMillis)
            : Math.max(oldestMillis, other.oldestMillis),
        Math.max(newestMillis, other.newestMillis),
        Math.max(newestTimelyMillis, other.newestTimelyMillis));
  }

  /** Reads a snapshot's times, mostly from its first and its last segment alone. */
  public static RecordTimes of(TableReader reader) throws SQLException {
    String timely =
        "LEFT JOIN (SELECT sequence AS batch, committed_at FROM ledger WHERE row_count IS NOT NULL) USING (batch) WHERE (epoch_ms(ts) > committed_at + %d) IS NOT TRUE"
            .formatted(Head.FAR_AHEAD.toMillis());
    RecordTimes times = NONE;
    for (Table table : StoredTables.LOGS) {
      List<Period> latest =
          reader.segments(table).reversed().stream()
              .map(segment -> new Period(segment.firstMicros(), Long.MAX_VALUE))
              .toList();
      times =
          times.and(
              new RecordTimes(
                  Head.NEVER,
                  search(reader, table, latest, "max", ""),
                  search(reader, table, latest, "max", timely)));
    }
    return times.withOldestOf(reader);
  }

  public RecordTimes withOldestOf(TableReader reader) throws SQLException {
    RecordTimes times = new RecordTimes(Head.NEVER, newestMillis, newestTimelyMillis);
    for (Table table : StoredTables.LOGS) {
      List<Period> earliest =
          reader.segments(table).stream()
              .map(segment -> new Period(Long.MIN_VALUE, segment.lastMicros() + 1))
              .toList();
      times =
          times.and(
              new RecordTimes(search(reader, table, earliest, "min", ""), Head.NEVER, Head.NEVER));
    }
    return times;
  }

  /**
   * Tries periods that reach ever further from one end of time, doubling the step, and then all.
   */
  private static long search(
      TableReader reader, Table table, List<Period> periods, String extreme, String clauses)
      throws SQLException {
    for (int next = 0; ; next = 2 * next + 1) {
      Period period = next < periods.size() ? periods.get(next) : Period.ALWAYS;
      String sql =
          "SELECT epoch_ms(%s(ts)) FROM %s %s"
              .formatted(extreme, reader.rows(table, new Restriction(period, null)), clauses);
      OptionalLong found = Database.number(reader.connection(), sql);
      if (found.isPresent() || next >= periods.size()) {
        return found.orElse(Head.NEVER);
      }
    }
  }
}
