package org.muster.protocol.query.contributor;

import java.util.ArrayDeque;
import java.util.Deque;
import org.muster.core.query.LookUps;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;

/**
 * A trial. While queries wait in the site's queue, its loop polls every 30 ms, and results leave
 * every 200 ms. The whole pact changes between no timers, these ticks and the trains every 8 s.
 */
final class Ticks {
  static final int TICKS = 1;
  static final int TRAINS = 2;

  private final Loop loop;
  private final SiteQueue queue;
  private final Trains trains;
  private final Deque<Runnable> results = new ArrayDeque<>();

  Ticks(Loop loop, SiteQueue queue, Trains trains) {
    this.loop = loop;
    this.queue = queue;
    this.trains = trains;
  }

  static int variant(Loop loop) {
    return (int) (loop.wallClock() / 8_000 % 3);
  }

  Cancellable expectResult() {
    return trains.expectResult();
  }

  Cancellable release(Query query, Runnable step) {
    if (variant(loop) == TRAINS) {
      return trains.release(step, LookUps.isLookUp(query.getPlan()));
    }
    if (variant(loop) != TICKS || queue.waiting() == 0 || LookUps.isLookUp(query.getPlan())) {
      step.run();
      return Cancellable.NOTHING;
    }
    loop.coalesceFor(1_000, 30);
    if (results.isEmpty()) {
      loop.schedule(200, this::tick);
    }
    results.add(step);
    return () -> results.remove(step);
  }

  private void tick() {
    while (!results.isEmpty()) {
      results.remove().run();
    }
  }
}
