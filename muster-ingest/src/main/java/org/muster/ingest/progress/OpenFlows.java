package org.muster.ingest.progress;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.partitioningBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.core.schema.Row;
import org.muster.store.SiteStore;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;
import org.muster.store.errors.StoreException;
import org.muster.store.repeats.StoredFlows;
import org.muster.store.repeats.StoredFlows.Ends;
import org.muster.store.repeats.WaitingStarts;
import org.muster.store.repeats.WaitingStarts.Group;
import org.muster.store.writing.Transaction;

/**
 * Gives a row of no packets and no bytes to each report of an open connection, for one batch from
 * any source. The connection's end is stored whole, so no order, repeat or withdrawal of reports
 * can change a sum. A report is no record: it has no number and no hash, and is known by its row.
 * See journal/bugs/open-connection-is-in-no-answer.md.
 */
public final class OpenFlows {
  /** A start waits so long for its end, so that a short connection stays one row. */
  private static final long GRACE_MILLIS = 10_000;

  /** A start that is read late still waits for the batch that follows it. */
  private static final long SHORTEST_GRACE_MILLIS = 1_000;

  /** Two reports of one connection may disagree so much about a time. */
  private static final long JITTER_MILLIS = 5_000;

  /** A start that is worked out from a duration is late by as long as the flow has been idle. */
  private static final long LATEST_START_MILLIS = 180_000;

  private final WaitingStarts waiting;
  private final Transaction transaction;
  private final Origin origin;

  public OpenFlows(SiteStore store, Transaction transaction, Origin origin) {
    waiting = store.waitingStarts();
    this.transaction = transaction;
    this.origin = origin;
  }

  /** Gives a row to each start that has waited for its end in vain. Call it often. */
  public static void storeDueStarts(SiteStore store, long nowMillis) throws StoreException {
    Range<Long> ahead = Range.closed(nowMillis + 1, nowMillis + 2 * GRACE_MILLIS);
    if (!store.waitingStarts().mayHaveAnyOutside(ahead)) {
      return;
    }
    try {
      store.transact(
          null,
          transaction ->
              storeStarts(
                  store, store.waitingStarts().takeOutside(transaction, ahead), transaction));
    } catch (StoreException | RuntimeException e) {
      store.waitingStarts().lookAgain();
      throw e;
    }
  }

  private static void storeStarts(SiteStore store, List<Group> due, Transaction transaction)
      throws SQLException, StoreException {
    var bySource = Multimaps.index(due, Group::origin);
    for (Origin source : bySource.keySet()) {
      LogBatch batch =
          new OpenFlows(store, transaction, source)
              .addTo(LogBatch.withoutRows(), startsOf(bySource.get(source)), true);
      if (!Iterables.isEmpty(batch.rows())) {
        transaction.append(batch.from(source));
      }
    }
  }

  /**
   * Returns a batch of flows with the rows that some reports add.
   *
   * @param isLast no later batch can have the ends, so no start waits
   */
  public LogBatch addTo(LogBatch batch, List<Flow> reports, boolean isLast) throws SQLException {
    List<Flow> all = new ArrayList<>(reports);
    String importId = origin.importId();
    if (isLast && importId != null) {
      all.addAll(startsOf(WaitingStarts.takeOfImport(transaction, importId)));
    }
    List<Flow> due = admitted(due(withoutEnded(all, batch.rows()), isLast));
    if (due.isEmpty()) {
      return batch;
    }
    List<Flow> ways = due.stream().flatMap(OpenFlows::waysOf).toList();
    StoredFlows stored =
        StoredFlows.like(
            transaction,
            ways,
            Matches.startsOf(due),
            Range.closed(-JITTER_MILLIS, LATEST_START_MILLIS));
    Map<Ends, Long> latest = new HashMap<>();
    List<Row> rows = Lists.newArrayList(batch.rows());
    for (Flow report : due) {
      long time = report.timeMillis();
      if (time - JITTER_MILLIS > latest.getOrDefault(Ends.of(report), Long.MIN_VALUE)
          && waysOf(report).flatMap(stored::near).noneMatch(row -> shows(row.flow(), report))) {
        latest.put(Ends.of(report), time);
        rows.add(report.during(time, null));
      }
    }
    return new LogBatch(
        Table.FLOWS, rows, batch.key(), batch.bookmark(), batch.remarks(), batch.origin());
  }

  /** Returns whether a row of the same ends shows the connection at about the time of a report. */
  private static boolean shows(Flow row, Flow report) {
    long later = row.timeMillis() - report.timeMillis();
    return report.durationMillis() == null
        ? later <= LATEST_START_MILLIS
            && later + requireNonNullElse(row.durationMillis(), 0) >= -JITTER_MILLIS
        : Math.abs(later) <= JITTER_MILLIS;
  }

  private static List<Flow> startsOf(List<Group> groups) {
    return groups.stream().flatMap(group -> group.starts().stream()).toList();
  }

  /** Drops the starts whose ends have come with them. */
  static List<Flow> withoutEnded(List<Flow> reports, Iterable<? extends Row> rows) {
    if (reports.isEmpty()) {
      return reports;
    }
    ListMultimap<Ends, Flow> ends = Multimaps.index(Iterables.filter(rows, Flow.class), Ends::of);
    Predicate<Flow> hasEnded =
        start ->
            waysOf(start)
                .flatMap(way -> ends.get(Ends.of(way)).stream())
                .anyMatch(end -> shows(end, start));
    return reports.stream()
        .filter(report -> report.durationMillis() != null || !hasEnded.test(report))
        .toList();
  }

  /** Has the starts wait, and returns the reports that are to be counted now. */
  private List<Flow> due(List<Flow> reports, boolean isLast) throws SQLException {
    Map<Boolean, List<Flow>> areStarts =
        reports.stream().collect(partitioningBy(report -> report.durationMillis() == null));
    List<Flow> starts = areStarts.getOrDefault(true, List.of());
    List<Flow> due = new ArrayList<>(areStarts.getOrDefault(false, List.of()));
    if (isLast) {
      due.addAll(starts);
      return due;
    }
    long now = System.currentTimeMillis();
    for (Map.Entry<Long, List<Flow>> group :
        starts.stream().collect(groupingBy(start -> graceOf(start, now))).entrySet()) {
      waiting.add(
          transaction,
          new Group(origin, group.getValue()),
          origin.importId() == null ? now + group.getKey() : null);
    }
    return due;
  }

  /** An ASA's teardown may name either side first, if its start has been forgotten. */
  private static Stream<Flow> waysOf(Flow report) {
    return report.durationMillis() == null
        ? Stream.of(report, report.reversed())
        : Stream.of(report);
  }

  private static long graceOf(Flow start, long nowMillis) {
    long left = start.timeMillis() + GRACE_MILLIS - nowMillis;
    return Math.clamp(left / 1_000 * 1_000, SHORTEST_GRACE_MILLIS, GRACE_MILLIS);
  }

  private List<Flow> admitted(List<Flow> reports) throws SQLException {
    if (reports.isEmpty()) {
      return reports;
    }
    Admission admission = Admission.ofOpenFlows(reports, transaction);
    return reports.stream()
        .filter(report -> !admission.keepsOut(report))
        .sorted(comparingLong(Flow::timeMillis))
        .toList();
  }
}
