package org.muster.peer.standing;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.muster.client.Answer;
import org.muster.core.query.Terms;
import org.muster.core.schema.Timestamps;

/**
 * The past ticks that a standing question asks again, because a site has stored records that had
 * already left the question's window. A few follow each present tick, so that no site can hold up
 * the news of all. They are asked in sweeps, and what is reported during one waits for the next.
 */
final class Revisits {
  private static final int MOST_AFTER_A_TICK = 4;

  /**
   * Even a question without room to spare pays for this much of a past tick with each present one.
   */
  private static final double LEAST_PAYMENT = 0.25;

  /** A sweep may have so many ticks, or span so much time. Its older part is skipped. */
  private static final int MOST_IN_A_SWEEP = 240;

  private static final long LONGEST_SWEEP_MILLIS = Duration.ofHours(2).toMillis();

  /** The times of some ticks, with both ends. */
  record Span(long fromMillis, long toMillis) {
    Span and(Span other) {
      return new Span(Math.min(fromMillis, other.fromMillis), Math.max(toMillis, other.toMillis));
    }
  }

  private final State state;
  private final Consumer<Span> reportSkipped;

  /** Ticks that were asked again, and for which {@link Pacing} has yet to be charged. */
  private double unpaid;

  private boolean hasSeenThePresent;

  Revisits(State state, Consumer<Span> reportSkipped) {
    this.state = state;
    this.reportSkipped = reportSkipped;
  }

  /** Has a present tick ask the sites what they have stored since the last one. */
  Terms addTo(Terms terms, long now) {
    return state.firstAsOfMillis == 0
        ? terms
        : terms.toBuilder()
            .setEarlierTicks(
                Terms.EarlierTicks.newBuilder()
                    .setFirstAsOfMillis(state.firstAsOfMillis)
                    .setLatestAgeMillis(Math.max(0, now - state.presentAsOfMillis)))
            .build();
  }

  /**
   * Takes in what the sites have told a present tick.
   *
   * @param spareTicks how many more {@link Pacing} allows in one interval
   * @return for how many past ticks this one pays
   */
  double notePresent(long asOf, Answer answer, double spareTicks) {
    state.presentAsOfMillis = asOf;
    if (state.firstAsOfMillis == 0 || state.firstAsOfMillis > asOf) {
      state.firstAsOfMillis = asOf;
    }
    for (Answer.Covered site : answer.manifest().covered()) {
      Answer.LateRecords late = site.lateRecords();
      if (late != null) {
        long from = Math.clamp(Timestamps.parse(late.from()), state.firstAsOfMillis, asOf);
        Span span = new Span(from, Math.clamp(Timestamps.parse(late.to()), from, asOf));
        state.nextSweep = state.nextSweep == null ? span : span.and(state.nextSweep);
      }
    }
    hasSeenThePresent = true;
    double paid = Math.min(unpaid, Math.max(spareTicks, LEAST_PAYMENT));
    unpaid -= paid;
    return paid;
  }

  boolean isDue() {
    return hasSeenThePresent
        && unpaid + 1 <= MOST_AFTER_A_TICK
        && (state.sweep != null || state.nextSweep != null);
  }

  /** The time of the tick that is to be asked again now, if any. */
  OptionalLong next(long intervalMillis) {
    if (!isDue()) {
      return OptionalLong.empty();
    }
    unpaid++;
    if (state.sweep == null) {
      Span all = requireNonNull(state.nextSweep);
      long cut = all.toMillis() - Math.max(LONGEST_SWEEP_MILLIS, MOST_IN_A_SWEEP * intervalMillis);
      if (all.fromMillis() < cut) {
        reportSkipped.accept(new Span(all.fromMillis(), cut));
      }
      state.sweep = new Span(Math.max(all.fromMillis(), cut), all.toMillis());
      state.nextSweep = null;
    }
    return OptionalLong.of(state.sweep.fromMillis());
  }

  /** Notes that this tick is done with. */
  void advance(long intervalMillis) {
    Span sweep = state.sweep;
    state.sweep =
        sweep == null || sweep.fromMillis() + intervalMillis > sweep.toMillis()
            ? null
            : new Span(sweep.fromMillis() + intervalMillis, sweep.toMillis());
  }

  /** Gives up the ticks so far, and reports those that were waiting. */
  void abandon() {
    Stream.of(state.sweep, state.nextSweep)
        .filter(Objects::nonNull)
        .reduce(Span::and)
        .ifPresent(reportSkipped);
    state.sweep = null;
    state.nextSweep = null;
    state.firstAsOfMillis = 0;
  }
}
