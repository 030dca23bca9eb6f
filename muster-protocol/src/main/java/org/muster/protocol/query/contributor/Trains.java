package org.muster.protocol.query.contributor;

import java.util.ArrayDeque;
import java.util.Deque;
import org.muster.core.query.Precedence;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;

/**
 * Has a site that is short of processors read several requests in a row, and release several
 * results in a row. Only the first of a train finds the processor's caches cold, and all share one
 * sync of the audit log.
 *
 * <p>A query passes a site once but its roles many times, so a train can wait for several of the
 * loop's {@linkplain Loop#tickMillis ticks}. Without ticks nothing waits. Nor does a look-up, or a
 * query near its deadline, which takes along those that wait. See journal/ticks.md.
 */
final class Trains {
  static final int TICKS_IN_A_GAP = 5;

  private final Loop loop;
  private final Train requests = new Train();
  private final Train results = new Train();
  private int scans;

  Trains(Loop loop) {
    this.loop = loop;
  }

  /** Runs the step that takes a request up, which may be before this returns. */
  Cancellable takeUp(long precedence, Runnable step) {
    return requests.board(step, isHurried(precedence));
  }

  /** Has results wait for that of a scan, until this is cancelled. */
  Cancellable expectResult() {
    scans++;
    Scope once = new Scope();
    once.add(() -> scans--);
    return once;
  }

  /** Runs the step that releases a result, which may be before this returns. */
  Cancellable release(long precedence, Runnable step) {
    return results.board(step, scans == 0 || isHurried(precedence));
  }

  private boolean isHurried(long precedence) {
    return Precedence.isDueSoon(precedence, loop.wallClock());
  }

  private final class Train {
    private final Deque<Runnable> steps = new ArrayDeque<>();
    private Cancellable timer = Cancellable.NOTHING;

    Cancellable board(Runnable step, boolean isLast) {
      long gapMillis = TICKS_IN_A_GAP * loop.tickMillis();
      if (isLast || gapMillis == 0) {
        step.run();
        depart();
        return Cancellable.NOTHING;
      }
      if (steps.isEmpty()) {
        timer.cancel();
        timer = loop.schedule(gapMillis, this::depart);
      }
      steps.add(step);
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
