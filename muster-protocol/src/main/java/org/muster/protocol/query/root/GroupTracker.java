package org.muster.protocol.query.root;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.muster.core.query.Audience;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.MissingSite;
import org.muster.core.query.MissingSite.Reason;
import org.muster.core.query.Snapshots;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.protocol.dht.Holder;
import org.muster.protocol.dht.Key;
import org.muster.protocol.dht.Put;
import org.muster.protocol.query.role.Context;
import org.muster.protocol.query.role.Counters.Counter;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.wire.AggregateReport;
import org.muster.protocol.query.wire.AggregateRequest;
import org.muster.protocol.query.wire.Assignment;
import org.muster.protocol.query.wire.Group;
import org.muster.protocol.query.wire.Groups;
import org.muster.protocol.query.wire.Overdue;
import org.muster.protocol.query.wire.Procedures;
import org.muster.protocol.query.wire.RoleKeys;
import org.muster.protocol.query.wire.Seal;

/**
 * The root's state for one group of sites, which is nearly always a whole cell. It keeps the
 * aggregator's role put at a live member, checks each report, and says whose seals to use.
 */
final class GroupTracker implements Role, Put.Listener<AggregateRequest, AggregateReport> {
  /** After so many aggregators, the rows are probably too many for any account. */
  private static final int MOST_SPENT = 4;

  private final RootContext rootContext;
  private final Job job;
  private final Group group;
  private final Key key;
  private final Put<AggregateRequest, AggregateReport> put;

  /** Also those of aggregators that are lost, whose rounds may still finish. */
  private final List<CheckTracker> checks = new ArrayList<>();

  private final Map<Holder, AggregatorAttempt> attempts = new LinkedHashMap<>();
  private final Set<String> outdated = new HashSet<>();

  /** The aggregators that may send no more rows for this asking site. */
  private final Set<String> spent = new HashSet<>();

  /** The members that resigned the role because they had not caught up. */
  private final Set<String> starting = new HashSet<>();

  private final Set<String> silenced = new LinkedHashSet<>();

  /** A liar could name a departed site in every seal, so each holder has that excuse once. */
  private final Set<String> excused = new HashSet<>();

  private Assignment assignment = Assignment.getDefaultInstance();

  private long appointedAt;
  private int splitBits;
  private boolean wantsMoreSites;

  GroupTracker(RootContext rootContext, Group group) {
    this.rootContext = rootContext;
    this.job = rootContext.job();
    this.group = group;
    this.key = RoleKeys.aggregator(job.query().getKey(), job.query().getCellBits(), group);
    this.put = rootContext.put(key, Procedures.AGGREGATE, this);
  }

  Group group() {
    return group;
  }

  /** Finds an aggregator if there is none, and lets go of a successor that is no longer needed. */
  void review() {
    put.review();
    // Such a peer holds the role only for want of a better, and would leave even the asker out.
    if (isLeftToStarvedPeers() && !hasServed()) {
      var _ = put.backUp();
    }
    boolean hasEarlier = false;
    for (AggregatorAttempt attempt : attempts.values()) {
      // An earlier aggregator is back, and this one has sealed nothing yet. A burst of load makes
      // many seem silent for a moment, and each of their cells would otherwise send its rows twice.
      if (hasEarlier && attempt.holder.isLive() && attempt.progress(assignment) == 0) {
        put.release(attempt.holder);
        attempt.checks.cancel();
      }
      hasEarlier |=
          attempt.holder.isLive()
              && !attempt.isStuck(assignment)
              && !isAsker(attempt)
              && !isStarved(attempt.holder.site());
    }
  }

  void reviewChecks() {
    List.copyOf(checks).forEach(CheckTracker::review);
  }

  /** Tells the aggregators where to push. */
  void assign(Assignment reducers) {
    if (reducers.getNumber() != assignment.getNumber()) {
      assignment = reducers;
      put.update();
    }
  }

  /** Tells the aggregators to go on asking the sites that were not ready. */
  void wantMoreSites() {
    if (!wantsMoreSites) {
      wantsMoreSites = true;
      put.update();
    }
  }

  /** The aggregator whose seals would cover most of the healthy sites, if there is any. */
  Optional<AggregatorAttempt> best() {
    return widestOf(
        attempts.values().stream()
            .filter(attempt -> !isSuperseded(attempt) && !isTooLate(attempt, assignment)),
        this::healthyIn);
  }

  /** The aggregator whose seals would make the widest manifest, if there is any. */
  Optional<AggregatorAttempt> widest() {
    return widestOf(attempts.values().stream(), AggregatorAttempt::covered);
  }

  private long healthyIn(AggregatorAttempt attempt) {
    return attempt.coveredSites().stream().filter(site -> !isStarved(site)).count();
  }

  private boolean isStarved(String site) {
    return job.context().health().isStarved(site);
  }

  /** A holder that has become starved since it was chosen is replaced only if it lags. */
  private boolean isLeftToStarvedPeers() {
    return put.isHeld()
        && attempts.values().stream()
            .filter(attempt -> attempt.holder.isLive())
            .allMatch(attempt -> attempt.wasStarved && isStarved(attempt.holder.site()));
  }

  /** Whether the reducers have all that an aggregator will give, so that a successor has no use. */
  @Override
  public boolean hasServed() {
    return !wantsMoreSites
        && best()
            .filter(attempt -> attempt.report.getComplete() && !isAsker(attempt))
            .filter(attempt -> attempt.progress(assignment) == AggregatorAttempt.DELIVERED)
            .filter(attempt -> !attempt.isStuck(assignment))
            .isPresent();
  }

  /**
   * Whether the group has no healthy peer to take the role, and has had as long as any slow site
   * gets. The time after that is for an aggregator's last steps, each of which may cost a stall.
   */
  private boolean hasStarvedTooLong() {
    return isLeftToStarvedPeers() && rootContext.isTimeToSeal();
  }

  /** Whether waiting for those seals would risk the answer for the sake of starved sites alone. */
  boolean isTooLate(AggregatorAttempt attempt, Assignment reducers) {
    return attempt.progress(reducers) == AggregatorAttempt.SEALED
        && hasStarvedTooLong()
        && attempt.covered() > 0
        && healthyIn(attempt) == 0;
  }

  private Optional<AggregatorAttempt> widestOf(
      Stream<AggregatorAttempt> candidates, ToLongFunction<AggregatorAttempt> width) {
    return candidates
        .filter(attempt -> attempt.isUsable(assignment))
        .max(
            Comparator.<AggregatorAttempt, Boolean>comparing(
                    attempt -> !attempt.isStuck(assignment))
                .thenComparingLong(width)
                .thenComparingInt(AggregatorAttempt::covered)
                .thenComparing(attempt -> attempt.report.getComplete())
                .thenComparingInt(attempt -> attempt.progress(assignment)));
  }

  /**
   * Whether the aggregator fell silent while it still awaited sites, and a successor has finished
   * with one of those. Its seals may cover more sites, but those have failed since, and the ones
   * that it awaited are healthy.
   */
  private boolean isSuperseded(AggregatorAttempt attempt) {
    return !attempt.holder.isLive()
        && !attempt.report.getComplete()
        && attempts.values().stream()
            .filter(other -> other.holder.isLive() && other.report.getComplete())
            .filter(other -> !other.isStuck(assignment) && !isAsker(other))
            .anyMatch(other -> !attempt.coveredSites().containsAll(other.coveredSites()));
  }

  /** Whether an aggregator may yet give more than the best has. */
  boolean isAwaited() {
    if (best().filter(attempt -> attempt.report.getComplete() && !isAsker(attempt)).isPresent()) {
      return false;
    }
    return put.isSeeking()
        || (attempts.values().stream().anyMatch(this::mayGiveMore) && !hasStarvedTooLong());
  }

  /** How many sites have just fallen silent, if the group awaits only those; otherwise 0. */
  int newlySilent() {
    return best()
        .filter(attempt -> !isAsker(attempt))
        .map(attempt -> Math.max(0, attempt.report.getNewlySilent()))
        .orElse(0);
  }

  /** Present if the group awaits only sites that have failed the last call. */
  Optional<Overdue> overdue() {
    return best()
        .filter(attempt -> !isAsker(attempt) && attempt.report.hasOverdue())
        .map(attempt -> attempt.report.getOverdue());
  }

  /** Tells the aggregator that a round has begun, if sites are still working for it in vain. */
  void goOnWith(AggregatorAttempt attempt) {
    boolean hasLateSites =
        attempt.report.getOverdue().getSites() > 0
            || (attempt.report.getComplete()
                && attempt.report.getMissingList().stream()
                    .anyMatch(site -> site.getReason() == Reason.LATE));
    if (hasLateSites && !attempt.isLeftBehind) {
      attempt.isLeftBehind = true;
      put.update();
    }
  }

  /** A silent aggregator may be the only one that its group can have. */
  private boolean mayGiveMore(AggregatorAttempt attempt) {
    return switch (attempt.holder.state()) {
      case LIVE -> !attempt.report.getComplete();
      case SILENT -> rootContext.mayBeBusy(attempt.holder.site());
      case ENDED -> false;
    };
  }

  /** Whether an aggregator has fallen silent, and none has come back since on a direct link. */
  boolean hasMetSilence() {
    return !silenced.isEmpty()
        && silenced.stream().noneMatch(job.context().health()::isLinkedDirectly);
  }

  /**
   * Whether the group's aggregator, or this peer if there is none, has not heard the member for
   * minutes.
   */
  boolean isLongSilent(String site) {
    return best()
        .map(attempt -> attempt.report.getLongSilentList().contains(site))
        .orElseGet(() -> job.context().health().isLongSilent(site));
  }

  /** How many running sites the group is waiting for, as far as the root can tell. */
  long lateSites() {
    if (!isHeld() || !isAwaited() || hasBeenStarting()) {
      return 0;
    }
    // An aggregator seals nothing until half of its sites have replied.
    Roster roster = job.context().overlay().roster();
    long bySeals =
        progress() > 0
            ? countLate(job.context(), best().orElseThrow().report.getMissingList())
            : Math.ceilDiv(Groups.members(group, roster, Audience.of(job.query())).size(), 2);
    return attempts.values().stream()
        .filter(attempt -> attempt.holder.isLive())
        .mapToLong(attempt -> attempt.report.getStillWorking())
        .filter(told -> told > 0)
        .reduce(bySeals, Math::min);
  }

  /** A starved site would be late however few queries there were, so it is not counted. */
  static long countLate(Context context, List<MissingSite> missing) {
    return missing.stream()
        .filter(site -> site.getReason() == Reason.LATE)
        .filter(site -> !context.health().isStarved(site.getSite()))
        .count();
  }

  /**
   * Whether the role has gone round sites that were starting, which no shorter queue would hasten.
   */
  private boolean hasBeenStarting() {
    return !starting.isEmpty();
  }

  /** Why a member of this group is missing, for as long as no report says so. */
  Reason reasonFor(String site) {
    if (outdated.contains(site)) {
      return Reason.OUTDATED;
    }
    if (starting.contains(site)) {
      return Reason.RECOVERING;
    }
    if (job.context().overlay().diskStalls().isStalled(site)) {
      return Reason.FAILED;
    }
    boolean isHeld =
        put.holders().stream().anyMatch(one -> one.isLive() && !starting.contains(one.site()));
    if (!isHeld && !spent.isEmpty()) {
      return Reason.DECLINED;
    }
    return isHeld && (isAwaited() || hasStarvedTooLong()) ? Reason.LATE : Reason.UNREACHABLE;
  }

  /** The parts into which its aggregator has asked for it to be divided; none if it has not. */
  List<Group> parts() {
    return splitBits == 0 ? List.of() : Groups.split(group, splitBits);
  }

  void dismiss(Holder holder, String reason) {
    forget(holder);
    rootContext.dismissLiar(put, holder, reason);
  }

  private void forget(Holder holder) {
    AggregatorAttempt attempt = attempts.remove(holder);
    if (attempt != null) {
      attempt.checks.cancel();
    }
  }

  void close() {
    put.cancel();
    checks.forEach(CheckTracker::cancel);
  }

  @Override
  public boolean isHeld() {
    return put.isHeld();
  }

  @Override
  public int progress() {
    return best().map(attempt -> attempt.progress(assignment)).orElse(0);
  }

  @Override
  public boolean mayAwaitSites() {
    return progress() == 0;
  }

  @Override
  public boolean isDone() {
    return hasServed();
  }

  @Override
  public long appointedAt() {
    return appointedAt;
  }

  @Override
  public List<String> workers() {
    return put.holders().stream().filter(Holder::isLive).map(Holder::site).toList();
  }

  @Override
  public boolean hasBackup() {
    return put.hasBackup();
  }

  @Override
  public boolean backUp() {
    List<AggregatorAttempt> earlier = List.copyOf(attempts.values());
    // The asking peer could cover only itself. Seals that are not delivered are worth more for as
    // long as there is time, since the fault may lie with a reducer, which will get a backup too.
    boolean found =
        (progress() == 0 || rootContext.isTimeToSeal()) ? put.backUp() : put.backUpAtAnother();
    if (found) {
      rootContext.noteStuck(Lists.transform(earlier, attempt -> attempt.holder.site()));
      earlier.forEach(attempt -> attempt.backedUpAt = attempt.progress(assignment));
    }
    return found;
  }

  @Override
  public AggregateRequest itemFor(Holder holder) {
    if (!attempts.containsKey(holder)) {
      attempts
          .values()
          .removeIf(old -> old.holder.state() == Holder.State.ENDED && !old.isUsable(assignment));
      checks.add(new CheckTracker(rootContext, holder, key.slot(), new Checked(holder)));
      attempts.put(
          holder, new AggregatorAttempt(holder, checks.getLast(), isStarved(holder.site())));
      appointedAt = holder.since();
      job.context().counters().add(Counter.AGGREGATOR_FAILOVERS, put.appointed() > 1 ? 1 : 0);
    }
    AggregatorAttempt attempt = requireNonNull(attempts.get(holder));
    CheckTracker checked = attempt.checks;
    return rootContext
        .forAggregator(holder)
        .setGroup(group)
        .addAllCheckers(checked.checkers())
        .setFirstChecker(checked.firstChecker())
        .setAssignment(assignment)
        .setWantsMoreSites(wantsMoreSites)
        .setGoesOn(attempt.isLeftBehind)
        .build();
  }

  /**
   * Checks a report. If it names members that this peer has not heard of, or that have departed and
   * may have been admitted again, their signed records are first fetched from its sender.
   */
  @Override
  public void reported(Holder holder, AggregateReport report) {
    AggregatorAttempt attempt = requireNonNull(attempts.get(holder));
    boolean isLearning = attempt.unchecked != null;
    attempt.unchecked = report;
    if (isLearning) {
      return;
    }
    job.learnEnclosed(holder.site(), report.getNewcomersList(), () -> learnOrCheck(attempt));
  }

  private void learnOrCheck(AggregatorAttempt attempt) {
    Roster roster = job.context().overlay().roster();
    AggregateReport report = requireNonNull(attempt.unchecked);
    List<String> doubtful = namesIn(report).filter(site -> roster.find(site).isEmpty()).toList();
    if (doubtful.isEmpty() || Objects.equals(report, attempt.lookedUp)) {
      check(attempt);
      job.reviewSoon();
      return;
    }
    job.learnFrom(
        attempt.holder.site(),
        learnt -> {
          Roster now = job.context().overlay().roster();
          if (doubtful.stream()
              .allMatch(site -> learnt ? now.knows(site) : now.find(site).isPresent())) {
            // The sender may have learned more by the time of a later report.
            attempt.lookedUp = report;
            learnOrCheck(attempt);
          } else {
            attempt.unchecked = null;
            put.decline(attempt.holder);
          }
        });
  }

  @Override
  public void replied(Holder holder, AggregateReport reply) {
    if (reply.getEnding().hasOutdated()) {
      outdated.add(holder.site());
    } else if (reply.getEnding().getStarting()) {
      starting.add(holder.site());
    }
    rootContext.ended(put, holder, reply.getEnding());
    if (reply.getEnding().getSpent() && spent.add(holder.site()) && spent.size() >= MOST_SPENT) {
      // Every site would otherwise send its rows to each of its mates in turn.
      Groups.members(group, job.context().overlay().roster(), Audience.of(job.query()))
          .forEach(put::exclude);
    }
  }

  @Override
  public long patienceWith(Holder holder) {
    return rootContext.patienceWithAStallOf(holder);
  }

  @Override
  public void changed() {
    put.holders().stream()
        .filter(holder -> !holder.isLive())
        .forEach(holder -> silenced.add(holder.site()));

    job.reviewSoon();
  }

  /**
   * Whether the aggregator is the asking peer. It can then cover only itself, because the other
   * sites give it no rows.
   */
  private boolean isAsker(AggregatorAttempt attempt) {
    return attempt.holder.site().equals(job.query().getAskingSite());
  }

  private void check(AggregatorAttempt attempt) {
    AggregateReport report = requireNonNull(attempt.unchecked);
    attempt.unchecked = null;
    if (!isSound(attempt, report)) {
      dismiss(attempt.holder, "it reported seals or sites that it may not");
    } else {
      attempt.report = report;
      report.getSealsList().stream()
          .filter(Seal::hasStep)
          .forEach(seal -> attempt.checks.expect(seal.getStep(), seal.getCoveredList()));
      int bitsLeft = Groups.bitsLeft(group, job.query().getCellBits());
      splitBits = Math.max(splitBits, Math.min(report.getSplitBits(), bitsLeft));
      rootContext.heard(report);
    }
  }

  private static Stream<String> namesIn(AggregateReport report) {
    return Stream.concat(sitesOf(report), report.getOtherMembersList().stream());
  }

  /** Whether the report says only what this group's aggregator may, and takes back no seal. */
  private boolean isSound(AggregatorAttempt attempt, AggregateReport report) {
    List<Seal> before = attempt.report.getSealsList();
    Set<Long> ids = new HashSet<>();
    for (int place = 0; place < report.getSealsCount(); place++) {
      Seal seal = report.getSeals(place);
      Seal old = place < before.size() ? before.get(place) : null;
      boolean isSame =
          old != null
              && old.getId() == seal.getId()
              && old.getCoveredList().equals(seal.getCoveredList());
      boolean isNew =
          old == null
              && seal.getCoveredCount() > 0
              && seal.getCoveredList().stream()
                  .allMatch(site -> Snapshots.isAcceptable(site, job.query()));
      boolean isSigned =
          !seal.hasStep()
              || (old != null
                  && old.getStep().equals(seal.getStep())
                  && old.getLayout().equals(seal.getLayout()))
              || job.context().attestations().isSignedBy(attempt.holder.site(), job.query(), seal);
      if (!ids.add(seal.getId()) || !(isSame || isNew) || !isSigned) {
        return false;
      }
    }
    Set<String> named = new HashSet<>();
    Audience audience = Audience.of(job.query());
    Roster roster = job.context().overlay().roster();
    return report.getSealsCount() >= before.size()
        && sitesOf(report)
            .allMatch(
                site ->
                    named.add(site)
                        && !audience.excludes(site, roster)
                        && Groups.contains(group, Member.idOf(site)));
  }

  private static Stream<String> sitesOf(AggregateReport report) {
    return Stream.concat(
        report.getSealsList().stream()
            .flatMap(seal -> seal.getCoveredList().stream())
            .map(CoveredSite::getSite),
        report.getMissingList().stream().map(MissingSite::getSite));
  }

  /** Does what the checks of one aggregator demand. */
  private final class Checked implements CheckTracker.Listener {
    private final Holder holder;

    Checked(Holder holder) {
      this.holder = holder;
    }

    @Override
    public void checkersChanged() {
      put.update();
    }

    @Override
    public boolean backUp() {
      return holder.isLive() && GroupTracker.this.backUp();
    }

    @Override
    public boolean hasBackup() {
      return put.hasBackup();
    }

    @Override
    public void overruled(boolean isProvedWrong) {
      Roster roster = job.context().overlay().roster();
      AggregatorAttempt attempt = attempts.get(holder);
      forget(holder);
      if (!isProvedWrong
          && attempt != null
          && attempt.coveredSites().stream().anyMatch(roster::hasDeparted)
          && excused.add(holder.site())) {
        // Checkers have no key of a site that has just left. The next attempt will not ask it.
        put.decline(holder);
      } else {
        rootContext.overrule(put, holder, isProvedWrong);
      }
    }
  }
}
