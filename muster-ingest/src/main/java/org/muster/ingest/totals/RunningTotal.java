package org.muster.ingest.totals;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Flow;
import org.muster.store.batches.HeldRecord;

/**
 * A record that gives its flow's volume so far.
 *
 * @param flow its row, without the counts
 * @param sender its exporter's address; empty if that is not known
 * @param holder present if the report lacks options, and can be read again when they come
 */
public record RunningTotal(Report report, Flow flow, String sender, @Nullable Holder holder) {
  /** Holds what a report has added to its flow, whose rows have this time so far. */
  public interface Holder {
    HeldRecord hold(Volume added, long startMillis);
  }

  public RunningTotal(Report report, Flow flow) {
    this(report, flow, "", null);
  }

  /** An exporter reports a flow that goes on at least this often. */
  public static final long LONGEST_PAUSE_MILLIS = Duration.ofMinutes(61).toMillis();

  /** A time that an exporter works out from its uptime can differ by this much between reports. */
  public static final long JITTER_MILLIS = 1_000;

  /** Returns the rows that it gives if it is its flow's only report. */
  public List<Flow> rows() {
    return rowsOf(
        Volume.of(report.getTotalsList()).plus(Volume.of(report.getDeltasList())),
        flow.timeMillis());
  }

  public List<Flow> rowsOf(Volume volume, long startMillis) {
    return volume.rowsOf(
        flow.startingAt(startMillis), report.hasTcpFlagsBack() ? report.getTcpFlagsBack() : null);
  }
}
