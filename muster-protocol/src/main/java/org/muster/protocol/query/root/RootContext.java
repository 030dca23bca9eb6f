package org.muster.protocol.query.root;

import com.google.protobuf.MessageLite;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.protocol.dht.Holder;
import org.muster.protocol.dht.Key;
import org.muster.protocol.dht.Put;
import org.muster.protocol.health.PeerLoads;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.query.role.Context;
import org.muster.protocol.query.role.Counters.Counter;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.trust.Confirmations;
import org.muster.protocol.query.trust.FailureReports;
import org.muster.protocol.query.wire.AggregateReport;
import org.muster.protocol.query.wire.AggregateRequest;
import org.muster.protocol.query.wire.Appointment;
import org.muster.protocol.query.wire.Charges;
import org.muster.protocol.query.wire.CheckRequest;
import org.muster.protocol.query.wire.Destination;
import org.muster.protocol.query.wire.Ending;
import org.muster.protocol.query.wire.ReduceRequest;
import org.muster.protocol.query.wire.RunRequest;
import org.muster.protocol.query.wire.SignedQuery;
import org.muster.protocol.scheduling.Patience;
import org.muster.protocol.scheduling.Timetable;
import org.slf4j.LoggerFactory;

/**
 * What a root's trackers share. It builds the common part of the requests to aggregators and
 * reducers, and weighs the failures that they report.
 */
final class RootContext {

  /** A run is named by its millisecond, and no query lasts for so many. */
  private static final int RUNS = 1 << 21;

  private final Job job;
  private final SignedQuery signed;
  private final Appointment own;
  private final long startedAt;
  private final Timetable forOneReducer;

  private final List<Long> rosterSummary;
  private final FailureReports.Tally failures;
  private final Confirmations confirmations;
  private final Consumer<Ending> onFailure;
  private final Map<String, Appointment> appointments = new HashMap<>();
  private final Set<String> stuck = new HashSet<>();
  private final Set<String> outdated = new HashSet<>();
  private final Set<String> holdersLackingMemory = new HashSet<>();
  private final Charges charges;
  private Timetable timetable;

  /**
   * @param onFailure hears of a failure of the query once that is believed
   */
  RootContext(
      Job job,
      RunRequest request,
      Timetable timetable,
      Charges charges,
      Consumer<Ending> onFailure) {
    this.charges = charges;
    this.job = job;
    this.signed = request.getQuery();
    this.own = request.getAppointment().toBuilder().setRun(Math.floorMod(job.now(), RUNS)).build();
    this.startedAt = job.now();
    this.forOneReducer = timetable;
    this.timetable = timetable;

    this.rosterSummary = job.context().overlay().roster().summary();
    this.failures = job.context().failures().tally(job.query());
    this.confirmations = new Confirmations(job.query(), job.context().self(), request.getChecker());
    this.onFailure = onFailure;
  }

  Job job() {
    return job;
  }

  Charges charges() {
    return charges;
  }

  Timetable timetable() {
    return timetable;
  }

  /** The aggregators hear of it with their next assignment. */
  void leaveTimeFor(int reducers) {
    timetable = forOneReducer.withReducers(reducers);
  }

  boolean isTimeToSeal() {
    return job.hasReached(timetable.sealBy());
  }

  /** Whether a suspected aggregator should still be waited for. */
  boolean mayBeBusy(String site) {
    return job.mayBeBusy(site, startedAt, timetable.sealBy());
  }

  /** Puts a role at the key's owner. The asking peer gets it only if nobody else can take it. */
  <Q extends MessageLite, R extends MessageLite> Put<Q, R> put(
      Key key, Procedure<Q, R> namespace, Put.Listener<Q, R> listener) {
    Query query = job.query();
    return job.own(
        job.dht().put(key, namespace, Precedence.of(query), query.getAskingSite(), listener));
  }

  AggregateRequest.Builder forAggregator(Holder holder) {
    Query query = job.query();
    return AggregateRequest.newBuilder()
        .setQuery(signed)
        .setAppointment(
            appointments.computeIfAbsent(
                holder.site(),
                site -> job.context().appointments().ofAggregator(signed, own, site)))
        .setPrecedence(Precedence.of(query))
        .setSealWithinMillis(timetable.sealBy() - holder.since())
        .setWantedWithinMillis(timetable.queuedUntil() - holder.since())
        .setSpentMillis(spentMillisAt(holder.since()))
        .addAllRosterSummary(rosterSummary);
  }

  ReduceRequest.Builder forReducer(Holder holder) {
    return ReduceRequest.newBuilder()
        .setQuery(signed)
        .setAppointment(own)
        .setPrecedence(Precedence.of(job.query()))
        .setSpentMillis(spentMillisAt(holder.since()))
        .setStore(holder.id());
  }

  CheckRequest forChecker(String holder, Destination checker) {
    return CheckRequest.newBuilder()
        .setQuery(signed)
        .setAppointment(own)
        .setPrecedence(Precedence.of(job.query()))
        .setStore(checker.getStore())
        .setHolder(holder)
        .setSpentMillis(spentMillisAt(job.now()))
        .build();
  }

  private long spentMillisAt(long moment) {
    return Timetable.longestWork(job.query()) - (timetable.replyBy() - moment);
  }

  /** Whether the site itself says that it gets no work done, which no holder can bring about. */
  boolean admitsToStandingStill(String site) {
    return job.context().loads().standstillMillisOf(site) >= Patience.LEAST_LAG_MILLIS
        || job.context().health().isStarved(site);
  }

  /** These peers have needed a backup in this query, so their verdicts are not waited for. */
  void noteStuck(List<String> sites) {
    stuck.addAll(sites);
  }

  Confirmations confirmations() {
    return confirmations;
  }

  /** Whether a live checker that could begin at that moment has had long enough. */
  boolean isCheckOverdue(String checker, long since) {
    return stuck.contains(checker) || job.hasReached(since + patienceWith(List.of(checker), since));
  }

  /** How long these peers have for work that has been due since that moment. */
  long patienceWith(List<String> sites, long since) {
    long left = timetable.replyBy() - since;
    return isOneWorking(sites, since)
        ? Patience.forWorkingPeerMillis(job.query(), since - startedAt, left)
        : Patience.forLagMillis(job.query(), since - startedAt, left);
  }

  long patienceWithAStallOf(Holder holder) {
    long left = timetable.replyBy() - job.now();
    return isCrowded(job.now())
        ? Patience.forStallOnFullMachineMillis(job.now() - holder.since(), left)
        : Patience.forStallMillis(job.now() - holder.since(), left);
  }

  /** See {@link Context#isCrowded}. */
  boolean isCrowded(long moment) {
    return job.context().isCrowded(job.query(), startedAt, moment);
  }

  /** Whether any of these sites still works on what has been due since that moment. */
  boolean isOneWorking(List<String> sites, long since) {
    return sites.stream().anyMatch(site -> isWorking(site, since));
  }

  /**
   * Whether the site says that its queues move, and nothing tells against that. In a busy pact any
   * engine stands still for a second now and then, and {@link Speculation} finds those that hang.
   */
  private boolean isWorking(String site, long since) {
    PeerLoads loads = job.context().loads();
    boolean isBusy = job.context().admission().wasQueueLongSince(startedAt);
    return (loads.isWorking(site)
            || (isBusy && loads.hasLatelyReported(site) && !loads.isMute(site)))
        && (!job.context().health().isStarved(site) || isCrowded(since))
        && !stuck.contains(site);
  }

  /** Takes the role from a holder whose step two checkers could not reproduce. */
  void overrule(Put<?, ?> put, Holder holder, boolean isProvedWrong) {
    if (isProvedWrong) {
      dismissLiar(put, holder, "two checkers found its step wrong");
    } else {
      LoggerFactory.getLogger(RootContext.class)
          .info("event=step_unconfirmed site={} holder={}", job.context().self(), holder.site());
      put.dismiss(holder);
    }
  }

  /**
   * Handles a holder that has given up its role. It may be asked again if it only resigned, but not
   * if it reported a failure, is outdated, has too little memory, or may send no more rows.
   */
  void ended(Put<?, ?> put, Holder holder, Ending ending) {
    if (ending.hasFailure()) {
      failures
          .add(holder.site(), ending.getFailure())
          .map(believed -> ending.toBuilder().setFailure(believed).build())
          .ifPresent(onFailure);
    }
    if (ending.getLacksMemory()) {
      holdersLackingMemory.add(holder.site());
    }
    if (ending.hasFailure()
        || ending.hasOutdated()
        || ending.getLacksMemory()
        || ending.getSpent()) {
      put.dismiss(holder);
    }
  }

  /** Whether so many peers had too little memory for a role that they cannot all be lying. */
  boolean rolesLackedMemory() {
    return holdersLackingMemory.size() >= FailureReports.ENOUGH;
  }

  /** Asking again, as a refusal advises, would not help. */
  void failForLackOfMemory() {
    onFailure.accept(
        Ending.newBuilder()
            .setFailure(
                "the query needs more memory than its sites give to one question; ask for fewer"
                    + " columns, joins or groups, or split it into several")
            .build());
  }

  /** Takes the role from a holder whose report cannot be true, for the rest of the query. */
  void dismissLiar(Put<?, ?> put, Holder holder, String reason) {
    // A site that has just left the pact has no key here, so even its true reports fail.
    if (!job.context().overlay().roster().hasDeparted(holder.site())) {
      LoggerFactory.getLogger(RootContext.class)
          .warn(
              "event=dismissed site={} holder={} reason=\"{}\"",
              job.context().self(),
              holder.site(),
              reason);
      job.context().counters().add(Counter.LIARS_DISMISSED, 1);
    }
    put.dismiss(holder);
  }

  /** Whether an aggregator has said that the site's version cannot compute this plan. */
  boolean isOutdated(String site) {
    return outdated.contains(site);
  }

  /** Weighs the failures that an aggregator has heard from its sites, and notes the outdated. */
  void heard(AggregateReport report) {
    charges.add(report.getCharge().getSite(), report.getCharge().getShare());
    report.getMissingList().stream()
        .filter(missing -> missing.getReason() == MissingSite.Reason.OUTDATED)
        .forEach(missing -> outdated.add(missing.getSite()));
    failures
        .add(report.getFailuresList())
        .map(believed -> Ending.newBuilder().setFailure(believed).build())
        .ifPresent(onFailure);
  }
}
