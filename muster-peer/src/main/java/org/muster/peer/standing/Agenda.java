package org.muster.peer.standing;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.muster.peer.lists.NamedLists.Version;
import org.muster.peer.standing.Spans.Span;
import org.muster.sql.rewrite.WatchShape;
import org.muster.sql.rewrite.Window;

/**
 * Works out from a standing question's {@link Account} what it owes next. It changes nothing, and
 * reads no clock.
 *
 * @param versions those of the named lists that the question sweeps
 * @param wish its interval is the one that was chosen, or the window's stride if that is shorter
 * @param mostLoad what {@link Pacing} allows it
 * @param forgottenUntil see {@link ReportedRows}
 */
record Agenda(
    Account account,
    WatchShape shape,
    Map<String, Version> versions,
    Pacing.Demand wish,
    double mostLoad,
    long forgottenUntil) {
  /** Missed ticks are asked in order. If there are more, the present goes first. */
  private static final int MOST_IN_A_ROW = 30;

  /** Late records that would take more ticks than these are swept, if the question can be. */
  private static final int MOST_BEFORE_A_SWEEP = 4;

  private static final int MOST_BEFORE_A_COMPARISON = 10;

  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  /** Something that is owed, and the times that it stands for. It is asked as of the last. */
  record Work(Kind kind, Span span, String list) {
    Work(Kind kind, long from, long until) {
      this(kind, new Span(from, until), "");
    }

    long asOf() {
      return span.until();
    }

    boolean isSweep() {
      return kind == Kind.NEW_ENTRIES || kind == Kind.OLD_RECORDS;
    }
  }

  enum Kind {
    NEXT_TICK,
    PAST_TICK,
    NEW_ENTRIES,
    OLD_RECORDS,
    COMPARISON,
    SKIP
  }

  Optional<Work> next(long now) {
    Optional<Work> tick = nextTick(now);
    if (!account.isAnswered || now < account.through) {
      return tick;
    }
    return newEntries()
        .or(() -> account.isTurnOfThePast ? Optional.empty() : tick)
        .or(this::comparison)
        .or(this::past)
        .or(() -> tick);
  }

  /** Its time follows from the last one's, and never from when the peer gets round to it. */
  private Optional<Work> nextTick(long now) {
    long last = account.through;
    long stepMillis = wish.everyMillis();
    long pacedMillis = wish.intervalWithin(mostLoad);
    if (last == 0 || now < last) {
      return Optional.of(
          tickAt(account.wantedAt == 0 ? now : Math.min(now, account.wantedAt), true));
    }
    long next =
        pacedMillis > stepMillis ? last + pacedMillis : Math.min(last + stepMillis, reach(last));
    if (account.wantedAt != 0) {
      next = Math.clamp(account.wantedAt, last, next);
    }
    if (next > now) {
      return Optional.empty();
    } else if (!shape.isDated() || now - next > MOST_IN_A_ROW * pacedMillis) {
      return Optional.of(tickAt(shape.isDated() ? now - (now - next) % pacedMillis : now, false));
    }
    // Slowed ticks stand for those between them, as long as their windows leave nothing out.
    boolean follows = shape.window().isPresent() ? next <= reach(last) : next <= last + stepMillis;
    return Optional.of(tickAt(next, follows));
  }

  private Work tickAt(long asOf, boolean follows) {
    long from = follows ? Math.min(account.through + 1, asOf) : asOf;
    return new Work(Kind.NEXT_TICK, firstRead(from, asOf), asOf);
  }

  private long firstRead(long from, long asOf) {
    return shape.isPerRecord() ? window().first(asOf) : from;
  }

  /** The last instant whose window leaves nothing out after that of this tick. */
  private long reach(long asOf) {
    return shape
        .window()
        .map(
            window ->
                Math.clamp(
                    window.lastReaching(window.last(asOf) + 1), asOf + 1, asOf + window.stride()))
        .orElse(Spans.DUSK);
  }

  private Optional<Work> newEntries() {
    return account.lists.entrySet().stream()
        .filter(list -> shape.isDated() && list.getValue().triedAt() != account.through)
        .filter(list -> list.getValue().isBehind(versions.get(list.getKey())))
        .map(
            list ->
                new Work(Kind.NEW_ENTRIES, new Span(Spans.DAWN, account.through), list.getKey()))
        .findFirst();
  }

  /** It waits for what is owed, but not for ever. */
  private Optional<Work> comparison() {
    long since = account.unlikeSince;
    Kind kind = since == account.through ? Kind.PAST_TICK : Kind.COMPARISON;
    boolean isOverdue =
        account.through - since > MOST_BEFORE_A_COMPARISON * wish.intervalWithin(mostLoad);
    return Optional.of(new Work(kind, since, account.through))
        .filter(_ -> since != 0 && account.mayRetry && wish.mayOweMore(mostLoad))
        .filter(_ -> isOverdue || account.due().isEmpty());
  }

  private Optional<Work> past() {
    List<Span> due = account.due().all();
    boolean mayRepeat = forgottenUntil != 0 && account.checkpoints.isEmpty();
    long lastSkipped = Math.max(mayRepeat ? forgottenUntil : Spans.DAWN, beyondAnHour(due));
    // A threshold is applied to all of the past at once only before the first tick.
    long lastSwept =
        account.lists.isEmpty() ? Spans.DAWN : shape.isPerRecord() ? Spans.DUSK : account.start - 1;
    Optional<Span> lost = Spans.of(due).within(lastSwept + 1, lastSkipped).stream().findFirst();
    if (lost.isPresent()) {
      return Optional.of(new Work(Kind.SKIP, lost.get().from(), lastSkipped));
    }
    return inTurn(due)
        .filter(_ -> wish.mayOweMore(mostLoad))
        .map(
            whole -> {
              Span span =
                  new Span(
                      whole.from(), Math.min(whole.until(), account.listedUntil(whole.from())));
              if (span.from() <= lastSwept
                  && (ticksFor(span) > MOST_BEFORE_A_SWEEP || span.from() <= lastSkipped)) {
                long from = shape.isPerRecord() ? span.from() : Spans.DAWN;
                Span swept = new Span(from, Math.min(span.until(), lastSwept));
                return new Work(Kind.OLD_RECORDS, swept, account.lists.keySet().iterator().next());
              }
              // Sites that have come back cannot tell the latest tick itself what they have stored.
              long latest = account.through - (account.unheardSince() == 0 ? 0 : 1);
              latest = Math.min(latest, account.listedUntil(span.from()));
              long asOf = Math.max(span.from(), Math.min(latest, firstTickFor(span.from())));
              return new Work(Kind.PAST_TICK, firstRead(span.from(), asOf), asOf);
            });
  }

  /**
   * The oldest goes first. Those that have had no answer take turns with it, and with each other.
   */
  private Optional<Span> inTurn(List<Span> due) {
    Spans fresh = Spans.of(due);
    Spans failed = new Spans();
    for (Span span : account.setAside.all()) {
      failed.addAll(fresh.within(span.from(), span.until()));
      fresh.remove(span.from(), span.until());
    }
    Optional<Span> oldest = fresh.all().stream().findFirst();
    Optional<Span> retry =
        Stream.concat(
                failed.within(account.retriedUntil + 1, Spans.DUSK).stream(), failed.all().stream())
            .findFirst()
            .filter(_ -> account.mayRetry);
    return account.hasJustFailed ? oldest.or(() -> retry) : retry.or(() -> oldest);
  }

  private long firstTickFor(long time) {
    if (shape.isPerRecord()) {
      return Math.max(time, window().lastReaching(time - 1));
    }
    return Math.min(reach(time - 1), time + Math.floorMod(account.through - time, stride()));
  }

  /** The last of the times that the ticks of an hour could not pay for, if the newest go first. */
  private long beyondAnHour(List<Span> due) {
    long ticks =
        Pacing.MOST_DEBT + Pacing.MOST_REVISITS * HOUR_MILLIS / wish.intervalWithin(mostLoad);
    for (Span span : due.reversed()) {
      if (ticksFor(span) > ticks) {
        return span.until() - ticks * stride();
      }
      ticks -= ticksFor(span);
    }
    return Spans.DAWN;
  }

  private long ticksFor(Span span) {
    return Math.ceilDiv(span.until() - span.from() + 1, stride());
  }

  /** How far apart past ticks are. */
  private long stride() {
    long longest = shape.window().map(Window::stride).orElse(wish.everyMillis());
    return shape.isPerRecord() ? longest : Math.min(wish.pastIntervalWithin(mostLoad), longest);
  }

  private Window window() {
    return shape.window().orElseThrow();
  }
}
