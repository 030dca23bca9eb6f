package org.muster.protocol.scheduling.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.muster.core.query.Query.Line;
import org.muster.core.runtime.Loop;

/**
 * The whole pact's queue, as one site sees it. Every query says how its line stood when it started,
 * and every site gets every query, so this needs no messages.
 */
final class PactQueue {
  /** So many questions may be open in the pact. Any further one gets a 429 at once. */
  private static final int MOST_OPEN = 256;

  /** A patient question can wait behind more, in proportion to its time, up to this. */
  private static final int MOST_PATIENCE = 4;

  private static final long FRESH_MILLIS = 5_000;

  /**
   * A line in which nothing waits may start nothing more, and so never say that it has emptied. It
   * counts towards a full pact only for about the gap between its starts.
   */
  private static final long LEAST_FLEETING_MILLIS = 1_000;

  private static final long FLEETING_MILLIS_PER_LINE = 150;

  /** The pact's queue is long while so many questions are open, or so many wait. */
  private static final int LONG_OPEN = 64;

  private static final int LONG_WAITING = 8;
  private static final long LONG_MEMORY_MILLIS = 3_000;

  /** So many look-ups may always pass the lines in one period. A burst of the surge has 70. */
  private static final int LEAST_LOOK_UPS = 100;

  private static final long LOOK_UP_PERIOD_MILLIS = 15_000;

  private static final int BURST = 12;
  private static final long BURST_MILLIS = 500;
  private static final int MOST_REMEMBERED = 4_096;

  private record Heard(Line line, long at) {}

  private record Seen(boolean isLookUp, long at) {}

  private final String self;
  private final Loop loop;
  private final Supplier<Lines> lines;
  private final Map<Integer, Heard> byLine = new HashMap<>();
  private final Map<Integer, Long> waitedAt = new HashMap<>();
  private final Deque<Seen> seen = new ArrayDeque<>();
  private long burstUntil = Long.MIN_VALUE;
  private long longUntil = Long.MIN_VALUE;

  PactQueue(String self, Loop loop, Supplier<Lines> lines) {
    this.self = self;
    this.loop = loop;
    this.lines = lines;
  }

  void sawLine(String asker, Line line) {
    int number = lines.get().lineOf(asker);
    byLine.put(number, new Heard(line, loop.now()));
    if (line.getWaiting() > 0) {
      waitedAt.put(number, loop.now());
    }
    List<Line> all = current(_ -> true).toList();
    if (sum(all, Line::getOpen) >= LONG_OPEN || sum(all, Line::getWaiting) >= LONG_WAITING) {
      longUntil = loop.now() + LONG_MEMORY_MILLIS;
    }
  }

  void sawQuery(boolean isLookUp) {
    forgetOldQueries();
    seen.add(new Seen(isLookUp, loop.now()));
    Stream<Seen> newest = seen.reversed().stream().limit(BURST);
    if (newest.filter(one -> loop.now() - one.at() <= BURST_MILLIS).count() == BURST) {
      burstUntil = loop.now() + LONG_MEMORY_MILLIS;
    }
  }

  boolean wasLongSince(long moment) {
    return moment < longUntil;
  }

  /** The first queries of a burst start before their lines are long, and so cannot tell of it. */
  boolean wasBurstSince(long moment) {
    return moment < burstUntil;
  }

  static long mostOpen(long allowedMillis) {
    long usual = SeatWindow.USUAL_MILLIS;
    return MOST_OPEN * Math.clamp(allowedMillis, usual, MOST_PATIENCE * usual) / usual;
  }

  boolean isFull(long allowedMillis) {
    return sum(current(_ -> true).toList(), Line::getOpen) >= mostOpen(allowedMillis);
  }

  /** The same for a keeper, which knows better how its own line stands. */
  boolean isFullWith(Line own, long allowedMillis) {
    // A small pact may have nearly all its members in one line.
    return own.getOpen() >= mostOpen(allowedMillis)
        || sum(Stream.concat(Stream.of(own), current(isOther())).toList(), Line::getOpen)
            >= mostOpen(allowedMillis);
  }

  /**
   * How long the pact needs for all open questions. Sites serve all lines in one order, so this
   * foretells a question's wait better than the few ends of its own line do.
   *
   * @param ownOpen the questions in this peer's line, with every member's counted in full
   */
  double backlogMillis(Line own, int ownOpen) {
    List<Line> all = freshWith(own);
    int ends = Math.max(own.getEndsPerMinute(), sum(all, Line::getEndsPerMinute));
    return 60_000.0 * Math.max(ownOpen, sum(all, Line::getOpen)) / Math.max(1, ends);
  }

  /** How many questions end in a millisecond, in all lines. */
  double rateWith(Line own) {
    return freshWith(own).stream().mapToLong(line -> Math.max(0, line.getEndsPerMinute())).sum()
        / 60_000.0;
  }

  /** Whether questions have lately had to wait in half of the other lines. */
  boolean haveOthersWaited() {
    Predicate<Integer> isOther = isOther();
    long others =
        waitedAt.entrySet().stream()
            .filter(line -> isOther.test(line.getKey()))
            .filter(line -> loop.now() - line.getValue() <= SeatWindow.USUAL_MILLIS)
            .count();
    return others >= Math.max(1, lines.get().count() / 2);
  }

  /** How many look-ups pass the lines in a millisecond. */
  double lookUpRate() {
    forgetOldQueries();
    return (double) seen.stream().filter(Seen::isLookUp).count() / LOOK_UP_PERIOD_MILLIS;
  }

  /** Whether look-ups are so many that they would leave the lines under a third of the answers. */
  boolean isFloodedWithLookUps() {
    forgetOldQueries();
    long lookUps = seen.stream().filter(Seen::isLookUp).count();
    return lookUps > Math.max(LEAST_LOOK_UPS, 2 * (seen.size() - lookUps));
  }

  /**
   * A sum in which the largest term counts for no more than twice the next. So one member's flood,
   * or its lie, cannot make the pact look full to the others.
   */
  static int cautiousSum(IntStream counts) {
    int[] sorted = counts.map(count -> Math.clamp(count, 0, Short.MAX_VALUE)).sorted().toArray();
    if (sorted.length < 2) {
      return 0;
    }
    int last = sorted.length - 1;
    return IntStream.of(sorted).limit(last).sum() + Math.min(sorted[last], 2 * sorted[last - 1]);
  }

  private static int sum(List<Line> some, ToIntFunction<Line> count) {
    return cautiousSum(some.stream().mapToInt(count));
  }

  private List<Line> freshWith(Line own) {
    Stream<Line> others = heard(isOther()).filter(one -> isFresh(one.at())).map(Heard::line);
    return Stream.concat(Stream.of(own), others).toList();
  }

  private Stream<Line> current(Predicate<Integer> isWanted) {
    long fleeting = Math.max(LEAST_FLEETING_MILLIS, FLEETING_MILLIS_PER_LINE * lines.get().count());
    return heard(isWanted)
        .filter(one -> one.line().getWaiting() > 0 || loop.now() - one.at() <= fleeting)
        .filter(one -> isFresh(one.at()))
        .map(Heard::line);
  }

  private Stream<Heard> heard(Predicate<Integer> isWanted) {
    return byLine.entrySet().stream()
        .filter(line -> isWanted.test(line.getKey()))
        .map(Map.Entry::getValue);
  }

  private Predicate<Integer> isOther() {
    int own = lines.get().lineOf(self);
    return line -> line != own;
  }

  private void forgetOldQueries() {
    while (!seen.isEmpty()
        && (loop.now() - seen.getFirst().at() > LOOK_UP_PERIOD_MILLIS
            || seen.size() > MOST_REMEMBERED)) {
      seen.removeFirst();
    }
  }

  private boolean isFresh(long moment) {
    return loop.now() - moment <= FRESH_MILLIS;
  }
}
