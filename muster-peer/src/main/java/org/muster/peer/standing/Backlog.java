package org.muster.peer.standing;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.LongConsumer;

/**
 * The ticks that a standing question has missed, because its peer was down or stalled, because it
 * was paused or slow, or because the pact was overloaded. They are asked in order, each as of its
 * own time. Those that are too old or too many are reported as skipped. The oldest one is {@link
 * State#unreportedAsOfMillis}, so the backlog outlasts a crash.
 */
final class Backlog {
  static final long OLDEST_MILLIS = Duration.ofHours(1).toMillis();

  /**
   * Missed ticks are asked one after another, and the present waits for them. So once more than
   * these have been waiting at one time, no more than these are asked.
   */
  static final int MOST_IN_A_ROW = 30;

  private final State state;
  private final LongConsumer reportSkippedSince;
  private int madeUp;
  private boolean hasBeenTooLong;

  Backlog(State state, LongConsumer reportSkippedSince) {
    this.state = state;
    this.reportSkippedSince = reportSkippedSince;
  }

  /**
   * The time of the oldest missed tick, if one is to be asked.
   *
   * @param intervalMillis the chosen {@code everyMillis}, or as much more as {@link Pacing} demands
   */
  OptionalLong next(long now, long intervalMillis, long everyMillis) {
    long due = state.nextAsOfMillis - everyMillis + intervalMillis;
    if (state.unreportedAsOfMillis == 0
        && state.nextAsOfMillis != 0
        && now - due > intervalMillis) {
      state.unreportedAsOfMillis = due;
    }
    long age = now - state.unreportedAsOfMillis;
    hasBeenTooLong |= age > MOST_IN_A_ROW * intervalMillis;
    if (age < 0 || age >= OLDEST_MILLIS || (hasBeenTooLong && madeUp >= MOST_IN_A_ROW)) {
      abandon();
      return OptionalLong.empty();
    }
    return OptionalLong.of(state.unreportedAsOfMillis);
  }

  /** Notes that the oldest missed tick has been answered. */
  void advance(long now, long intervalMillis) {
    long next = state.unreportedAsOfMillis + intervalMillis;
    state.unreportedAsOfMillis = state.unreportedAsOfMillis != 0 && next < now ? next : 0;
    madeUp++;
  }

  /** Gives up the missed ticks, if there are any, and reports that. */
  void abandon() {
    if (state.unreportedAsOfMillis != 0) {
      reportSkippedSince.accept(state.unreportedAsOfMillis);
    }
    state.unreportedAsOfMillis = 0;
    madeUp = 0;
    hasBeenTooLong = false;
  }
}
