package org.muster.testkit.world;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Tasks in order of time, and of arrival within a millisecond.
 *
 * <p>A wheel with one slot for each millisecond takes the next minute, which is nearly every event,
 * in constant time. Later ones wait in a heap until the wheel reaches them.
 */
final class EventQueue {
  private static final int SLOTS = 1 << 16;
  private static final int MOST_EVENTS_IN_A_MILLISECOND = 20_000_000;

  private record Distant(long time, long number, Runnable task) {}

  @SuppressWarnings("unchecked")
  private final @Nullable ArrayDeque<Runnable>[] wheel = new ArrayDeque[SLOTS];

  private final PriorityQueue<Distant> distant =
      new PriorityQueue<>(
          Comparator.comparingLong(Distant::time).thenComparingLong(Distant::number));
  private long now;
  private long distantCount;
  private long executed;
  private long executedBeforeNow;

  long now() {
    return now;
  }

  long executed() {
    return executed;
  }

  void add(long time, Runnable task) {
    if (time - now >= SLOTS) {
      distant.add(new Distant(time, distantCount++, task));
      return;
    }
    int index = (int) (Math.max(time, now) & (SLOTS - 1));
    ArrayDeque<Runnable> slot = wheel[index];
    if (slot == null) {
      slot = new ArrayDeque<>();
      wheel[index] = slot;
    }
    slot.add(task);
  }

  /** Runs the next task due by the limit. If there is none, moves to the limit and says false. */
  boolean runNext(long limit) {
    while (true) {
      ArrayDeque<Runnable> slot = wheel[(int) (now & (SLOTS - 1))];
      Runnable task = slot == null ? null : slot.poll();
      if (task != null) {
        checkState(
            ++executed - executedBeforeNow < MOST_EVENTS_IN_A_MILLISECOND,
            "Something loops without letting time pass");
        task.run();
        return true;
      }
      if (now >= limit) {
        return false;
      }
      advance();
    }
  }

  private void advance() {
    wheel[(int) (now & (SLOTS - 1))] = null;
    now++;
    executedBeforeNow = executed;
    while (!distant.isEmpty() && distant.element().time() - now < SLOTS) {
      Distant next = distant.remove();
      add(next.time(), next.task());
    }
  }
}
