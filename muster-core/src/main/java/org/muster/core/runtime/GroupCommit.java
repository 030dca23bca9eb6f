package org.muster.core.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Lets one run of some work, such as a synced write, serve every caller that is waiting. A caller
 * that arrives during a run waits for the next, so each is served by work that began after it
 * asked.
 */
public final class GroupCommit<W> {
  private final BiConsumer<List<W>, Runnable> work;
  private List<W> waiting = new ArrayList<>();
  private boolean running;

  /** Takes the work, which is given the waiters and a callback to run when it has served them. */
  public GroupCommit(BiConsumer<List<W>, Runnable> work) {
    this.work = work;
  }

  public void join(W waiter) {
    waiting.add(waiter);
    if (!running) {
      next();
    }
  }

  private void next() {
    running = !waiting.isEmpty();
    if (running) {
      List<W> served = waiting;
      waiting = new ArrayList<>();
      work.accept(served, this::next);
    }
  }
}
