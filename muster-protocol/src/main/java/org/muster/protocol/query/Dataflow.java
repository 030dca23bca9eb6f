package org.muster.protocol.query;

import java.util.SortedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.muster.core.execution.EngineParts;
import org.muster.core.memory.HeapUse;
import org.muster.core.query.Audience;
import org.muster.core.query.Dispute;
import org.muster.core.query.Terms;
import org.muster.core.transport.LoadReport;
import org.muster.protocol.dht.Dht;
import org.muster.protocol.health.PeerHealth;
import org.muster.protocol.health.PeerLoads;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.RosterSync;
import org.muster.protocol.query.aggregator.Aggregator;
import org.muster.protocol.query.asking.Asking;
import org.muster.protocol.query.asking.IssueDates;
import org.muster.protocol.query.asking.PlannedQuestion;
import org.muster.protocol.query.checker.Checkers;
import org.muster.protocol.query.contributor.Contributor;
import org.muster.protocol.query.contributor.Witnesses;
import org.muster.protocol.query.engine.AnswerCheck;
import org.muster.protocol.query.engine.Archive;
import org.muster.protocol.query.engine.SitePolicy;
import org.muster.protocol.query.engine.WatchedEngine;
import org.muster.protocol.query.exchange.Limits;
import org.muster.protocol.query.exchange.Transfers;
import org.muster.protocol.query.lists.ListStore;
import org.muster.protocol.query.reducer.Reducer;
import org.muster.protocol.query.role.Context;
import org.muster.protocol.query.role.Counters;
import org.muster.protocol.query.role.Counters.Counter;
import org.muster.protocol.query.role.HeldQueries;
import org.muster.protocol.query.role.HeldRoles;
import org.muster.protocol.query.role.Outflows;
import org.muster.protocol.query.root.Roots;
import org.muster.protocol.query.trust.Appointments;
import org.muster.protocol.query.trust.Attestations;
import org.muster.protocol.query.trust.DisputeReports;
import org.muster.protocol.query.trust.FailureReports;
import org.muster.protocol.query.trust.QuerySignatures;
import org.muster.protocol.query.trust.ReceiptLog;
import org.muster.protocol.query.wire.Procedures;
import org.muster.protocol.query.wire.QueryResult;
import org.muster.protocol.scheduling.AskerTimetable;
import org.muster.protocol.scheduling.admission.Admission;

/**
 * One peer's part in all queries. It starts the queries that are asked here, and subscribes to the
 * items by which other peers give it a role.
 */
public final class Dataflow {
  private final Context context;

  private final AnswerCheck answerCheck;
  private final Archive archive;
  private final Roots roots;
  private final HeldRoles aggregators;
  private final HeldRoles reducers;
  private final Checkers checkers;
  private final Contributor contributor;
  private final IssueDates dates;

  public Dataflow(
      Overlay overlay,
      EngineParts parts,
      SitePolicy policy,
      Witnesses witnesses,
      Limits limits,
      Archive archive,
      AnswerCheck answerCheck,
      RosterSync rosterSync,
      BooleanSupplier knowsItsCell) {
    WatchedEngine watched = new WatchedEngine(parts.engine(), parts.load(), overlay.loop());
    PeerLoads loads =
        new PeerLoads(
            overlay,
            () ->
                LoadReport.newBuilder()
                    .setStandstillMillis(watched.standstillMillis())
                    .setContributionMillis(watched.contributionMillis())
                    .setContributionRows(watched.contributionRows())
                    .setPace(watched.hangs() ? LoadReport.Pace.HANGS : LoadReport.Pace.KEEPS_UP)
                    .setSlowdownPercent(parts.load().slowdownPercent()));
    loads.watch(parts.load()::backlogMillis);

    PeerHealth health = new PeerHealth(overlay);
    Dht dht =
        new Dht(
            overlay,
            new Dht.Reputation(loads::isMute, loads::hasSteppedDown, loads::isBehindOthers));

    ListStore lists = new ListStore(overlay, dht, limits.accounts());
    this.context =
        new Context(
            overlay,
            dht,
            watched,
            policy,
            new Outflows(overlay, policy),
            new Transfers(overlay.self(), overlay.loop(), dht, parts.codec(), limits),
            lists,
            new QuerySignatures(overlay, overlay.notary(), watched.planVersion()),
            new HeldQueries(limits.accounts().open(HeapUse.QUESTIONS)),
            new Attestations(overlay, overlay.notary()),
            new Appointments(overlay),
            new FailureReports(overlay),
            new DisputeReports(overlay, dht),
            rosterSync,
            new Admission(overlay, loads::areProcessorsFull),
            loads,
            health,
            new Counters());
    this.answerCheck = answerCheck;
    this.archive = archive;
    this.dates = new IssueDates(overlay.loop());
    this.roots = new Roots(context, archive, knowsItsCell);
    this.aggregators = new HeldRoles(context, knowsItsCell);
    this.reducers = new HeldRoles(context, knowsItsCell);
    this.checkers = new Checkers(context, knowsItsCell);
    this.contributor =
        new Contributor(
            context,
            witnesses,
            parts.codec(),
            () -> roots.size() + aggregators.size() + reducers.size() > 0);
    dht.subscribe(Procedures.RUN, roots::run);
    dht.subscribe(
        Procedures.AGGREGATE, (item, root) -> Aggregator.take(context, aggregators, item, root));
    dht.subscribeOnDisk(Procedures.CONTRIBUTE, contributor::contribute);
    dht.subscribe(Procedures.READER, contributor::noteReader);
    dht.subscribe(Procedures.REDUCE, (item, root) -> Reducer.take(context, reducers, item, root));
    dht.subscribe(Procedures.CHECK, checkers::take);
    dht.subscribe(Procedures.EXHIBIT, checkers::exhibit);
    dht.subscribe(Procedures.PROGRESS, roots::progress);
  }

  /** See {@link PeerLoads#watch}. */
  public void countStoring(LongSupplier millis) {
    context.loads().watch(millis);
  }

  /** The counter is told the bytes of each contribution that this site makes. */
  public void countContributionsWith(IntConsumer counter) {
    contributor.countWith(counter);
  }

  /** See {@link IssueDates#bound}. */
  public void dateQuestionsFrom(LongSupplier earliestMillis, LongSupplier latestMillis) {
    dates.bound(earliestMillis, latestMillis);
  }

  /** The log is given the sites' signatures behind each seal that this peer makes. */
  public void keepReceiptsWith(ReceiptLog log) {
    context.attestations().keepReceiptsWith(log);
  }

  /**
   * The keeper is given, on the loop, the evidence of each falsified step that this peer learns of.
   */
  public void keepDisputesWith(Consumer<Dispute> keeper) {
    context.disputes().keepWith(keeper);
  }

  public ListStore lists() {
    return context.lists();
  }

  public Admission admission() {
    return context.admission();
  }

  /** Counts a question of this peer that the pact has no time for, and gives its result. */
  public QueryResult.Overloaded turnedAway() {
    context.counters().add(Counter.QUERIES_TURNED_AWAY, 1);
    return Roots.OVERLOADED;
  }

  public int countAddressed(Terms terms) {
    return Audience.of(terms).among(context.overlay().roster().members()).size();
  }

  /**
   * Starts a query. Unless it is cancelled, {@code done} gets a result by {@link
   * AskerTimetable#giveUpAt}.
   */
  public Asking ask(PlannedQuestion question, long remainingMillis, Consumer<QueryResult> done) {
    Asking asking =
        new Asking(context, answerCheck, archive, question, dates, remainingMillis, done);
    asking.start();
    return asking;
  }

  /**
   * Totals since the start, and with names that end in "_held", the query state that is here now.
   */
  public SortedMap<String, Long> counters() {
    SortedMap<String, Long> counters = context.counters().byName();
    counters.put("tickets_held", (long) admission().ticketsHeld());
    counters.put("roots_held", (long) roots.size());
    counters.put("aggregations_held", (long) aggregators.size());
    counters.put("partitions_held", (long) reducers.size());
    counters.put("checks_held", (long) checkers.size());
    counters.put("chunks_held", (long) context.transfers().held());
    counters.put("outgoing_bytes_held", context.transfers().outgoingBytes());
    counters.put("spilled_bytes", context.transfers().spilledBytes());
    counters.put("contributions_queued", (long) contributor.queueLength());
    counters.put("contributions_held", (long) contributor.size());
    counters.put("lists_fetched", context.lists().fetched());
    counters.put("list_bytes", context.lists().keptBytes());
    return counters;
  }
}
