package org.muster.store;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.muster.core.plan.Table;
import org.muster.store.ledger.Ledger;
import org.muster.store.reading.TableReader;
import org.muster.store.segments.Period;
import org.muster.store.segments.Restriction;
import org.muster.store.segments.Segment;
import org.muster.store.segments.StoredTables;

/**
 * About how much work some scans are, counted in records that are read. It looks at no record and
 * at no index, so it takes about a millisecond.
 */
public final class ScanEstimate {
  /** About how many of a segment's records one row of an index or a summary stands for. */
  private static final int RECORDS_PER_SUMMARY_ROW = 40;

  /** About how many records can be tested for an address in the time that one takes to read. */
  private static final int TESTS_PER_RECORD_READ = 10;

  private final TableReader reader;
  private final NavigableMap<Long, Long> recordsByHour = new TreeMap<>();

  public ScanEstimate(TableReader reader) {
    this.reader = reader;
  }

  /** Adds a scan, which may take whole hours from a summary. */
  public void add(Table table, boolean summarised, Restriction wanted) throws SQLException {
    if (!StoredTables.LOGS.contains(table)) {
      return;
    }
    Period period = wanted.period();
    long compactedUntil = Long.MIN_VALUE;
    for (Segment segment : reader.segments(table)) {
      compactedUntil = Math.max(compactedUntil, segment.lastMicros());
      if (segment.overlaps(period)) {
        boolean skimmed =
            wanted.addresses() != null || (summarised && segment.liesWithin(period.wholeHours()));
        add(segment.firstMicros(), segment.rows() / (skimmed ? RECORDS_PER_SUMMARY_ROW : 1));
      }
    }
    int divisor = wanted.addresses() == null ? 1 : TESTS_PER_RECORD_READ;
    Period recent = period.intersect(new Period(compactedUntil, Long.MAX_VALUE));
    Ledger.rowsByHour(reader.connection(), recent)
        .forEach((hour, rows) -> add(hour, rows / divisor));
    reader.loggedRows(table, period).forEach((micros, rows) -> add(micros, rows / divisor));
  }

  public long records() {
    return recordsByHour.values().stream().mapToLong(Long::longValue).sum();
  }

  /**
   * Cuts all of time into periods that each hold about so much of the work, or an hour's. Empty if
   * the whole is no more than that.
   */
  public List<Period> slices(long recordsPerSlice) {
    List<Period> slices = new ArrayList<>();
    long from = Long.MIN_VALUE;
    long records = 0;
    for (Map.Entry<Long, Long> hour : recordsByHour.entrySet()) {
      if (records > recordsPerSlice) {
        slices.add(new Period(from, hour.getKey()));
        from = hour.getKey();
        records = 0;
      }
      records += hour.getValue();
    }
    if (!slices.isEmpty() || records > recordsPerSlice) {
      slices.add(new Period(from, Long.MAX_VALUE));
    }
    return slices;
  }

  private void add(long micros, long records) {
    long hour = micros - Math.floorMod(micros, Period.HOUR_MICROS);
    recordsByHour.merge(hour, records, Long::sum);
  }
}
