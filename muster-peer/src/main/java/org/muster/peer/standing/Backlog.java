package org.muster.peer.standing;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import org.muster.client.Answer;

/**
 * The ticks that a standing question has missed, because its peer was down or stalled, because it
 * was paused or slow, because the pact was overloaded, or because a site had not stored their
 * records yet. They are asked in order, each as of its own time. Those that are too old or too many
 * are reported as skipped. The oldest one is {@link State#unreportedAsOfMillis}, so the backlog
 * outlasts a crash.
 */
final class Backlog {
  static final long OLDEST_MILLIS = Duration.ofHours(1).toMillis();

  /** Missed ticks are asked one after another, and the present waits for them. */
  static final int MOST_IN_A_ROW = 30;

  private final State state;
  private final LongConsumer reportSkippedSince;
  private int madeUp;
  private long rewoundFromMillis;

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
    if (age < 0 || age >= OLDEST_MILLIS || madeUp >= MOST_IN_A_ROW) {
      abandon();
      return OptionalLong.empty();
    }
    return OptionalLong.of(state.unreportedAsOfMillis);
  }

  /** Returns whether an answer shows that a site has stored what earlier ticks lacked. */
  boolean hasLateRecords(Answer present) {
    return !sitesThatCaughtUp(present).isEmpty();
  }

  /**
   * Notes the sites that have yet to store records of a missed tick, unless it was asked before.
   */
  void noteMadeUp(long asOf, Answer answer) {
    if (asOf >= rewoundFromMillis) {
      noteSitesBehind(asOf, answer);
    }
  }

  /**
   * Goes back to the first tick that lacked records which are now stored, if there is one. The
   * present does not wait for those, since any one site could then hold up the news of all.
   */
  void notePresent(long asOf, Answer answer) {
    noteSitesBehind(asOf, answer);
    rewoundFromMillis = asOf;
    state.unreportedAsOfMillis =
        sitesThatCaughtUp(answer).stream()
            .mapToLong(site -> requireNonNull(state.behindSinceMillis.remove(site)))
            .min()
            .orElse(0);
  }

  private void noteSitesBehind(long asOf, Answer answer) {
    answer.manifest().covered().stream()
        .filter(Backlog::isBehind)
        .forEach(site -> state.behindSinceMillis.merge(site.site(), asOf, Math::min));
  }

  private List<String> sitesThatCaughtUp(Answer present) {
    return present.manifest().covered().stream()
        .filter(site -> !isBehind(site))
        .map(Answer.Covered::site)
        .filter(state.behindSinceMillis::containsKey)
        .toList();
  }

  private static boolean isBehind(Answer.Covered site) {
    return site.gaps().stream().anyMatch(gap -> gap.cause().equals("not_stored"));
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
  }
}
