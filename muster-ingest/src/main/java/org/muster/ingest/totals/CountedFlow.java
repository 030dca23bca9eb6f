package org.muster.ingest.totals;

import com.google.protobuf.InvalidProtocolBufferException;
import org.muster.store.repeats.TotalsTable;

/** A flow of which some reports have been counted. Its ID is the hash of the first one's record. */
final class CountedFlow {
  private final long id;
  private final FlowState state;
  private Report last;

  /** What its reports have added, whether that was stored or held. */
  private Volume counted;

  private long firstMoment;
  private long lastMoment;

  CountedFlow(FlowState first) {
    id = first.getLast().getRecord();
    state = first;
    last = first.getLast();
    counted = Volume.NONE;
    firstMoment = Relation.momentOf(first.getLast());
    lastMoment = firstMoment;
  }

  CountedFlow(TotalsTable.Sum stored) throws InvalidProtocolBufferException {
    id = stored.flow();
    state = FlowState.parseFrom(stored.state());
    last = state.getLast();
    counted = Volume.of(stored.added());
    firstMoment = stored.firstMoment();
    lastMoment = stored.lastMoment();
  }

  long id() {
    return id;
  }

  /** What was settled at its first report. */
  FlowState state() {
    return state;
  }

  /** The report with the highest totals. */
  Report last() {
    return last;
  }

  /** Returns the time of a report's rows: the first report's, unless only this one is dated. */
  long startMillis(Report report) {
    return state.getUndated() && !report.getUndated()
        ? report.getStartMillis()
        : state.getStartMillis();
  }

  Volume highest() {
    return Relation.totalsOf(last());
  }

  /**
   * Returns what a report adds. That includes what a withdrawn batch had added, as far as the
   * report vouches for it.
   */
  Volume add(Report report) {
    Volume totals = Relation.totalsOf(report);
    long moment = Relation.momentOf(report);
    Volume growth = totals.max(highest()).beyond(counted).min(totals);
    counted = counted.plus(growth);
    if (totals.exceeds(highest()) || (totals.equals(highest()) && moment > lastMoment)) {
      last = report;
    }
    firstMoment = Math.min(firstMoment, moment);
    lastMoment = Math.max(lastMoment, moment);
    return growth;
  }

  /** Returns how far a report lies outside the time in which this flow was reported. */
  long distanceTo(Report report) {
    long moment = Relation.momentOf(report);
    return Math.max(0, Math.max(firstMoment - moment, moment - lastMoment));
  }

  /** Returns whether each was reported after the other had been. */
  boolean takesTurnsWith(CountedFlow other) {
    return firstMoment < other.lastMoment && other.firstMoment < lastMoment;
  }
}
