package org.muster.protocol.query.contributor;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;

/**
 * Has a site of a slow pact, or on a saturated machine, take each step for several queries in a
 * row.
 *
 * <p>A step that runs alone finds none of its code in the processor's caches, and needs wake-ups
 * and a sync of the audit log for itself. In a train, only the first step pays for those. Elsewhere
 * no step waits. journal/fixed-cost.md has the measurements.
 */
final class Trains {
  static final long LONGEST_GAP_MILLIS = 200;
  static final int SEATS = 32;

  static final long SLOW_PACT_MILLIS = 2_000;
  private static final int GAPS_IN_A_WAIT = 16;

  private static final long SATURATED_MILLIS = 25;
  private static final int POLLS_IN_A_WAIT = 50;
  private static final long LONGEST_POLL_MILLIS = 30;
  private static final long LONGEST_POLL_WITHOUT_ROLES_MILLIS = 60;

  /** Quicker polling would wake the loop more often than its events do. */
  private static final long SHORTEST_POLL_MILLIS = 15;

  private final Loop loop;
  private final LongSupplier usualWaitMillis;
  private final LongSupplier processorWaitMillis;
  private final Train requests = new Train();
  private final Train results = new Train();
  private int scans;

  /**
   * @param usualWaitMillis how long the pact's queries have lately taken
   * @param processorWaitMillis how long this site's jobs have lately waited for a processor
   */
  Trains(Loop loop, LongSupplier usualWaitMillis, LongSupplier processorWaitMillis) {
    this.processorWaitMillis = processorWaitMillis;
    this.loop = loop;
    this.usualWaitMillis = usualWaitMillis;
  }

  boolean areRunning() {
    return usualWaitMillis.getAsLong() >= SLOW_PACT_MILLIS || isSaturated();
  }

  /**
   * Has the loop gather its events, for a period that is small beside a query's wait.
   *
   * @param takesRoles a query passes such sites many times, and any other only once
   */
  void coalesceEventsFor(long millis, boolean takesRoles) {
    long period =
        Math.max(
            isSaturated() ? LONGEST_POLL_MILLIS : 0, usualWaitMillis.getAsLong() / POLLS_IN_A_WAIT);
    if (period >= SHORTEST_POLL_MILLIS) {
      loop.coalesceFor(
          millis,
          Math.min(period, takesRoles ? LONGEST_POLL_MILLIS : LONGEST_POLL_WITHOUT_ROLES_MILLIS));
    }
  }

  private boolean isSaturated() {
    return processorWaitMillis.getAsLong() >= SATURATED_MILLIS;
  }

  /** Runs the step that takes a request up, which may be before this returns. */
  Cancellable takeUp(Runnable step) {
    return requests.board(step, false);
  }

  /** Has the waiting requests leave now, since one of them may not wait. */
  void departEarly() {
    requests.depart();
  }

  /** Has results wait for that of a scan, until this is cancelled. */
  Cancellable expectResult() {
    scans++;
    Scope once = new Scope();
    once.add(() -> scans--);
    return once;
  }

  /** Runs the step that releases a result, which may be before this returns. */
  Cancellable release(Runnable step, boolean isUrgent) {
    return results.board(step, isUrgent || scans == 0);
  }

  private final class Train {
    private final Deque<Runnable> steps = new ArrayDeque<>();
    private Cancellable timer = Cancellable.NOTHING;

    Cancellable board(Runnable step, boolean isLast) {
      steps.add(step);
      if (isLast || steps.size() == SEATS || !areRunning()) {
        depart();
      } else if (steps.size() == 1) {
        long gap = Math.min(usualWaitMillis.getAsLong() / GAPS_IN_A_WAIT, LONGEST_GAP_MILLIS);
        timer.cancel();
        timer = loop.schedule(isSaturated() ? LONGEST_GAP_MILLIS : gap, this::depart);
      }
      return () -> steps.remove(step);
    }

    private void depart() {
      timer.cancel();
      while (!steps.isEmpty()) {
        steps.remove().run();
      }
    }
  }
}
