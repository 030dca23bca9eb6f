package org.muster.protocol.dataflow.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.muster.core.query.LookUps;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.query.Terms;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.core.transport.LoadReport;
import org.muster.protocol.dataflow.wire.Timetable;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;

/**
 * One peer's view of the pact's load, and its decisions on new queries.
 *
 * <p>Every site serves every query in one order, so a query that is taken on too late is not merely
 * lost: it uses up the time of those behind it. The asking peer therefore applies the {@link
 * FloodRule} before it spends anything on a question.
 */
public final class Admission {
  /** A peer with this much work waiting is behind. */
  private static final long BEHIND_MILLIS = 500;

  private static final long REVIEW_GAP_MILLIS = 500;

  /** The pact is busy if more than this share of the neighbours are behind. */
  private static final double BUSY_SHARE = 0.1;

  /** It is crowded if more than this share are, which a few slow sites cannot bring about. */
  private static final double CROWDED_SHARE = 1 / 3.0;

  private static final long BUSY_MEMORY_MILLIS = 3_000;

  /** A peer stands out if at most this share of the neighbours are half as far behind. */
  private static final double OUTLIER_SHARE = 1 / 3.0;

  /** A shorter deadline counts as this, or a few hopeless questions could pass for a flood. */
  private static final long SHORTEST_DEADLINE_MILLIS = 10_000;

  /**
   * The linked peers of other cells mostly aggregate the same few queries as this peer, so together
   * they count for little. They matter where a cell has hardly any members.
   */
  private static final double OTHER_CELLS_WEIGHT = 0.25;

  /** One question never counts as more than this many, or it alone could fill the queue. */
  private static final int MOST_WEIGHT = 8;

  private final Overlay overlay;
  private final List<LongSupplier> queues = new ArrayList<>();
  private final LongSupplier standstillMillis;
  private final OwnLoad own;
  private final PactLoad pact;
  private final FloodRule rule;
  private long busyUntil = Long.MIN_VALUE;
  private long crowdedUntil = Long.MIN_VALUE;
  private long usualWaitMillis;
  private long reviewedAt = Long.MIN_VALUE / 2;

  public Admission(Overlay overlay, LongSupplier standstillMillis) {
    this.overlay = overlay;
    this.standstillMillis = standstillMillis;
    this.rule = new FloodRule(overlay.loop());
    this.own = new OwnLoad(overlay.loop(), this::backlogMillis, rule::isFlooded);
    this.pact = new PactLoad(overlay.loop(), own);
    queues.add(overlay.links()::backlogMillis);
    overlay
        .links()
        .shareLoad(
            () ->
                own.report().toBuilder().setStandstillMillis(standstillMillis.getAsLong()).build(),
            this::heard);
  }

  /** Adds a queue of this peer that queries wait in, such as the engine's. */
  public void watch(LongSupplier backlogMillis) {
    queues.add(backlogMillis);
  }

  /**
   * Counts a query that this peer aggregates, until the result is cancelled. A look-up goes past
   * the queue and would make it seem shorter than it is, so it counts only once it is overdue.
   */
  public Cancellable aggregating(Query query) {
    long deadline = deadlineOf(query.getTerms());
    // A question in several passes ends only once, and its wait includes the earlier passes.
    if (query.getScout()) {
      return own.hold(1, deadline);
    }
    if (!LookUps.isLookUp(query.getPlan())) {
      return own.begin(deadline, Math.clamp(query.getWaitedMillis(), 0, deadline / 2));
    }
    Scope counted = new Scope();
    counted.add(
        overlay
            .loop()
            .schedule(
                Precedence.LOOK_UP_MILLIS,
                () -> counted.add(own.begin(deadline - Precedence.LOOK_UP_MILLIS, 0))));
    return counted;
  }

  /**
   * Notes that a query which this peer aggregates has been turned away by its root. If its early
   * end passed for service, a lasting flood would never be turned away at the asking peers.
   */
  public void turnedAway(Query query) {
    if (query.getScout()) {
      // Its question ends with it.
      own.begin(deadlineOf(query.getTerms()), 0).cancel();
    }
    own.noteTurnedAway();
  }

  /**
   * Counts a question that this peer is planning, or whose answer it is storing, until the result
   * is cancelled. It has no aggregators just then, and only this cell hears of it, so it stands for
   * one of each cell.
   */
  public Cancellable atAskingPeer(Terms terms) {
    int cells = Cells.of(overlay.roster()).count();
    return own.hold(Math.min(cells, MOST_WEIGHT), deadlineOf(terms));
  }

  /** For the asking peer: whether a question with this much time left is worth planning. */
  public boolean hasRoom(long remainingMillis) {
    review();
    return rule.admits(pact::views, remainingMillis);
  }

  /**
   * Whether many peers have lately been behind. A role that is slow is then most likely waiting in
   * a queue, and a backup would only lengthen the queues.
   */
  public boolean isBusy() {
    return wasBusySince(overlay.loop().now());
  }

  /** How long the pact's queries have lately taken. No one member can raise it. */
  public long usualWaitMillis() {
    return usualWaitMillis;
  }

  public boolean wasBusySince(long moment) {
    return moment < busyUntil;
  }

  /** Whether so many peers have been behind that the cause must be the number of queries. */
  public boolean wasCrowdedSince(long moment) {
    return moment < crowdedUntil;
  }

  /** Whether the site has much more work waiting than most of this peer's neighbours. */
  public boolean isBehindOthers(String site) {
    long millis = pact.reportOf(site).getBacklogMillis();
    return millis >= BEHIND_MILLIS
        && pact.countBehindBy(millis / 2) <= OUTLIER_SHARE * overlay.neighbours().size();
  }

  /**
   * For how long the site's engine has finished nothing that its roles wait for, by its own word.
   */
  public long standstillMillisOf(String site) {
    return site.equals(overlay.self())
        ? standstillMillis.getAsLong()
        : pact.reportOf(site).getStandstillMillis();
  }

  private void heard(String site, LoadReport report) {
    Cells cells = Cells.of(overlay.roster());
    boolean isMate = cells.cellOf(site) == cells.cellOf(overlay.self());
    pact.heard(site, report, isMate ? 1 : OTHER_CELLS_WEIGHT / cells.count());
    review();
  }

  private void review() {
    if (overlay.loop().now() - reviewedAt < REVIEW_GAP_MILLIS) {
      return;
    }
    reviewedAt = overlay.loop().now();
    boolean isItselfBehind = own.report().getBacklogMillis() >= BEHIND_MILLIS;
    long behind = pact.countBehindBy(BEHIND_MILLIS) + (isItselfBehind ? 1 : 0);
    if (behind > Math.max(1, BUSY_SHARE * overlay.neighbours().size())) {
      busyUntil = overlay.loop().now() + BUSY_MEMORY_MILLIS;
      overlay.calls().relaxFor(BUSY_MEMORY_MILLIS);
    }
    if (behind > Math.max(1, CROWDED_SHARE * overlay.neighbours().size())) {
      crowdedUntil = overlay.loop().now() + BUSY_MEMORY_MILLIS;
    }
    List<Queue> views = pact.views();
    usualWaitMillis = Long.MAX_VALUE;
    for (Queue view : views) {
      usualWaitMillis = Math.min(usualWaitMillis, (long) view.measuredMillis());
    }
    boolean othersSeeAFlood = pact.doOthersSeeAFlood();
    // Queries also pile up behind a partition, and there a refusal tells the analyst more.
    if (rule.isFlooded() || othersSeeAFlood || behind > 1 || isItselfBehind) {
      rule.review(views, othersSeeAFlood);
    }
  }

  private static long deadlineOf(Terms terms) {
    return Math.clamp(
        terms.getDeadlineMillis(), SHORTEST_DEADLINE_MILLIS, Timetable.LONGEST_MILLIS);
  }

  private long backlogMillis() {
    return queues.stream().mapToLong(LongSupplier::getAsLong).max().orElseThrow();
  }
}
