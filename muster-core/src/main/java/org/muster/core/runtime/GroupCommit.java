package org.muster.core.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Does one piece of work for all who are waiting. Whoever comes during a round waits for the next,
 * so each is served by work that began after it asked.
 */
public final class GroupCommit<W> {
  private final BiConsumer<List<W>, Runnable> work;
  private List<W> waiting = new ArrayList<>();
  private boolean running;

  /** The work gets the waiters, and something to run when it has served them. */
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
