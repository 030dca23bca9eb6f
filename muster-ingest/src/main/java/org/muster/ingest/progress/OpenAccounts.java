package org.muster.ingest.progress;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import org.muster.core.schema.Flow;
import org.muster.store.batches.Origin;
import org.muster.store.repeats.OpenFlowTable;
import org.muster.store.repeats.OpenFlowTable.Entry;
import org.muster.store.repeats.StoredFlows;
import org.muster.store.writing.Bars;
import org.muster.store.writing.SharedBatches;
import org.muster.store.writing.Transaction;

/** The {@link OpenFlow}s that one batch's reports and ends may belong to. */
final class OpenAccounts {
  /** Most open connections have been reported within this time, so those are sought first. */
  private static final long LATELY_MILLIS = Duration.ofMinutes(15).toMillis();

  private final Transaction transaction;
  private final long kind;
  private final ListMultimap<Long, OpenFlow> known = ArrayListMultimap.create();
  private final Set<OpenFlow> changed = new LinkedHashSet<>();
  private final Set<OpenFlow> reliedOn = new HashSet<>();

  OpenAccounts(Transaction transaction, long kind, List<Flow> flows) throws SQLException {
    this.transaction = transaction;
    this.kind = kind;
    long lately =
        flows.stream()
            .mapToLong(flow -> Math.max(flow.timeMillis(), OpenFlow.endOf(flow) - LATELY_MILLIS))
            .min()
            .orElse(0);
    load(flows, lately);
    List<Flow> older =
        flows.stream().filter(flow -> flow.timeMillis() < lately && !isKnown(flow)).toList();
    load(older, older.stream().mapToLong(Flow::timeMillis).min().orElse(0));
  }

  private void load(List<Flow> flows, long sinceMillis) throws SQLException {
    Set<Long> buckets = Set.copyOf(Lists.transform(flows, this::bucketOf));
    long since = sinceMillis - OpenFlow.SHIFT_MILLIS.upperEndpoint();
    for (Entry entry : OpenFlowTable.latest(transaction, buckets, since)) {
      if (known.get(entry.bucket()).stream().noneMatch(flow -> flow.stored().equals(entry))) {
        known.put(entry.bucket(), new OpenFlow(entry));
      }
    }
  }

  /** Returns whether an account began together with this flow. */
  boolean isKnown(Flow flow) {
    return !of(flow, (account, _) -> account.distanceTo(flow) <= OpenFlow.JITTER_MILLIS / 2)
        .isEmpty();
  }

  /** Returns the rows that a report adds. */
  List<Flow> report(Flow report) {
    List<OpenFlow> accounts = of(report, OpenFlow::isReportedBy);
    if (accounts.isEmpty()) {
      accounts = List.of(new OpenFlow(bucketOf(report), report.timeMillis()));
      known.putAll(bucketOf(report), accounts);
    }
    reliedOn.addAll(accounts);
    if (accounts.stream().anyMatch(account -> account.hasEndedBy(report))) {
      return again(report);
    }
    Flow growth = report;
    for (OpenFlow account : accounts) {
      growth = account.less(growth);
    }
    return noted(accounts.getFirst(), accounts.getFirst().add(growth));
  }

  /** Returns a row for what has been withdrawn of a report or an end that was counted before. */
  List<Flow> again(Flow flow) {
    List<OpenFlow> accounts = of(flow, OpenFlow::isReportedBy);
    return accounts.stream()
        .flatMap(account -> noted(account, account.makeGood(flow)).stream())
        .toList();
  }

  /** Returns what is left of an end; nothing if its connection's earlier rows say it all. */
  List<Flow> end(Flow end) {
    List<OpenFlow> accounts = of(end, OpenFlow::isEndedBy);
    if (accounts.isEmpty()) {
      return List.of(end);
    }
    reliedOn.addAll(accounts);
    if (accounts.stream().anyMatch(account -> account.hasHad(end))) {
      return again(end);
    }
    Flow rest = end;
    for (OpenFlow account : accounts) {
      rest = account.settle(rest);
    }
    OpenFlow own = accounts.getFirst();
    boolean isWhole = rest.equals(end) && (own.hasEnded() || !OpenFlow.isEmpty(end));
    List<Flow> rows =
        isWhole
            ? List.of(end)
            : OpenFlow.isEmpty(rest) ? List.of() : List.of(own.sinceLastReport(rest));
    own.noteEnd(end, !isWhole);
    changed.addAll(accounts);
    if (!isWhole && !isKnown(end)) {
      // Its own reports may yet come, and its row no longer shows that it has.
      OpenFlow late = new OpenFlow(bucketOf(end), end.timeMillis());
      late.noteEnd(end, true);
      known.put(bucketOf(end), late);
      changed.add(late);
    }
    return rows;
  }

  /** For an end that is held. It settles nothing, since it may be dropped. */
  Flow restOf(Flow end) {
    Flow rest = end;
    for (OpenFlow account : of(end, OpenFlow::isEndedBy)) {
      rest = account.less(rest);
    }
    return rest;
  }

  /** Files the changes under the transaction's next batch. */
  void save(OpenFlowTable table, Origin origin) throws SQLException {
    List<Entry> imported =
        reliedOn.stream().map(OpenFlow::stored).filter(Entry::hasImports).toList();
    new SharedBatches(transaction).add(OpenFlowTable.batchesOf(transaction, imported), origin);
    boolean isImport = origin.importId() != null;
    table.add(transaction, kind, changed.stream().map(flow -> flow.change(isImport)).toList());
  }

  private List<Flow> noted(OpenFlow account, List<Flow> rows) {
    if (!rows.isEmpty()) {
      changed.add(account);
    }
    return rows;
  }

  /** Returns them with the nearest start first. */
  private List<OpenFlow> of(Flow flow, BiPredicate<OpenFlow, Flow> test) {
    List<OpenFlow> all = known.isEmpty() ? List.of() : known.get(bucketOf(flow));
    return all.isEmpty()
        ? List.of()
        : all.stream()
            .filter(account -> test.test(account, flow))
            .sorted(comparingLong(account -> account.distanceTo(flow)))
            .toList();
  }

  /** Buckets are stored, so this must not change. */
  private long bucketOf(Flow flow) {
    return Bars.hash(
        kind,
        flow.source().high(),
        flow.source().low(),
        flow.destination().high(),
        flow.destination().low(),
        StoredFlows.Ends.of(flow).ports());
  }
}
