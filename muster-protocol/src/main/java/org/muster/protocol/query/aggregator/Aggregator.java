package org.muster.protocol.query.aggregator;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.muster.core.execution.Merged;
import org.muster.core.execution.Submission;
import org.muster.core.query.Bundle;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.query.Receipt;
import org.muster.core.roster.Member;
import org.muster.protocol.overlay.SessionResponder;
import org.muster.protocol.query.exchange.BlockStore;
import org.muster.protocol.query.role.Context;
import org.muster.protocol.query.role.Counters.Counter;
import org.muster.protocol.query.role.Efforts;
import org.muster.protocol.query.role.Exhibits;
import org.muster.protocol.query.role.HeldRoles;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.wire.AggregateReport;
import org.muster.protocol.query.wire.AggregateRequest;
import org.muster.protocol.query.wire.Assignment;
import org.muster.protocol.query.wire.Effort;
import org.muster.protocol.query.wire.Ending;
import org.muster.protocol.query.wire.Groups;
import org.muster.protocol.query.wire.Overdue;
import org.muster.protocol.query.wire.Topology;
import org.muster.protocol.scheduling.Patience;
import org.muster.protocol.scheduling.Timetable;
import org.slf4j.LoggerFactory;

/**
 * Collects the contributions of one group of sites, which is nearly always a whole cell.
 *
 * <p>It merges what has arrived into a seal, and pushes the seal's partitions to the reducers
 * without waiting for the manifest. Sites that come later make further seals, so nothing is merged
 * twice, and the bulk of the rows is on its way while a slow or stalled site is still awaited.
 */
public final class Aggregator implements BlockStore.Listener {
  private enum State {
    /** It is waiting for sites. Its report is complete whenever every live site is sealed. */
    COLLECTING,
    /** It has stopped waiting. Its report is complete once what had arrived by then is sealed. */
    CLOSED,
    /** It has asked the root to divide the group, and does no more. */
    SPLITTING
  }

  /**
   * The least time that sites are given, even if the aggregator is appointed after the time to seal
   * has passed.
   */
  private static final long SHORTEST_COLLECTION_MILLIS = 600;

  /** The shortest pause in arrivals after which what has come is sealed without the rest. */
  private static final long SHORTEST_PAUSE_MILLIS = 150;

  private final Context context;
  private final Job job;
  private final SessionResponder<AggregateRequest, AggregateReport> root;
  private final BlockStore store;
  private final ContributionTracker sites;
  private final Exhibits exhibits;
  private final FurtherReaders furtherReaders;
  private final long startedAt;
  private final long allowedMillis;
  private final long appointedAt;
  private final LastCall lastCall;
  private final List<SealedRows> seals = new ArrayList<>();
  private final List<Effort> efforts = new ArrayList<>();
  private State state = State.COLLECTING;
  private Assignment assignment = Assignment.getDefaultInstance();

  private boolean merging;
  private boolean rootWantsMoreSites;
  private boolean rootGoesOn;
  private Optional<Overdue> overdue = Optional.empty();
  private long queuedUntil;
  private long lastMergeAt;

  /** How many contributions have been merged or rejected. */
  private int settled;

  /**
   * Once it is closed, or its last sites are overdue: how many contributions had arrived by then.
   */
  private int owed;

  private AggregateReport lastReport = AggregateReport.getDefaultInstance();

  private Aggregator(
      Context context,
      Query query,
      AggregateRequest request,
      SessionResponder<AggregateRequest, AggregateReport> root) {
    this.context = context;
    this.root = root;
    this.job = new Job(context, query, this::review, ending -> root.reply(ended(ending)));
    this.startedAt = job.now();
    this.lastMergeAt = startedAt;
    this.allowedMillis =
        Math.clamp(
            request.getSealWithinMillis() - root.ageMillis(),
            SHORTEST_COLLECTION_MILLIS,
            Timetable.LONGEST_MILLIS);
    this.appointedAt = startedAt - root.ageMillis();
    long storeNumber = context.loop().random().nextLong();
    this.store = job.own(context.transfers().open(context.self(), storeNumber, query, this));
    this.exhibits = new Exhibits(job, root.caller(), store);
    this.furtherReaders = new FurtherReaders(job, request);
    this.sites =
        job.own(
            new ContributionTracker(job, request, store, storeNumber, startedAt + allowedMillis));
    this.lastCall =
        new LastCall(
            job, sites, appointedAt + Timetable.longestWork(query) - request.getSpentMillis());
  }

  /** Takes up the role that a root offers, or tells the root why not. */
  public static void take(
      Context context,
      HeldRoles held,
      AggregateRequest request,
      SessionResponder<AggregateRequest, AggregateReport> root) {
    Optional<Query> query =
        held.admit(request.getQuery(), request.getAppointment(), root, Aggregator::ended);
    if (query.isEmpty()) {
      return;
    }
    if (!Groups.liesInCellOf(request.getGroup(), context.self(), query.get().getCellBits())) {
      root.reply(ended(HeldRoles.UNABLE));
      return;
    }
    Query placed = Precedence.assign(query.get(), request.getPrecedence());
    Aggregator aggregator = new Aggregator(context, placed, request, root);
    context.counters().add(Counter.CELLS_COLLECTED, 1);
    aggregator.job.trace().mark("appointed");
    aggregator.job.gatherEventsWhile(
        () -> aggregator.state == State.COLLECTING && !aggregator.sites.awaited().isEmpty());
    root.onUpdate(aggregator::instructed);
    aggregator.instructed(request);
    held.start(aggregator.job, root, request.getSpentMillis());
  }

  @Override
  public boolean accepts(String sender) {
    return sites.hasCredit(sender);
  }

  @Override
  public boolean admitsSmallBlock(String sender) {
    return sites.admitsSmallBlock(sender);
  }

  @Override
  public void changed() {
    job.reviewSoon();
  }

  @Override
  public void failed(String message) {
    job.resign(message);
  }

  private void instructed(AggregateRequest request) {
    queuedUntil =
        appointedAt + Math.clamp(request.getWantedWithinMillis(), 0, Timetable.LONGEST_MILLIS);
    rootWantsMoreSites = request.getWantsMoreSites();
    rootGoesOn = request.getGoesOn();
    exhibits.showTo(request.getCheckersList());
    Assignment given = request.getAssignment();
    int partitions = given.getLayout().getPartitions();
    if (partitions == given.getReducersCount()
        && partitions > 0
        && partitions <= Topology.MOST_PARTITIONS
        && given.getReducersList().stream()
            .noneMatch(
                reducer -> context.appointments().isBarred(reducer.getSite(), job.query()))) {
      assignment = given;
    }

    job.reviewSoon();
  }

  private void review() {
    if (state == State.SPLITTING) {
      return;
    }
    collect();
    if (state != State.SPLITTING) {
      seals.forEach(seal -> seal.advance(assignment));
      exhibits.advance(
          () -> Lists.transform(sites.unrejected(), ContributionTracker.Arrival::name));
      furtherReaders.tell(exhibits.readers(), sites::unrejected);
      report();
    }
  }

  private void collect() {
    sites.askTheRest(rootWantsMoreSites);
    if (rootGoesOn && !rootWantsMoreSites) {
      sites.dismissTheAwaited();
    }
    sites.noteStalledDisks();
    int splitBits = sites.giveCredit();
    if (splitBits > 0) {
      // The requests stay open, so the sites go on computing for the new aggregators.
      state = State.SPLITTING;
      // A report that took back a seal would be a lie.
      root.report(lastReport.toBuilder().setSplitBits(splitBits).build());
      return;
    }
    List<String> awaited = sites.awaited();
    if (state == State.COLLECTING && shouldStopWaiting()) {
      state = State.CLOSED;
      owed = sites.contributed();
    }
    boolean wereOverdue = overdue.isPresent();
    overdue = state == State.COLLECTING ? lastCall.review() : Optional.empty();
    if (overdue.isPresent() && !wereOverdue) {
      owed = sites.contributed();
    }
    List<ContributionTracker.Arrival> arrivals = sites.arrivals();
    if (!merging && !arrivals.isEmpty() && shouldMerge(arrivals, awaited.size())) {
      merge(firstSealOf(arrivals));
    }
  }

  private boolean shouldStopWaiting() {
    // The root needs every cell to be complete at once. In a large pact sites come back all the
    // time, so that moment would never come if each of them made its cell wait again.
    return sites.lacksOnlyAbsentSites()
        || (job.hasReached(startedAt + allowedMillis)
            && (!context.admission().wasQueueLongSince(startedAt) || job.hasReached(queuedUntil)));
  }

  /**
   * Each seal costs a block for every reducer, so contributions are merged only when no more are to
   * come, when they take much room, or when most are here and the rest lag.
   */
  private boolean shouldMerge(List<ContributionTracker.Arrival> arrivals, int awaited) {
    long bytes = arrivals.stream().mapToLong(ContributionTracker.Arrival::bytes).sum();
    if (awaited == 0 || settled < owed || bytes >= context.transfers().limits().sealBytes()) {
      return true;
    }
    if (state == State.CLOSED || overdue.isPresent()) {
      return job.hasReached(lastMergeAt + SHORTEST_COLLECTION_MILLIS);
    }
    if (sites.contributed() < awaited) {
      return false;
    }
    long last = sites.lastArrivalAt();
    boolean hasPaused =
        job.hasReached(last + Math.max(SHORTEST_PAUSE_MILLIS, (last - startedAt) / 2));
    boolean isBulk = 2 * arrivals.size() > settled;
    // A large merge that began at the ceiling would end too late, and the whole group be missing.
    if (job.hasReached(startedAt + allowedMillis / 2)) {
      return hasPaused || isBulk;
    }
    // In a queue the sites come one by one, and processors are too short for a seal at each pause.
    return hasPaused
        && (!context.admission().wasQueueLongSince(startedAt)
            || (isBulk && lastCall.areLast(awaited)));
  }

  /**
   * The arrivals for the next merge: about {@code sealBytes} of them, which the engine can merge in
   * memory. A larger merge would be many times slower.
   */
  private List<ContributionTracker.Arrival> firstSealOf(
      List<ContributionTracker.Arrival> arrivals) {
    long room = context.transfers().limits().sealBytes();
    int count = 0;
    while (count < arrivals.size() && room > 0) {
      room -= arrivals.get(count++).bytes();
    }
    return arrivals.subList(0, count);
  }

  private void merge(List<ContributionTracker.Arrival> arrivals) {
    merging = true;
    job.trace().mark("merging");
    lastMergeAt = job.now();
    List<Submission> submissions = new ArrayList<>();
    for (ContributionTracker.Arrival arrival : arrivals) {
      sites.take(arrival);
      Member site = arrival.site();
      Bundle rows = store.get(site.site(), arrival.block());
      submissions.add(new Submission(site.site(), site.kind(), site.region(), rows));
    }
    context.counters().raise(Counter.WIDEST_FAN_IN, sites.contributed() - 1);

    var _ =
        job.<Merged>compute(
            done -> context.engine().merge(job.query(), submissions, done),
            merged -> seal(arrivals, merged));
  }

  private void seal(List<ContributionTracker.Arrival> arrivals, Merged merged) {
    merging = false;
    job.trace().mark("sealed");
    settled += arrivals.size();
    List<Receipt> receipts = new ArrayList<>();
    // These stay in the store, since a checker may need them until the role ends.
    List<BlockStore.Name> contributions = new ArrayList<>();
    for (ContributionTracker.Arrival arrival : arrivals) {
      String site = arrival.site().site();
      String objection = merged.rejected().get(site);
      if (objection != null) {
        LoggerFactory.getLogger(Aggregator.class)
            .warn("{} rejected the rows of {}: {}", context.self(), site, objection);
        sites.reject(site);
        store.remove(site, arrival.block());
        // A rejected site no longer counts as having contributed.
        settled--;
        owed = Math.max(0, owed - 1);
      } else {
        receipts.add(arrival.receipt());
        contributions.add(arrival.name());
        if (Efforts.areWanted(job.query().getPlan())) {
          List<Bundle> sent = List.of(store.get(site, arrival.block()));
          efforts.add(Efforts.of(0, site, arrival.afterMillis(), List.of(), sent));
        }
      }
    }
    if (!receipts.isEmpty()) {
      context.counters().add(Counter.SEALS, 1);
      seals.add(
          new SealedRows(
              job, root.caller(), store, exhibits, receipts, contributions, merged.rows()));
    }
  }

  /**
   * A seal comes long after most of its sites, so the pact's line could not tell from seals how far
   * a slow pass has got. This changes only when the number has fallen to a quarter.
   */
  private int stillWorking() {
    int told = lastReport.getStillWorking();
    if (job.now() - startedAt < Patience.beforeNewsMillis(allowedMillis)) {
      return told;
    }
    int awaited = sites.awaited().size();
    return awaited > 0 && 4 * awaited <= (told == 0 ? awaited + sites.contributed() : told)
        ? awaited
        : told;
  }

  private void report() {
    List<SealedRows> published = seals.stream().takeWhile(SealedRows::isPublished).toList();
    Set<String> sealed = new HashSet<>();
    for (SealedRows rows : published) {
      for (CoveredSite site : rows.seal().getCoveredList()) {
        checkState(sealed.add(site.getSite()), "%s is in two seals", site.getSite());
      }
    }
    boolean hasEveryLiveSite = sealed.size() == sites.contributed() && sites.awaited().isEmpty();
    int newlySilent = state == State.COLLECTING && hasEveryLiveSite ? sites.newlySilent() : 0;
    boolean complete =
        state == State.CLOSED ? sealed.size() >= owed : hasEveryLiveSite && newlySilent == 0;
    boolean delivered = published.stream().allMatch(rows -> rows.isDelivered(assignment));
    int stillWorking = stillWorking();

    if (!complete
        && stillWorking == 0
        && published.isEmpty()
        && sites.failures().isEmpty()
        && !sites.charges().areNews()
        && !lastReport.getComplete()) {
      return;
    }
    AggregateReport.Builder report =
        AggregateReport.newBuilder()
            .addAllSeals(Lists.transform(published, SealedRows::seal))
            .addAllFailures(sites.failures())
            .addAllLackingMemory(sites.lackingMemory())
            .addAllStalled(sites.stalled())
            .setComplete(complete)
            .setNewlySilent(newlySilent)
            .setStillWorking(stillWorking)
            .setDelivered(delivered ? assignment.getNumber() : 0);
    if (!complete && sealed.size() >= owed) {
      overdue.ifPresent(report::setOverdue);
    }
    List<MissingSite> missing = sites.missingBeside(sealed);
    // While sites are awaited, a change in who is missing is not worth a message by itself.
    if (report.getSealsList().equals(lastReport.getSealsList())
        && report.getFailuresCount() == lastReport.getFailuresCount()
        && !sites.charges().areNews()
        && report.getDelivered() == lastReport.getDelivered()
        && complete == lastReport.getComplete()
        && newlySilent == lastReport.getNewlySilent()
        && stillWorking == lastReport.getStillWorking()
        && report.hasOverdue() == lastReport.hasOverdue()
        && report.getOverdue().equals(lastReport.getOverdue())
        && (!complete || missing.equals(lastReport.getMissingList()))) {
      return;
    }
    if (!sites.charges().isEmpty()) {
      report.setCharge(sites.charges().tell());
    }
    lastReport =
        report
            .addAllMissing(missing)
            .addAllLongSilent(sites.longSilent())
            .addAllOtherMembers(sites.otherMembers())
            .addAllNewcomers(sites.newcomersForRoot())
            .addAllEfforts(efforts)
            .build();
    root.report(lastReport);
  }

  private static AggregateReport ended(Ending ending) {
    return AggregateReport.newBuilder().setEnding(ending).build();
  }
}
