package org.muster.protocol.overlay;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;

/**
 * One peer's allowance of retries, which all the sites that it suspects share. So a peer that
 * suspects a hundred sites, rightly or not, sends no more than one that suspects a few.
 */
final class Retries {
  private static final long GAP_MILLIS = 500;
  private static final int BURST = 32;

  private final Loop loop;
  private final Allowance allowance;
  private final SequencedSet<Runnable> awaited = new LinkedHashSet<>();
  private final SequencedSet<Runnable> others = new LinkedHashSet<>();
  private boolean isScheduled;

  Retries(Loop loop) {
    this.loop = loop;
    this.allowance = new Allowance(loop, GAP_MILLIS, BURST);
  }

  /**
   * Runs a retry when its turn comes, but never before this returns.
   *
   * @param isAwaited whether a call waits for the site, which then goes ahead of the others
   */
  Cancellable inTurn(boolean isAwaited, Runnable retry) {
    SequencedSet<Runnable> queue = isAwaited ? awaited : others;
    queue.add(retry);
    schedule();
    return () -> queue.remove(retry);
  }

  private void schedule() {
    if (!isScheduled && !isEmpty()) {
      isScheduled = true;
      loop.schedule(Math.max(0, allowance.nextAt() - loop.now()), this::serve);
    }
  }

  private void serve() {
    isScheduled = false;
    while (!isEmpty() && allowance.take()) {
      (awaited.isEmpty() ? others : awaited).removeFirst().run();
    }
    schedule();
  }

  private boolean isEmpty() {
    return awaited.isEmpty() && others.isEmpty();
  }
}
