package org.muster.protocol.query.root;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.muster.core.attestation.CheckedSteps;
import org.muster.core.query.Audience;
import org.muster.core.query.Bundle;
import org.muster.core.query.Chain;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Layout;
import org.muster.core.query.Manifest;
import org.muster.core.query.Outcome;
import org.muster.core.query.Progress;
import org.muster.core.query.Query;
import org.muster.core.query.Standing;
import org.muster.core.query.Standing.Awaited;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.query.engine.Archive;
import org.muster.protocol.query.role.Context;
import org.muster.protocol.query.role.Counters.Counter;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.wire.Assignment;
import org.muster.protocol.query.wire.Charges;
import org.muster.protocol.query.wire.Ending;
import org.muster.protocol.query.wire.FewSites;
import org.muster.protocol.query.wire.Groups;
import org.muster.protocol.query.wire.Overdue;
import org.muster.protocol.query.wire.QueryResult;
import org.muster.protocol.query.wire.RootReport;
import org.muster.protocol.query.wire.RunRequest;
import org.muster.protocol.query.wire.Seal;
import org.muster.protocol.scheduling.Patience;
import org.muster.protocol.scheduling.Timetable;

/**
 * Leads one attempt at a query. It has every cell collected, fixes the layout from the first seals,
 * chooses the manifest when the last are in, and runs rounds over it until one finishes.
 */
final class Root implements Cancellable {
  private static final String UNCHECKED =
      "Too few other members could check every step. Address more sites, or ask again when they are back.";

  private enum State {
    /** Too few sites are sealed to tell how many reducers the query needs. */
    SAMPLING,
    /** Seals are flowing to the reducers, and the manifest is still open. */
    COLLECTING,
    /** A round is under way. If one of its peers is lost, the root is collecting again. */
    REDUCING,
    /** A round has finished, and its answer is being written out for the asking peer. */
    PACKING
  }

  /** How often roles that have no holder are offered again. */
  private static final long REVIEW_GAP_MILLIS = 250;

  /** The layout is fixed once this share of the members is sealed. */
  private static final double SAMPLE = 1 / 8.0;

  /**
   * How long a split group's old aggregator is kept, so that its sites go on computing until the
   * new aggregators have asked.
   */
  private static final long HANDOVER_MILLIS = 1_500;

  /**
   * The root resigns when this share of the other cells is silent, since it is then probably the
   * one that is cut off.
   */
  private static final double CUT_OFF_SHARE = 0.75;

  /** Packing may always take this long before the root asks for a backup. */
  private static final long SHORTEST_PACKING_MILLIS = 2_000;

  /**
   * So many of the sites are only a few. A large pact always has a slow machine, and sites that
   * have just started, so their lateness shows no overload, and a pass may go on without them.
   */
  private static final double FEW_SHARE = 0.05;

  /** If more sites than this have long queues, a slower pace would keep them in the answers. */
  private static final double VERY_FEW_SHARE = 0.01;

  private final Context context;
  private final Archive archive;
  private final Query query;
  private final Job job;
  private final RootContext rootContext;
  private final Consumer<RootReport> report;
  private final long startedAt;

  private final boolean mayResign;
  private final List<Long> askersRoster;
  private final List<GroupTracker> groups = new ArrayList<>();
  private final Speculation forAggregators;
  private final Speculation forReducers;
  private final VanishedSites vanished;
  private final SlowPassLog log;
  private State state = State.SAMPLING;
  private Assignment assignment = Assignment.getDefaultInstance();
  private @Nullable Shuffle shuffle;
  private @Nullable Choice answered;

  private long packingOverdueAt = Long.MAX_VALUE;
  private Standing told = Standing.getDefaultInstance();
  private @Nullable Awaited afterCollecting;
  private boolean wantsBackup;
  private boolean hasToldWhoIsReached;
  private boolean ended;

  /**
   * @param report gets the result, and before that any news for the asking peer
   */
  Root(
      Context context,
      Archive archive,
      Query query,
      RunRequest request,
      Charges charges,
      Consumer<RootReport> report) {
    this.context = context;
    this.archive = archive;
    this.query = query;
    this.report = report;
    this.startedAt = context.loop().now();
    this.job = new Job(context, query, this::review, this::fail);
    job.own(context.lists().hold(query, query.getAskingSite()));
    Timetable timetable =
        Timetable.of(job.now(), request.getRemainingMillis(), query.getCellBits());
    this.rootContext = new RootContext(job, request, timetable, charges, this::fail);

    this.mayResign = request.getMayResign();
    this.askersRoster = request.getRosterSummaryList();
    this.forAggregators = new Speculation(rootContext, timetable.replyBy());
    this.log = new SlowPassLog(job);
    this.vanished = new VanishedSites(job);
    this.forReducers = new Speculation(rootContext, timetable.replyBy());
  }

  void start() {
    context.counters().add(Counter.QUERIES_ROOTED, 1);
    job.trace().mark("led");
    job.gatherEventsWhile(() -> true);
    job.own(context.health().limitTimeouts(Patience.forSignOfLifeMillis(query)));
    for (int cell = 0; cell < 1 << query.getCellBits(); cell++) {
      groups.add(new GroupTracker(rootContext, Groups.of(query.getCellBits(), cell)));
    }
    if (!Layouts.needSizes(query.getPlan())) {
      useLayout(layoutFor(List.of()));
    }
    job.reviewSoon();
  }

  Progress progress() {
    return newestChoice().progress();
  }

  boolean hasEnded() {
    return ended;
  }

  @Override
  public void cancel() {
    ended = true;
    job.cancel();
  }

  private void review() {
    job.reviewAt(job.now() + REVIEW_GAP_MILLIS);
    if (job.hasReached(rootContext.timetable().replyBy())) {
      runOutOfTime();
    } else if (state != State.PACKING) {
      reviewChecks();
      Optional<RoundTracker.Result> result = shuffle == null ? Optional.empty() : shuffle.result();
      if (result.isPresent()) {
        pack(result.get());
      } else if (mayResign && isCutOff()) {
        finish(new RootReport.Resigned(false));
      } else {
        lead();
      }
    }
    if (!ended) {
      reportNews();
    }
  }

  private void reviewChecks() {
    groups.forEach(GroupTracker::reviewChecks);
    if (shuffle != null) {
      shuffle.reviewChecks();
    }
  }

  /**
   * Asks for a backup if packing is overdue, since no other role could take that over. When time
   * gets short it also says who has been reached, in case its refusal does not arrive.
   */
  private void reportNews() {
    boolean isStuck = !wantsBackup && job.hasReached(packingOverdueAt);
    boolean isTimeShort =
        !hasToldWhoIsReached && job.hasReached(rootContext.timetable().chooseBy());
    // The line lets another question in once this one's sites have done their part.
    Standing standing =
        afterCollecting == null
                && job.now() - startedAt
                    < Patience.beforeNewsMillis(rootContext.timetable().replyBy() - startedAt)
                && (shareOf(offers()) < 0.5 || awaited() == Awaited.MANY_SITES)
            ? told
            : Standing.newBuilder()
                .setAwaited(awaited())
                .setPrecedence(query.getPrecedence())
                .build();
    if (isStuck || isTimeShort || !standing.equals(told) || rootContext.charges().areNews()) {
      wantsBackup |= isStuck;
      hasToldWhoIsReached |= isTimeShort;
      told = standing;
      Optional<Outcome.Refusal> reached =
          wantsBackup || hasToldWhoIsReached ? Optional.of(reached()) : Optional.empty();
      report.accept(new RootReport.Running(reached, wantsBackup, standing));
    }
  }

  private Awaited awaited() {
    if (afterCollecting != null) {
      return afterCollecting;
    }
    if (state == State.REDUCING || state == State.PACKING) {
      return Awaited.NO_SITES;
    }
    long late = groups.stream().mapToLong(GroupTracker::lateSites).sum();
    return late <= Math.max(1, FEW_SHARE * context.addressed(query).size())
        ? Awaited.FEW_SITES
        : Awaited.MANY_SITES;
  }

  private Outcome.Refusal reached() {
    return newestChoice().refusal("").refusal();
  }

  private Choice newestChoice() {
    return answered == null ? choose() : answered;
  }

  /**
   * Takes the steps that are due: splits groups, fixes the layout, replaces lost reducers and
   * aggregators, and chooses a manifest unless a round is under way.
   */
  private void lead() {
    splitGroups();
    if (state == State.SAMPLING && shareOf(offers()) >= SAMPLE) {
      useLayout(layoutFor(offers()));
    }
    List<Choice.Offer> widest = offers(GroupTracker::widest);
    if (outgrowLayout(widest)) {
      useLayout(layoutFor(widest));
    }
    if (shuffle != null) {
      assignment = shuffle.review();
      state = shuffle.isUnderWay() ? State.REDUCING : State.COLLECTING;
    }
    for (GroupTracker group : groups) {
      group.assign(assignment);
      group.review();
    }
    forAggregators.review(
        groups, shuffle == null ? AggregatorAttempt.SEALED : AggregatorAttempt.DELIVERED);
    if (state != State.REDUCING && (awaitsOnlyAFewSites() || isTimeToChoose())) {
      decide(choose());
    }
  }

  /** Whether to go on without the cells that have not sealed. */
  private boolean isTimeToChoose() {
    return job.hasReached(rootContext.timetable().chooseBy())
        && (!context.admission().wasQueueLongSince(startedAt)
            || job.hasReached(rootContext.timetable().lastSealBy()));
  }

  private boolean awaitsOnlyAFewSites() {
    long silent = 0;
    long overdue = 0;
    long queuing = 0;
    for (GroupTracker group : groups) {
      if (group.isAwaited()) {
        Optional<Overdue> called = group.overdue();
        if (called.isPresent()) {
          overdue += Math.max(0, called.get().getSites());
          queuing += Math.max(0, called.get().getQueuing());
        } else if (group.newlySilent() > 0) {
          silent += group.newlySilent();
        } else {
          log.awaits(group);
          return false;
        }
      }
    }
    int addressed = context.addressed(query).size();
    long replyBy = rootContext.timetable().replyBy();
    return silent <= FewSites.among(sitesOf(offers()))
        && overdue <= FEW_SHARE * addressed
        && (queuing <= VERY_FEW_SHARE * addressed
            || (context.loads().areProcessorsFull()
                && job.hasReached(Patience.forQueuingSitesUntil(query, replyBy))));
  }

  /** Starts a round over the choice, refuses the query, or goes on waiting for more sites. */
  private void decide(Choice choice) {
    Optional<String> objection = choice.objection(query.getTerms());
    if (job.now() >= rootContext.timetable().queuedUntil()
        && GroupTracker.countLate(context, choice.manifest().getMissingList())
            > FEW_SHARE * context.addressed(query).size()) {
      afterCollecting = Awaited.LATE_SITES_NO_LONGER;
    } else if (objection.isPresent()
        && groups.stream()
            .allMatch(group -> group.overdue().filter(late -> late.getSites() > 0).isEmpty())) {
      afterCollecting = Awaited.ONLY_ABSENT_SITES;
    }
    if (objection.isPresent()) {
      groups.forEach(GroupTracker::wantMoreSites);
      if (job.hasReached(rootContext.timetable().coverBy())
          || choice.isHopeless(query.getTerms())) {
        refuse(choice, objection.get());
      } else {
        vanished
            .whyHopeless(choice, site -> groupOf(Member.idOf(site)).isLongSilent(site))
            .ifPresent(why -> finish(choice.refusal(objection.get() + " " + why)));
      }
    } else {
      Layout wanted = layoutFor(choice.offers());
      if (shuffle == null
          || outgrowLayout(choice.offers())
          || (!shuffle.hasBegun()
              && wanted.getPartitions()
                  >= Layouts.MOST_UNDERESTIMATE * shuffle.layout().getPartitions())) {
        useLayout(wanted);
        job.reviewSoon();
      } else {
        shuffle.run(choice);
        choice.offers().forEach(offer -> offer.group().goOnWith(offer.attempt()));
        log.roundStarted();
        job.trace().mark("chosen");
        state = shuffle.isUnderWay() ? State.REDUCING : State.COLLECTING;
      }
    }
  }

  private void splitGroups() {
    for (GroupTracker group : List.copyOf(groups)) {
      if (!group.parts().isEmpty()) {
        context.counters().add(Counter.GROUPS_SPLIT, 1);
        groups.remove(group);
        job.own(context.loop().schedule(HANDOVER_MILLIS, group::close));
        group.parts().forEach(part -> groups.add(new GroupTracker(rootContext, part)));
      }
    }
  }

  /** Whether an aggregator will keep a seal back until there are more reducers. */
  private boolean outgrowLayout(List<Choice.Offer> offers) {
    int partitions = shuffle == null ? Integer.MAX_VALUE : shuffle.layout().getPartitions();
    return offers.stream()
        .flatMap(offer -> offer.report().getSealsList().stream())
        .anyMatch(seal -> Layouts.fewestPartitions(query, seal.getSizes()) > partitions);
  }

  private void useLayout(Layout layout) {
    if (shuffle != null) {
      shuffle.close();
    }
    rootContext.leaveTimeFor(layout.getPartitions());
    shuffle = new Shuffle(rootContext, forReducers, layout, assignment);
    state = State.COLLECTING;
  }

  private Layout layoutFor(List<Choice.Offer> offers) {
    List<Bundle> sizes =
        offers.stream()
            .flatMap(offer -> offer.report().getSealsList().stream())
            .map(Seal::getSizes)
            .toList();
    int members = context.addressed(query).size();
    double share = Math.max(shareOf(offers), SAMPLE);
    return Layouts.choose(query.getPlan(), sizes, share, 1 << query.getCellBits(), members);
  }

  private double shareOf(List<Choice.Offer> offers) {
    return (double) sitesOf(offers) / context.addressed(query).size();
  }

  private static int sitesOf(List<Choice.Offer> offers) {
    return offers.stream().mapToInt(offer -> offer.attempt().covered()).sum();
  }

  private List<Choice.Offer> offers() {
    return offers(GroupTracker::best);
  }

  private List<Choice.Offer> offers(Function<GroupTracker, Optional<AggregatorAttempt>> pick) {
    return groups.stream()
        .flatMap(
            group ->
                pick.apply(group).map(one -> new Choice.Offer(group, one, one.report)).stream())
        .toList();
  }

  /** Prefers the healthy sites, unless the terms can be met only with some that have failed. */
  private Choice choose() {
    Choice best = choiceOf(offers());
    if (best.objection(query.getTerms()).isEmpty()) {
      return best;
    }
    Choice widest = choiceOf(offers(GroupTracker::widest));
    return widest.objection(query.getTerms()).isEmpty() ? widest : best;
  }

  private Choice choiceOf(List<Choice.Offer> offers) {
    return Choice.of(
        context.overlay().roster(),
        Audience.of(query),
        offers,
        member -> groupOf(member.id()).reasonFor(member.site()));
  }

  private GroupTracker groupOf(long id) {
    return groups.stream()
        .filter(group -> Groups.contains(group.group(), id))
        .findFirst()
        .orElseThrow();
  }

  private boolean isCutOff() {
    long silent = groups.stream().filter(GroupTracker::hasMetSilence).count();
    return silent > 2 && silent >= CUT_OFF_SHARE * (groupsAsked() - 1);
  }

  private long groupsAsked() {
    Audience audience = Audience.of(query);
    Roster roster = context.overlay().roster();
    return groups.stream()
        .filter(
            group -> audience.isAll() || !Groups.members(group.group(), roster, audience).isEmpty())
        .count();
  }

  private void pack(RoundTracker.Result result) {
    Choice choice = result.choice();
    checkState(choice.objection(query.getTerms()).isEmpty(), "The manifest breaks the terms");
    checkState(
        result.seals().stream().mapToInt(Seal::getCoveredCount).sum()
            == choice.manifest().getCoveredCount(),
        "The seals do not cover each site of the manifest once");
    state = State.PACKING;
    job.trace().mark("checked");
    answered = choice;
    // A backup would need as long again to get this far.
    packingOverdueAt = job.now() + Math.max(SHORTEST_PACKING_MILLIS, job.now() - startedAt);
    groups.forEach(GroupTracker::close);
    requireNonNull(shuffle).close();
    ByteString rows = Analysis.rows(query.getPlan(), result);
    // The rows, and their ciphertext as it grows.
    job.own(context.transfers().results().charge(2L * rows.size()));
    Manifest manifest =
        context
            .attestations()
            .attested(query, choice.manifest(), result.seals(), result.steps(), rows);
    if (!query.getScout()
        && !rootContext.confirmations().bearOut(manifest, context.appointments())) {
      // Checkers have gone since their sites were sealed, and another root would do without them.
      finish(
          CheckedSteps.of(manifest).areAll() && mayResign
              ? new RootReport.Resigned(false)
              : refusalForLackOfCheckers(choice));
      return;
    }
    Roster roster = context.overlay().roster();
    Outcome.Refusal reached = reached();
    var newcomers = roster.enclosuresFor(roster.namesBeyond(askersRoster));
    Chain chain = result.chain();
    job.own(
        archive.pack(
            query,
            manifest,
            rows,
            answer -> finish(new QueryResult.Answered(answer, reached, newcomers, chain))));
  }

  /** If the asker could have done the checks, it is told whose rows it would have to be shown. */
  private QueryResult.Refused refusalForLackOfCheckers(Choice choice) {
    List<String> others =
        choice.manifest().getCoveredList().stream()
            .map(CoveredSite::getSite)
            .filter(site -> !site.equals(query.getAskingSite()))
            .toList();
    Outcome.Refusal.Builder refusal = choice.refusal(UNCHECKED).refusal().toBuilder();
    if (others.size() <= 1) {
      refusal.setOnlyOtherSite(others.isEmpty() ? context.self() : others.getFirst());
    }
    return new QueryResult.Refused(refusal.build());
  }

  private void runOutOfTime() {
    Choice choice = newestChoice();
    refuse(
        choice,
        choice
            .objection(query.getTerms())
            .orElse("The query could not be finished by the deadline."));
  }

  private void refuse(Choice choice, String why) {
    if (choice.lacksMemory(query.getTerms()) || rootContext.rolesLackedMemory()) {
      rootContext.failForLackOfMemory();
    } else {
      finish(choice.refusal(why));
    }
  }

  private void fail(Ending ending) {
    finish(new QueryResult.Failed(ending.getFailure(), ending.getCause()));
  }

  private void finish(RootReport last) {
    if (!ended) {
      cancel();
      report.accept(last);
      log.ended(Optional.ofNullable(shuffle));
    }
  }
}
