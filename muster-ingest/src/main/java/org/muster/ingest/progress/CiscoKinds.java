package org.muster.ingest.progress;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.muster.core.schema.Flow;
import org.muster.core.schema.Row;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;
import org.muster.store.batches.Remark;
import org.muster.store.repeats.CiscoBatches;
import org.muster.store.repeats.StoredFlows;
import org.muster.store.writing.Transaction;

/**
 * An FTD may report a connection both in a teardown and in an event, and only the first counts. A
 * parser remembers the reports of its own source. This finds those of other sources and imports.
 * They are held, since nothing shows that they are of the same device, or of the same use of those
 * ports.
 */
public final class CiscoKinds {
  /** One kind may date a connection's start late by as long as it was idle, which UDP is. */
  public static final int MOST_MINUTES_APART = 3;

  private static final long MOST_MILLIS_APART = Duration.ofMinutes(MOST_MINUTES_APART).toMillis();

  private final Transaction transaction;
  private final boolean applies;
  private final Origin origin;

  /**
   * @param kind that of the log. The rows of any but a Cisco firewall's are left alone
   */
  public CiscoKinds(Transaction transaction, String kind, Origin origin) {
    this.transaction = transaction;
    applies = kind.equals(Offer.CISCO);
    this.origin = origin;
  }

  /** Returns the batch with what is {@link #reported} held. It must be the transaction's next. */
  public LogBatch admit(LogBatch batch) throws SQLException {
    Set<Row> reported = reported(batch.rows());
    if (reported.isEmpty()) {
      note(batch.rows());
      return batch;
    }
    List<Row> rows = new ArrayList<>();
    List<Remark> remarks = new ArrayList<>(batch.remarks());
    for (Row row : batch.rows()) {
      if (reported.contains(row)) {
        remarks.add(new HeldRecord(HoldCause.REPEATED_RECORDS, "", row.toString(), List.of(row)));
      } else {
        rows.add(row);
      }
    }
    note(rows);
    return new LogBatch(
        batch.table(), rows, batch.key(), batch.bookmark(), remarks, batch.origin());
  }

  /** Returns the rows whose connections the site has in the other kind. */
  Set<Row> reported(Iterable<? extends Row> rows) throws SQLException {
    Set<Row> reported = new HashSet<>();
    for (boolean areEvents : new boolean[] {true, false}) {
      List<Flow> flows = ofOneKind(rows, areEvents);
      if (!flows.isEmpty()) {
        find(flows, areEvents, reported);
      }
    }
    return reported;
  }

  /** Says that the transaction's next batch has these rows. */
  void note(Iterable<? extends Row> rows) throws SQLException {
    for (boolean areEvents : new boolean[] {true, false}) {
      List<Flow> flows = ofOneKind(rows, areEvents);
      if (!flows.isEmpty()) {
        CiscoBatches.add(transaction, origin.source(), areEvents, startsOf(flows, 0));
      }
    }
  }

  private void find(List<Flow> flows, boolean areEvents, Set<Row> reported) throws SQLException {
    boolean isImport = origin.importId() != null;
    Set<Long> others =
        CiscoBatches.with(
            transaction,
            isImport ? "" : origin.source(),
            !areEvents,
            startsOf(flows, MOST_MILLIS_APART));
    // Release 0.4.0 stored teardowns, and did not note their batches.
    boolean seeksAny = isImport && areEvents;
    if (others.isEmpty() && !seeksAny) {
      return;
    }
    List<Flow> ways = flows.stream().flatMap(flow -> Stream.of(flow, flow.reversed())).toList();
    StoredFlows stored =
        StoredFlows.byPackets(
            transaction,
            !areEvents,
            ways,
            Matches.startsOf(flows),
            Range.closed(-MOST_MILLIS_APART, MOST_MILLIS_APART));
    for (Flow flow : flows) {
      if (Stream.concat(stored.near(flow), stored.near(flow.reversed()))
          .anyMatch(row -> seeksAny || others.contains(row.batch()))) {
        reported.add(flow);
      }
    }
  }

  private List<Flow> ofOneKind(Iterable<? extends Row> rows, boolean areEvents) {
    return applies
        ? ImmutableList.copyOf(
            Iterables.filter(Iterables.filter(rows, Flow.class), flow -> isOfKind(flow, areEvents)))
        : List.of();
  }

  /** A teardown counts no packets, and a mere start has no duration either. */
  private static boolean isOfKind(Flow flow, boolean isEvent) {
    return isEvent ? flow.packets() > 0 : flow.packets() == 0 && flow.durationMillis() != null;
  }

  private static Range<Long> startsOf(List<Flow> flows, long marginMillis) {
    Range<Long> starts = Range.encloseAll(Lists.transform(flows, Flow::timeMillis));
    return Range.closed(
        starts.lowerEndpoint() - marginMillis, starts.upperEndpoint() + marginMillis);
  }
}
