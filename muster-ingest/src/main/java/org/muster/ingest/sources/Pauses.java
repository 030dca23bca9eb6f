package org.muster.ingest.sources;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.Ordering;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** How long one sender usually goes without a record. Its times are a ticker's nanoseconds. */
final class Pauses {
  /** A sender has no usual pause until it has sent in this many different seconds. */
  static final int BURSTS_TO_LEARN = 5;

  /** A host that has sent for fewer of its usual pauses may have had longer ones by chance. */
  private static final int PAUSES_TO_BE_STEADY = 10;

  private static final long MINUTE = Duration.ofMinutes(1).toNanos();
  private static final long HOUR = Duration.ofHours(1).toNanos();
  private static final long DAY = Duration.ofDays(1).toNanos();
  private static final Duration WEEK = Duration.ofDays(7);

  private record Pause(long ended, long endedMillis, long length) {}

  /** The two longest of each day in the last week. */
  private final List<Pause> longest = new ArrayList<>();

  private int bursts;
  private long usual;

  /** The sum of all its pauses, up to two weeks, so that a week is left without its longest. */
  private long span;

  /** For how long its address had been sending when it began. */
  private long quietBefore;

  Pauses copy() {
    Pauses copy = new Pauses();
    copy.longest.addAll(longest);
    copy.bursts = bursts;
    copy.usual = usual;
    copy.span = span;
    copy.quietBefore = quietBefore;
    return copy;
  }

  /** Says that a host gives its first record, at an address that has these pauses. */
  void beginAfter(Pauses ofAddress) {
    quietBefore = ofAddress.span;
  }

  /** Notes the first record of a second, which has ended a pause unless it is the very first. */
  void noteBurst(long length, long now, long nowMillis) {
    if (bursts > 0) {
      span = Math.min(span + length, 2 * WEEK.toNanos());
      longest.removeIf(pause -> now - pause.ended() > WEEK.toNanos());
      longest.add(new Pause(now, nowMillis, length));
      long midnight = now - Math.floorMod(now, DAY);
      List<Pause> ofToday = longest.stream().filter(each -> each.ended() >= midnight).toList();
      if (ofToday.size() > 2) {
        longest.remove(Collections.min(ofToday.reversed(), comparingLong(Pause::length)));
      }
      findUsual();
    }
    bursts = Math.min(bursts + 1, BURSTS_TO_LEARN);
  }

  boolean haveBegun() {
    return bursts > 0;
  }

  boolean areLearned() {
    return bursts == BURSTS_TO_LEARN;
  }

  /**
   * Returns whether it sends by habit. A server that logs only when it is scanned does not: it has
   * been quiet for longer than it has sent.
   */
  boolean areSteady() {
    long most = longest.stream().mapToLong(Pause::length).max().orElse(0);
    long quiet = Math.max(most, quietBefore);
    return quiet <= MINUTE
        || span - most >= Math.max(Math.min(quiet, HOUR), PAUSES_TO_BE_STEADY * usual);
  }

  /** The second longest, so that a quiet night is usual and a single outage is not. */
  long usual() {
    return usual;
  }

  private void findUsual() {
    List<Long> lengths = longest.stream().map(Pause::length).toList();
    usual = lengths.isEmpty() ? 0 : Ordering.natural().greatestOf(lengths, 2).getLast();
  }

  void saveInto(SavedExporters.Exporter.Builder saved) {
    saved.setBursts(bursts).setSpanMinutes(span / MINUTE);
    saved.setQuietBeforeMinutes(Math.ceilDiv(quietBefore, MINUTE));
    longest.forEach(
        each ->
            saved.addPausesBuilder().setEndedMillis(each.endedMillis()).setNanos(each.length()));
  }

  void restore(SavedExporters.Exporter saved, long now, long nowMillis) {
    bursts = saved.getBursts();
    span = saved.getSpanMinutes() * MINUTE;
    quietBefore = saved.getQuietBeforeMinutes() * MINUTE;
    for (SavedExporters.Pause pause : saved.getPausesList()) {
      long age = Math.clamp(nowMillis - pause.getEndedMillis(), 0, WEEK.toMillis());
      longest.add(
          new Pause(
              now - Duration.ofMillis(age).toNanos(), pause.getEndedMillis(), pause.getNanos()));
    }
    findUsual();
  }
}
