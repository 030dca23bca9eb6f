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

  private static final long DAY = Duration.ofDays(1).toNanos();
  private static final Duration WEEK = Duration.ofDays(7);

  private record Pause(long ended, long endedMillis, long length) {}

  /** The two longest of each day in the last week. */
  private final List<Pause> longest = new ArrayList<>();

  private int bursts;
  private long usual;

  /** Notes the first record of a second, which has ended a pause unless it is the very first. */
  void noteBurst(long length, long now, long nowMillis) {
    if (bursts > 0) {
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

  /** The second longest, so that a quiet night is usual and a single outage is not. */
  long usual() {
    return usual;
  }

  private void findUsual() {
    List<Long> lengths = longest.stream().map(Pause::length).toList();
    usual = lengths.isEmpty() ? 0 : Ordering.natural().greatestOf(lengths, 2).getLast();
  }

  void saveInto(SavedExporters.Exporter.Builder saved) {
    saved.setBursts(bursts);
    longest.forEach(
        each ->
            saved.addPausesBuilder().setEndedMillis(each.endedMillis()).setNanos(each.length()));
  }

  void restore(SavedExporters.Exporter saved, long now, long nowMillis) {
    bursts = saved.getBursts();
    for (SavedExporters.Pause pause : saved.getPausesList()) {
      long age = Math.clamp(nowMillis - pause.getEndedMillis(), 0, WEEK.toMillis());
      longest.add(
          new Pause(
              now - Duration.ofMillis(age).toNanos(), pause.getEndedMillis(), pause.getNanos()));
    }
    findUsual();
  }
}
