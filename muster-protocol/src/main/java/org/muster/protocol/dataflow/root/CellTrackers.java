package org.muster.protocol.dataflow.root;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dataflow.manifest.Sealed;

/**
 * The seats of all cells. Seen together, they show whether a slow cell has a fault or the pact is
 * only busy, and so whether a second aggregator would help.
 */
final class CellTrackers {
  /**
   * If most cells take longer than this to seal, the pact is busy. Rounds that start ahead, and
   * backups, would then spend frames that it cannot spare.
   */
  static final long PROMPT_MILLIS = 2_500;

  private static final long BUSY_MILLIS = 2_000;
  private static final int LEAST_HEDGES = 4;

  /** For a dial and a contribution. A site that has only just started may take far longer. */
  static final long WIDENING_MILLIS = 2_000;

  private final Loop loop;
  private final Scope scope;
  private final int home;
  private final long startedAt;
  private final List<CellTracker> seats = new ArrayList<>();
  private boolean hadLaggards;
  private long homeOutdatedAt = Long.MAX_VALUE;

  CellTrackers(Loop loop, Scope scope, int home) {
    this.loop = loop;
    this.scope = scope;
    this.home = home;
    this.startedAt = loop.now();
  }

  /** Takes one seat for each cell, in order, and fills the root's own. */
  void open(List<CellTracker> byCell, long sealBy) {
    seats.addAll(byCell);
    seats.forEach(scope::add);
    seats.get(home).fillWithSelf();
    doubtLaggards((sealBy - startedAt) / 2, _ -> true);
  }

  /** Fills the empty seats, and looks at who else is needed, or no longer is. */
  void review() {
    seats.forEach(CellTracker::fill);
    if (isBusy()) {
      seats.forEach(CellTracker::releaseNeedlessStandIns);
    }
    if (!hadLaggards && !laggards().isEmpty()) {
      hadLaggards = true;
      long taken = loop.now() - startedAt;
      // Many rows take their time, and their sites must not send them twice so soon.
      doubtLaggards(Math.max(PROMPT_MILLIS - taken, 2 * taken), seat -> !seat.awaitsManyRows());
    }
  }

  /**
   * Whether the cell of the root or of the asking peer is about to be sealed again. After one of
   * them was cut off, the other cells' seals can get here sooner than that wider one.
   */
  boolean awaitsWiderHomeSeal() {
    if (!seats.get(home).wasSealedInACut() && count(CellTracker::missesAsker) == 0) {
      return false;
    }
    homeOutdatedAt = Math.min(homeOutdatedAt, loop.now());
    return loop.now() - homeOutdatedAt < WIDENING_MILLIS;
  }

  CellTracker of(int cell) {
    return seats.get(cell);
  }

  long count(Predicate<CellTracker> isWanted) {
    return seats.stream().filter(isWanted).count();
  }

  /** The root's own cell comes first, so that partition 0, and with it the answer, ends up here. */
  List<CellTracker> filled() {
    List<CellTracker> all = new ArrayList<>();
    for (int step = 0; step < seats.size(); step++) {
      all.add(seats.get((home + step) % seats.size()));
    }
    return all.stream().filter(CellTracker::isFilled).toList();
  }

  List<Sealed> offered() {
    return filled().stream().flatMap(seat -> seat.sealed().stream()).toList();
  }

  /** When many are overdue the pact is busy, and collecting their cells twice would not help. */
  boolean mayHedge() {
    long hedged = count(seat -> seat.liveAggregators() > 1);
    return !isBusy() && hedged < Math.max(LEAST_HEDGES, seats.size() / 10);
  }

  /** An aggregator that is mute, or whose engine hangs, would take its whole cell with it. */
  private void doubtLaggards(long afterMillis, Predicate<CellTracker> doubted) {
    scope.add(
        loop.schedule(
            afterMillis,
            () -> laggards().stream().filter(doubted).forEach(CellTracker::addBackup)));
  }

  /** The awaited cells. If there are many, the pact is only busy, and must not be given more. */
  private List<CellTracker> laggards() {
    List<CellTracker> awaited = seats.stream().filter(CellTracker::isAwaited).toList();
    return awaited.size() <= Math.max(1, seats.size() / 16) ? awaited : List.of();
  }

  /** Whether many cells are slow, so that what they wait for is most likely their sites' queues. */
  private boolean isBusy() {
    return loop.now() >= startedAt + BUSY_MILLIS
        && 4 * count(CellTracker::isAwaited) > Math.max(4, seats.size());
  }
}
