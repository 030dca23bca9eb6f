package org.muster.ingest.sources;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.sql.SQLException;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.core.schema.LogRow;
import org.muster.core.schema.Row;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.Parts;
import org.muster.ingest.RecordSink;
import org.muster.ingest.SequenceLoss;
import org.muster.ingest.Setting;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.progress.Admission;
import org.muster.ingest.progress.CiscoKinds;
import org.muster.ingest.progress.OpenFlows;
import org.muster.ingest.totals.RunningTotal;
import org.muster.ingest.totals.TotalsBatch;
import org.muster.store.SiteStore;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;
import org.muster.store.batches.Outage;
import org.muster.store.batches.Remark;
import org.muster.store.batches.RequestKey;
import org.muster.store.batches.Settlement;
import org.muster.store.errors.HeldAreaFullException;
import org.muster.store.errors.StoreException;
import org.muster.store.writing.Transaction;

/**
 * Takes rows from the network at once, and commits them in batches on a thread of its own, so that
 * a slow commit does not leave the socket unread. When it is full it drops rows. Manifests show the
 * gap at once, and it is committed as soon as the store takes anything.
 */
final class RowQueue implements RecordSink, Closeable {
  private static final int CAPACITY = 200_000;

  /** A running total takes several times the memory of a row. */
  private static final int CAPACITY_FOR_TOTALS = 100_000;

  /** So much of a held record's text weighs as one of its rows does. */
  private static final int BYTES_OF_A_ROW = 100;

  private static final int LARGEST_BATCH = 50_000;
  private static final int BACKLOG_WORTH_A_BATCH = 20_000;
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);
  private static final Duration COMMIT_EVERY = Duration.ofSeconds(1);

  /** The work of one transaction. It may be run again after a failure. */
  interface Work {
    /**
     * Does the work within the store's transaction.
     *
     * @param appender takes the place of {@link Transaction#append}
     */
    void run(Transaction transaction, Origin origin, TotalsBatch.Appender appender)
        throws SQLException, StoreException;
  }

  private record Commit(RequestKey key, Work work) {}

  private final SiteStore store;
  private final SourceStatus status;
  private final String kind;
  private final long sequenceAtStart;
  private final BlockingQueue<Flow> openFlows = new LinkedBlockingQueue<>(CAPACITY);
  private final BlockingQueue<Row> rows = new ArrayBlockingQueue<>(CAPACITY);
  private final BlockingQueue<RunningTotal> totals = new LinkedBlockingQueue<>(CAPACITY_FOR_TOTALS);
  private final BlockingQueue<Remark> remarks = new LinkedBlockingQueue<>(LARGEST_BATCH);
  private final AtomicLong weightOfRemarks = new AtomicLong();
  private final Object arrival = new Object();
  private final Unstored unstored = new Unstored();
  private final Runnable stopShowingGaps;

  /** What waits for the store. Each keeps its idempotency key until the store has taken it. */
  private final Deque<Commit> commits = new ArrayDeque<>();

  private final Poller committer;
  private Supplier<List<Work>> followUps = List::of;
  private volatile boolean isRetired;
  private long committedAtNanos = System.nanoTime();

  RowQueue(SiteStore store, SourceStatus status, LogFormat format) {
    kind = format.kindOfLog();
    this.store = store;
    this.status = status;
    sequenceAtStart = store.head().sequence();
    stopShowingGaps = store.unstoredGaps().show(unstored::gaps);
    committer = new Poller(status, LOOK_EVERY, this::commitIfDue);
  }

  @Override
  public void row(Row row) {
    offered(row, rows.offer(row));
  }

  @Override
  public void openFlow(Flow report) {
    offered(report, openFlows.offer(report));
  }

  @Override
  public void runningTotal(RunningTotal total) {
    offered(total.flow(), totals.offer(total));
  }

  @Override
  public void remark(Remark remark) {
    if (remark instanceof Gap gap) {
      unstored.lost(gap);
      return;
    }
    boolean taken = weightOfRemarks.get() < CAPACITY && remarks.offer(remark);
    weightOfRemarks.addAndGet(taken ? weightOf(remark) : 0);

    if (remark instanceof HeldRecord held) {
      account(
          taken
              ? held.asGap(GapCause.NOT_STORED, System.currentTimeMillis())
              : lostAs(GapCause.QUEUE_FULL, held));
    }
  }

  /** In rows. A line that says it was repeated may have very many. */
  private static int weightOf(Remark remark) {
    return remark instanceof HeldRecord held
        ? held.rows().size() + held.raw().length() / BYTES_OF_A_ROW
        : 0;
  }

  @Override
  public void notCaptured() {
    long now = System.currentTimeMillis();
    remark(new Gap(null, now, now, GapCause.NOT_CAPTURED, null));
  }

  @Override
  public void lost(SequenceLoss loss) {
    status.exporters().noteLoss(loss);
    remark(loss.gap());
  }

  /** Lets no round take a part of what this queues. */
  void together(Runnable queueing) {
    synchronized (arrival) {
      queueing.run();
    }
  }

  /** Queues what a datagram gives, and notes it as its sender's. */
  void receive(InetAddress sender, Consumer<RecordSink> reading) {
    Delivery delivery = new Delivery(sender.getHostAddress(), this);
    reading.accept(delivery);
    status.exporters().note(delivery, 0);
  }

  @Override
  public void lacks(String sender, Setting setting) {
    status.lacks(sender, setting);
  }

  @Override
  public void skipped() {
    status.tally().addSkipped();
  }

  @Override
  public void malformed(String place, MalformedException problem) {
    if (problem.missingRecords() > 0) {
      long now = System.currentTimeMillis();
      remark(new Gap(null, now, now, GapCause.MALFORMED, problem.missingRecords()));
    }
    status.malformed(place, problem);
  }

  /** For the listener's sockets to report to. */
  Unstored unstored() {
    return unstored;
  }

  /** The time for a record that carries none. */
  long arrivalMillis(Clock clock) {
    long now = clock.millis();
    unstored.datedNow();
    return now;
  }

  SourceStatus status() {
    return status;
  }

  /** Returns whether the queue is filling up, so that senders which can wait should do so. */
  boolean isCrowded() {
    return Math.max(rows.size(), openFlows.size()) > CAPACITY / 2
        || remarks.size() > LARGEST_BATCH / 2
        || weightOfRemarks.get() > CAPACITY / 2;
  }

  /** Names the times of all the data that the listener holds and cannot decode yet. */
  void undecoded(List<Gap> all) {
    unstored.undecoded(all);
  }

  /** See {@link Unstored#resumeAfter}. */
  void resumeAfter(Outage outage) {
    unstored.resumeAfter(outage);
  }

  /** See {@link Unstored#atRisk}. */
  Outage atRisk(long nowMillis) {
    return unstored.atRisk(nowMillis);
  }

  /** Has some work committed before anything that is queued. */
  synchronized void enqueue(Work work) {
    commits.add(new Commit(new RequestKey(UUID.randomUUID().toString(), null), work));
  }

  /** Asks before each round of commits for work that must follow all remarks and totals so far. */
  synchronized void followUpWith(Supplier<List<Work>> due) {
    followUps = () -> due.get().stream().map(this::admitting).toList();
  }

  private Work admitting(Work work) {
    return (transaction, origin, appender) ->
        work.run(
            transaction,
            origin,
            batch -> appender.append(admitted(batch, List.of(), transaction, origin)));
  }

  private LogBatch admitted(LogBatch batch, List<Flow> open, Transaction transaction, Origin origin)
      throws SQLException {
    Admission admission = Admission.ofCollector(store);
    return new OpenFlows(store, transaction, origin)
        .addTo(
            new CiscoKinds(transaction, kind, origin).admit(admission.applyTo(batch)),
            open.stream().filter(report -> !admission.keepsOut(report)).toList(),
            false);
  }

  /** Says that the source is being removed, so that no gap can be left to the next start. */
  void retire() {
    isRetired = true;
  }

  @Override
  public void close() throws IOException {
    committer.close();
    commitAll();
    stopShowingGaps.run();
  }

  private void offered(Row row, boolean taken) {
    long time = ((LogRow) row).timeMillis();
    unstored.learn(time, row instanceof Flow flow && flow.durationMillis() != null);
    account(new Gap(row.table(), time, time, causeIf(taken), 1L));
  }

  /** A record whose time is in doubt may be of another zone, or of the present. */
  private static Gap lostAs(GapCause cause, HeldRecord held) {
    long now = System.currentTimeMillis();
    Gap stated = held.asGap(cause, now);
    return held.cause() == HoldCause.UNKNOWN_TIME
        ? stated.and(new Gap(null, now, now, cause, 0L)).reachingBack(Duration.ofDays(1).toMillis())
        : stated;
  }

  private static GapCause causeIf(boolean taken) {
    return taken ? GapCause.NOT_STORED : GapCause.QUEUE_FULL;
  }

  private void account(Gap record) {
    if (record.cause() == GapCause.NOT_STORED) {
      unstored.queued(record);
    } else {
      unstored.lost(record);
      malformed(
          status.name(), new MalformedException(DropReason.QUEUE_FULL, "the store is behind"));
    }
  }

  private synchronized void commitAll() throws IOException {
    commitWaiting();
    do {
      takeRound();
      commitWaiting();
    } while (backlog() > 0);
  }

  private synchronized boolean commitIfDue() throws IOException {
    if (commits.isEmpty()
        && (backlog() >= BACKLOG_WORTH_A_BATCH
            || System.nanoTime() - committedAtNanos >= COMMIT_EVERY.toNanos())) {
      takeRound();
    }
    commitWaiting();
    return backlog() >= BACKLOG_WORTH_A_BATCH;
  }

  private int backlog() {
    return rows.size()
        + openFlows.size()
        + totals.size()
        + Math.max(remarks.size(), weightOfRemarks.intValue());
  }

  private void takeRound() {
    committedAtNanos = System.nanoTime();
    List<Work> afterRemarks = followUps.get();
    List<Gap> lost = unstored.beginRound(this::isDue);
    lost.forEach(status::lost);
    List<Remark> made = new ArrayList<>(lost);
    List<Row> taken = new ArrayList<>();
    List<Flow> open = new ArrayList<>();
    // These go with their requests, so that withdrawing that batch takes them too.
    List<Remark> equalReplies;
    synchronized (arrival) {
      openFlows.drainTo(open);
      remarks.drainTo(made);
      equalReplies = made.stream().filter(RowQueue::isOfEqualCounts).toList();
      rows.drainTo(taken, equalReplies.isEmpty() ? LARGEST_BATCH : CAPACITY);
    }
    weightOfRemarks.addAndGet(-made.stream().mapToLong(RowQueue::weightOf).sum());
    made.removeIf(RowQueue::isOfEqualCounts);
    for (List<Remark> part : Parts.of(made, RowQueue::weightOf, LARGEST_BATCH)) {
      enqueueBatch(LogBatch.withoutRows().withRemarks(part), List.of());
    }
    Map<Table, List<Row>> tables = new HashMap<>(taken.stream().collect(groupingBy(Row::table)));
    List<Row> flows = requireNonNullElse(tables.remove(Table.FLOWS), List.of());
    if (!flows.isEmpty() || !equalReplies.isEmpty() || !open.isEmpty()) {
      enqueueBatch(LogBatch.of(Table.FLOWS, flows).withRemarks(equalReplies), open);
    }
    tables.forEach((table, some) -> enqueueBatch(LogBatch.of(table, some), List.of()));
    // What follows up may read again what any of the present totals holds.
    int owed = afterRemarks.isEmpty() ? 0 : totals.size();
    TotalsBatch reports;
    do {
      reports = takeTotals();
      owed -= reports.size();
    } while (owed > 0);
    afterRemarks.forEach(this::enqueue);
    if (taken.size() == LARGEST_BATCH || reports.isFull()) {
      unstored.roundLeavesSome();
    }
  }

  private static boolean isOfEqualCounts(Remark remark) {
    return (remark instanceof HeldRecord held && held.cause() == HoldCause.EQUAL_COUNTS)
        || (remark instanceof Settlement proof && proof.cause() == HoldCause.EQUAL_COUNTS);
  }

  private TotalsBatch takeTotals() {
    TotalsBatch reports = new TotalsBatch();
    while (!reports.isFull() && !totals.isEmpty()) {
      reports.add(totals.remove());
    }
    if (!reports.isEmpty()) {
      reports.doubt(Admission.ofCollector(store)::keepsOut);
      reports.whenStartsMatter(sender -> lacks(sender, Setting.EXACT_STARTS));
      enqueue(reports::commit);
    }
    return reports;
  }

  /**
   * A start alone must make no batch. Witnesses would note it, and a site that had only tried an
   * older disk would be recovering once it had its newest back.
   */
  private boolean isDue(Gap gap) {
    return isRetired
        || gap.cause() != GapCause.NOT_LISTENING
        || store.head().sequence() > sequenceAtStart;
  }

  private void enqueueBatch(LogBatch batch, List<Flow> open) {
    enqueue(
        (transaction, origin, appender) ->
            appender.append(admitted(batch, open, transaction, origin).from(origin)));
  }

  private void commitWaiting() throws IOException {
    try {
      while (!commits.isEmpty()) {
        commit(commits.getFirst());
        commits.removeFirst();
      }
    } catch (StoreException refused) {
      unstored.roundFailed();
      throw refused;
    }
    unstored.roundStored();
  }

  private void commit(Commit commit) throws StoreException {
    try {
      commit(commit, true);
    } catch (HeldAreaFullException full) {
      commit(commit, false);
    }
  }

  private void commit(Commit commit, boolean holds) throws StoreException {
    Origin origin = Origin.source(status.name());
    status.stored(
        store.transact(
            commit.key(),
            transaction ->
                commit
                    .work()
                    .run(
                        transaction,
                        origin,
                        batch -> {
                          for (LogBatch each : holds ? List.of(batch) : withoutHolding(batch)) {
                            transaction.append(each);
                          }
                        })));
  }

  /**
   * A sender cannot be made to wait, so a record for which there is no room leaves a gap. One that
   * only awaits a setting for its time is stored with a doubt.
   */
  private List<LogBatch> withoutHolding(LogBatch batch) {
    Admission admission = Admission.ofCollector(store);
    PendingGaps lost = new PendingGaps();
    RowList doubted = new RowList(null);
    List<Remark> rest = new ArrayList<>();
    for (Remark remark : batch.remarks()) {
      if (!(remark instanceof HeldRecord held)) {
        rest.add(remark);
      } else if (held.cause() == HoldCause.UNKNOWN_TIME
          && !held.subject().isEmpty()
          && held.rows().stream().noneMatch(admission::keepsOut)) {
        Gap span = lostAs(GapCause.ASSUMED_TIME, held);
        lost.add(new Gap(null, span.fromMillis(), span.toMillis(), span.cause(), null));
        held.rows().forEach(doubted::row);
      } else {
        lost.add(lostAs(GapCause.HELD_AREA_FULL, held));
      }
    }

    rest.addAll(lost.take());
    List<LogBatch> all = new ArrayList<>(List.of(batch.withRemarks(rest)));
    doubted.batches().forEach(rows -> all.add(rows.from(batch.origin())));
    return all;
  }
}
