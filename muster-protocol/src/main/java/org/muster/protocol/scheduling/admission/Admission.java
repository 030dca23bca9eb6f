package org.muster.protocol.scheduling.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import org.muster.core.execution.EngineLoad;
import org.muster.core.query.LookUps;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;
import org.muster.core.transport.LoadReport;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.query.engine.WatchedEngine;
import org.muster.protocol.query.wire.Standing;
import org.muster.protocol.scheduling.Patience;
import org.muster.protocol.scheduling.admission.OwnLoad.Kind;
import org.slf4j.LoggerFactory;

/**
 * One peer's view of the pact's load, and its decisions on queries.
 *
 * <p>Every site serves every query in one order, so a query that is taken on too late is not merely
 * lost: it uses up the time of those behind it. The asking peer therefore applies the {@link
 * Window} before it spends anything on a question. A burst is in before it has been counted, so the
 * root goes on applying it while the query waits. Nobody else drops work.
 */
public final class Admission {
  /** A peer with this much work waiting is behind. */
  private static final long BEHIND_MILLIS = 500;

  private static final long REVIEW_GAP_MILLIS = 500;

  /** The pact is busy if more than this share of the neighbours are behind. */
  private static final double BUSY_SHARE = 0.1;

  /**
   * So it is with this many queries open or just turned away. The sites that are behind may hold no
   * roles, and go unheard.
   */
  private static final int BUSY_QUERIES = 140;

  private static final long BUSY_MEMORY_MILLIS = 3_000;

  /** A peer stands out if at most this share of the neighbours are half as far behind. */
  private static final double OUTLIER_SHARE = 1 / 3.0;

  /** Many frames carry a report, so one is used for this long, or until a query begins. */
  private static final long REUSE_MILLIS = 100;

  /**
   * An aggregator whose queries wait reports by itself, if no new query has done so for this long.
   */
  private static final long REMINDER_MILLIS = PactLoad.FRESH_MILLIS / 3;

  /** So many look-ups may pass in each of a report's periods, however few others are served. */
  private static final int LEAST_LOOK_UPS = 50;

  /**
   * The queries of a burst can share a precedence, and are then served in the order of their keys.
   */
  private static final int KEY_BITS = 8;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private final Overlay overlay;
  private final Loop loop;
  private final List<LongSupplier> queues = new ArrayList<>();
  private final WatchedEngine engine;
  private final EngineLoad engineLoad;
  private final SteppingDown steppingDown;
  private final OwnLoad own;
  private final PactLoad pact;
  private final Window window;
  private final Throttle lookUps;
  private final Throttle others;
  private LongSupplier storingMillis = () -> 0;
  private LoadReport report = LoadReport.getDefaultInstance();
  private Cancellable reminder = Cancellable.NOTHING;
  private int outside;
  private long busyUntil = NEVER;
  private long reportedAt = NEVER;
  private long reviewedAt = NEVER;

  public Admission(Overlay overlay, WatchedEngine engine, EngineLoad engineLoad) {
    this.overlay = overlay;
    this.loop = overlay.loop();
    this.engine = engine;
    this.engineLoad = engineLoad;
    this.steppingDown = new SteppingDown(loop);
    this.own = new OwnLoad(loop);
    this.pact = new PactLoad(loop, this::report);
    this.window = new Window(loop, pact);
    this.lookUps = new Throttle(loop);
    this.others = new Throttle(loop);
    queues.add(engineLoad::backlogMillis);
    queues.add(overlay.links()::backlogMillis);
    overlay.links().shareLoad(this::report, this::heard);
  }

  /** Adds a queue of this peer that queries wait in, such as the engine's. */
  public void watch(LongSupplier backlogMillis) {
    queues.add(backlogMillis);
  }

  /**
   * Adds the queue of answers' copies, in which a question waits after its aggregators are gone.
   */
  public void watchStoring(LongSupplier backlogMillis) {
    storingMillis = backlogMillis;
    watch(backlogMillis);
  }

  /**
   * Counts a query that this peer aggregates, until the result is told how it has left the queue.
   */
  public Consumer<Standing> aggregating(Query query) {
    reportedAt = NEVER;
    remindAfter(own.longestWaitMillis() < REMINDER_MILLIS ? 2 * REMINDER_MILLIS : REMINDER_MILLIS);
    Kind pass = query.getScout() ? Kind.SCOUT : Kind.LAST_PASS;
    return own.begin(LookUps.isLookUp(query.getPlan()) ? Kind.LOOK_UP : pass, placeOf(query));
  }

  /**
   * Counts a question of this peer that no aggregator counts just now, until the result is
   * cancelled.
   */
  public Cancellable outsideTheQueue() {
    outside++;
    reportedAt = NEVER;
    Scope counted = new Scope();
    counted.add(() -> outside--);
    return counted;
  }

  /** For the asking peer: whether a question with this much time left is to be planned. */
  public boolean admits(long remainingMillis, boolean isLookUp) {
    double chance = Math.max(chance(remainingMillis), isLookUp ? chanceOfALookUp() : 0);
    return (isLookUp ? lookUps : others).lets(chance);
  }

  /** Whether a look-up would have a better chance than another question. */
  public boolean favoursLookUps(long remainingMillis) {
    double chance = chance(remainingMillis);
    return chance < 1 && chance < chanceOfALookUp();
  }

  private double chance(long remainingMillis) {
    review();
    // Places are by the roots' clocks, so this peer's is relied on only where it must be.
    long place =
        Precedence.isHurried(remainingMillis)
            ? Precedence.at(loop.wallClock(), remainingMillis) << KEY_BITS
            : Long.MAX_VALUE;
    return Throttle.chance(
        window.room(pact.ahead(place) + pact.outside(), remainingMillis),
        window.rate(),
        rateOf(LoadReport::getTurnedAway));
  }

  /**
   * Look-ups may go past a queue that has no room. They get about half of the answers at most, or a
   * flood of them would leave no time for the queue.
   */
  private double chanceOfALookUp() {
    double allowed = Math.max(LEAST_LOOK_UPS, pact.count(LoadReport::getServed));
    double used = pact.openLookUps() + pact.count(LoadReport::getLookUpsServed);
    return Throttle.chance(
        allowed - used - 1,
        allowed / OwnLoad.PERIOD_MILLIS,
        rateOf(LoadReport::getLookUpsTurnedAway));
  }

  private double rateOf(ToIntFunction<LoadReport> recentCount) {
    return pact.rateAmong(overlay.roster().members().size(), recentCount);
  }

  /** For the root: whether its query's turn may yet come in time. */
  public boolean mayBeReached(
      Query query, long waitedMillis, long leftMillis, boolean areManyLate) {
    return window.keeps(pact.ahead(placeOf(query)), waitedMillis, leftMillis, areManyLate);
  }

  /** Whether a query that began at that moment has been in a long queue. */
  public boolean wasQueueLongSince(long moment) {
    review();
    return window.wasLongSince(moment);
  }

  /** Whether many peers have been behind since that moment. */
  public boolean wasBusySince(long moment) {
    return moment < busyUntil;
  }

  /** See {@link SteppingDown}. */
  public boolean hasSteppedDown(String site) {
    return steppingDown.hasSteppedDown(site);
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
    return reportOf(site).getStandstillMillis();
  }

  /** Whether the site has lately said that its engine keeps finishing work, or has none. */
  public boolean isWorking(String site) {
    LoadReport said = reportOf(site);
    return said.hasStandstillMillis() && said.getStandstillMillis() < Patience.LEAST_LAG_MILLIS;
  }

  private LoadReport reportOf(String site) {
    return site.equals(overlay.self()) ? report() : pact.reportOf(site);
  }

  private static long placeOf(Query query) {
    return (Precedence.of(query) << KEY_BITS) + (query.getKey() >> (Long.SIZE - KEY_BITS));
  }

  private LoadReport report() {
    if (loop.now() - reportedAt >= REUSE_MILLIS) {
      reportedAt = loop.now();
      report =
          own.report()
              .setBacklogMillis(
                  queues.stream().mapToLong(LongSupplier::getAsLong).max().orElseThrow())
              .setStandstillMillis(engine.standstillMillis())
              .setContributionMillis(engine.contributionMillis())
              .setSlowdownPercent(engineLoad.slowdownPercent())
              .setOutside(outside)
              .setTurnedAway(others.recentlyTurnedAway())
              .setLookUpsTurnedAway(lookUps.recentlyTurnedAway())
              .setStepsDown(steppingDown.isDown())
              .setStoringMillis(storingMillis.getAsLong())
              .build();
    }
    return report;
  }

  private void remindAfter(long millis) {
    reminder.cancel();
    reminder = loop.schedule(millis, this::remind);
  }

  private void remind() {
    boolean areOpen = own.longestWaitMillis() > 0;
    // While questions are turned away, no new query would bring the news that the last has ended.
    if (areOpen || window.wasLongSince(loop.now())) {
      Cells cells = Cells.of(overlay.roster());
      cells
          .members(cells.cellOf(overlay.self()))
          .forEach(mate -> overlay.links().tellLoad(mate.site()));
    }
    if (areOpen) {
      remindAfter(REMINDER_MILLIS);
    }
  }

  private void heard(String site, LoadReport heard) {
    Cells cells = Cells.of(overlay.roster());
    steppingDown.heard(site, heard);
    pact.heard(site, heard, cells.cellOf(site) == cells.cellOf(overlay.self()));
    review();
  }

  private void review() {
    if (loop.now() - reviewedAt < REVIEW_GAP_MILLIS) {
      return;
    }
    reviewedAt = loop.now();
    long behind =
        pact.countBehindBy(BEHIND_MILLIS) + (report().getBacklogMillis() >= BEHIND_MILLIS ? 1 : 0);
    if (behind > Math.max(1, BUSY_SHARE * overlay.neighbours().size())
        || pact.open() + rateOf(LoadReport::getTurnedAway) * OwnLoad.RECENT_MILLIS / 2
            > BUSY_QUERIES) {
      busyUntil = loop.now() + BUSY_MEMORY_MILLIS;
    }
    window.review();
    steppingDown.review(report(), pact, this::stepDown);
  }

  private void stepDown() {
    if (!hasSteppedDown(overlay.self())) {
      LoggerFactory.getLogger(Admission.class)
          .info(
              "event=stepped_down site={} contribution_ms={} slowdown_percent={}",
              overlay.self(),
              engine.contributionMillis(),
              engineLoad.slowdownPercent());
    }
    reportedAt = NEVER;
    steppingDown.heard(overlay.self(), report());
    overlay.links().tellLoadToAll();
  }
}
