package org.muster.ingest.progress;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.partitioningBy;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import com.google.protobuf.InvalidProtocolBufferException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.core.schema.Row;
import org.muster.store.SiteStore;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;
import org.muster.store.batches.Remark;
import org.muster.store.errors.StoreException;
import org.muster.store.repeats.StoredFlows;
import org.muster.store.repeats.TotalsTable;
import org.muster.store.repeats.WaitingStarts;
import org.muster.store.repeats.WaitingStarts.Group;
import org.muster.store.writing.Bars;
import org.muster.store.writing.SharedBatches;
import org.muster.store.writing.Transaction;

/**
 * Counts the connections that devices report as open, for one batch from any source. A report gives
 * a row of what it adds, and the connection's last row gives the rest. A report is no record: it
 * has no number and no hash, since one that comes again adds nothing. See
 * journal/bugs/open-connection-is-in-no-answer.md.
 */
public final class OpenFlows {
  /** A start waits so long for its end, so that a short connection stays one row. */
  private static final long GRACE_MILLIS = 10_000;

  /** A start that is read late still waits for the batch that follows it. */
  private static final long SHORTEST_GRACE_MILLIS = 1_000;

  private static final int MOST_IN_A_BUCKET = 64;

  /** Such a record may be a connection's end, and its times and counts are not in doubt. */
  private static final ImmutableSet<HoldCause> HELD_ENDS =
      ImmutableSet.of(HoldCause.POSSIBLY_CUT, HoldCause.TWO_HEADERS);

  private final WaitingStarts waiting;
  private final Transaction transaction;
  private final long kind;
  private final Origin origin;
  private final ListMultimap<Long, OpenFlow> known = ArrayListMultimap.create();
  private final Set<OpenFlow> changed = new LinkedHashSet<>();
  private final Set<Long> reliedOn = new HashSet<>();

  /**
   * @param kind only the rows of one kind of log end its connections
   */
  public OpenFlows(SiteStore store, Transaction transaction, String kind, Origin origin) {
    this(store, transaction, FileRecord.hash("open flows of " + kind), origin);
  }

  private OpenFlows(SiteStore store, Transaction transaction, long kind, Origin origin) {
    waiting = store.waitingStarts();
    this.transaction = transaction;
    this.kind = kind;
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
    record Source(long kind, Origin origin) {}
    var bySource = Multimaps.index(due, group -> new Source(group.kind(), group.origin()));
    for (Source source : bySource.keySet()) {
      LogBatch batch =
          new OpenFlows(store, transaction, source.kind(), source.origin())
              .count(LogBatch.withoutRows(), startsOf(bySource.get(source)), true);
      if (!Iterables.isEmpty(batch.rows())) {
        transaction.append(batch.from(source.origin()));
      }
    }
  }

  /**
   * Returns the batch with the rows that the reports add, and without what they have counted of its
   * own. It must be the transaction's next, unless it is empty.
   *
   * @param isLast no later batch can have the ends, so no start waits
   */
  public LogBatch count(LogBatch batch, List<Flow> reports, boolean isLast) throws SQLException {
    List<Flow> all = new ArrayList<>(reports);
    String importId = origin.importId();
    if (isLast && importId != null) {
      all.addAll(startsOf(WaitingStarts.takeOfImport(transaction, importId)));
    }
    List<Flow> ends = endsIn(batch);
    if (all.isEmpty() && (ends.isEmpty() || !waiting.mayHaveTotals(transaction, kind))) {
      return batch;
    }
    List<Flow> due = admitted(due(withoutEnded(all, ends), isLast));
    load(Iterables.concat(due, ends));
    List<Row> rows = new ArrayList<>(rowsOf(due));
    batch.rows().forEach(row -> rows.addAll(restOf(row, true)));
    List<Remark> remarks = batch.remarks().stream().map(this::restOfHeld).toList();
    save();
    return new LogBatch(Table.FLOWS, rows, batch.key(), batch.bookmark(), remarks, batch.origin());
  }

  /** For a line that may yet grow. It is then withdrawn, so it must leave its connection open. */
  LogBatch countCut(LogBatch batch) throws SQLException {
    List<Flow> ends = endsIn(batch);
    if (ends.isEmpty() || !waiting.mayHaveTotals(transaction, kind)) {
      return batch;
    }
    load(ends);
    List<Row> rows = new ArrayList<>();
    batch.rows().forEach(row -> rows.addAll(restOf(row, false)));
    return new LogBatch(
        Table.FLOWS, rows, batch.key(), batch.bookmark(), batch.remarks(), batch.origin());
  }

  private static List<Flow> startsOf(List<Group> groups) {
    return groups.stream().flatMap(group -> group.starts().stream()).toList();
  }

  private static List<Flow> endsIn(LogBatch batch) {
    List<Flow> ends = Lists.newArrayList(Iterables.filter(batch.rows(), Flow.class));
    for (Remark remark : batch.remarks()) {
      if (remark instanceof HeldRecord held && HELD_ENDS.contains(held.cause())) {
        Iterables.addAll(ends, Iterables.filter(held.rows(), Flow.class));
      }
    }
    return ends;
  }

  /** Drops the starts whose ends have come with them. */
  static List<Flow> withoutEnded(List<Flow> reports, Iterable<? extends Row> rows) {
    if (reports.isEmpty()) {
      return reports;
    }
    ListMultimap<Long, Flow> ends =
        Multimaps.index(Iterables.filter(rows, Flow.class), end -> bucketOf(0, end));
    Predicate<Flow> hasEnded =
        start ->
            waysOf(start)
                .flatMap(way -> ends.get(bucketOf(0, way)).stream())
                .anyMatch(end -> OpenFlow.reaches(end, start));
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
          new Group(kind, origin, group.getValue()),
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
        .sorted(comparingLong(OpenFlow::endOf))
        .toList();
  }

  private void load(Iterable<Flow> flows) throws SQLException {
    if (!waiting.mayHaveTotals(transaction, kind)) {
      return;
    }
    Set<Long> buckets = ImmutableSet.copyOf(Iterables.transform(flows, this::bucketOf));
    try {
      for (TotalsTable.Sum stored : new TotalsTable(transaction).sums(buckets, MOST_IN_A_BUCKET)) {
        known.put(stored.bucket(), new OpenFlow(stored));
      }
    } catch (InvalidProtocolBufferException e) {
      throw new SQLException("a stored running total is damaged", e);
    }
  }

  private List<Flow> rowsOf(List<Flow> reports) throws SQLException {
    Set<Flow> over = thoseWithRows(reports.stream().filter(this::isFirst).toList());
    List<Flow> rows = new ArrayList<>();
    for (Flow report : reports) {
      List<OpenFlow> flows = flowsOf(report, flow -> flow.isReportedBy(report));
      if (flows.isEmpty() && over.contains(report)) {
        continue;
      }
      long bucket = bucketOf(report);
      OpenFlow flow = flows.isEmpty() ? new OpenFlow(bucket, report.timeMillis()) : flows.getLast();
      if (flows.isEmpty()) {
        known.put(bucket, flow);
      }
      reliedOn.add(flow.id());
      if (rows.addAll(flow.add(report))) {
        changed.add(flow);
      }
    }
    return rows;
  }

  private boolean isFirst(Flow report) {
    return flowsOf(report, flow -> flow.isReportedBy(report)).isEmpty();
  }

  /** An end leaves no entry unless a report came before it, so only its row shows that it came. */
  private Set<Flow> thoseWithRows(List<Flow> reports) throws SQLException {
    Set<Flow> found = new HashSet<>();
    if (!reports.isEmpty()) {
      List<Flow> ways = reports.stream().flatMap(OpenFlows::waysOf).toList();
      StoredFlows.like(transaction, ways, Matches.startsOf(reports), OpenFlow.SHIFT_MILLIS)
          .forEach(
              (index, row) -> {
                if (OpenFlow.reaches(row.flow(), ways.get(index))) {
                  waysOf(ways.get(index)).forEach(found::add);
                }
              });
    }
    return found;
  }

  /** Returns nothing if the connection's earlier rows say all that this one does. */
  private List<Row> restOf(Row row, boolean isFinal) {
    List<OpenFlow> flows =
        row instanceof Flow end ? flowsOf(end, flow -> flow.isEndedBy(end)) : List.of();
    if (flows.isEmpty()) {
      return List.of(row);
    }
    OpenFlow flow = flows.getLast();
    Flow rest = flow.restOf((Flow) row);
    if (isFinal) {
      flow.end((Flow) row);
      changed.add(flow);
      reliedOn.add(flow.id());
    }
    return isFinal && rest.packets() == 0 && rest.bytes() == 0 ? List.of() : List.of(rest);
  }

  private Remark restOfHeld(Remark remark) {
    if (!(remark instanceof HeldRecord held) || !HELD_ENDS.contains(held.cause())) {
      return remark;
    }
    List<Row> rows = held.rows().stream().flatMap(row -> restOf(row, false).stream()).toList();
    return new HeldRecord(held.cause(), held.subject(), held.raw(), rows, held.line());
  }

  private List<OpenFlow> flowsOf(Flow flow, Predicate<OpenFlow> test) {
    List<OpenFlow> all = known.isEmpty() ? List.of() : known.get(bucketOf(flow));
    return all.isEmpty() ? List.of() : all.stream().filter(test).toList();
  }

  private void save() throws SQLException {
    TotalsTable table = new TotalsTable(transaction);
    new SharedBatches(transaction).add(table.batchesWith(Set.of(), reliedOn), origin);
    if (!changed.isEmpty()) {
      waiting.noteTotals(kind);
      table.add(changed.stream().map(flow -> flow.entry(kind)).toList(), origin.importId() == null);
    }
  }

  private long bucketOf(Flow flow) {
    return bucketOf(kind, flow);
  }

  /** Buckets are stored, so this must not change. */
  private static long bucketOf(long kind, Flow flow) {
    return Bars.hash(
        kind,
        flow.source().high(),
        flow.source().low(),
        flow.destination().high(),
        flow.destination().low(),
        StoredFlows.portsOf(flow));
  }
}
