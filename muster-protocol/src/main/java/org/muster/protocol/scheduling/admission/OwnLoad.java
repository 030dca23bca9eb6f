package org.muster.protocol.scheduling.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.LoadReport;
import org.muster.protocol.query.wire.Standing;

/** Counts the queries that this peer aggregates, and those that have ended here lately. */
final class OwnLoad {
  /** A whole queue can end in one run, so a rate is measured over more than a full queue's wait. */
  static final long PERIOD_MILLIS = 15_000;

  /** A pact that is gathering speed shows that within this time. */
  static final long RECENT_MILLIS = 4_000;

  private static final int MOST_PLACES = 16;

  enum Kind {
    /** It goes past the queue, so its end says nothing of how fast that moves. */
    LOOK_UP,
    /** Its question is not over when it ends. */
    SCOUT,
    LAST_PASS
  }

  private record Open(long number, Kind kind, long place, long since) {}

  private record End(long at, int waitMillis, Kind kind, Standing standing) {}

  private final Loop loop;
  private final SequencedSet<Open> open = new LinkedHashSet<>();
  private final Deque<End> ends = new ArrayDeque<>();
  private long begun;

  OwnLoad(Loop loop) {
    this.loop = loop;
  }

  /** Counts a query as open until the result is first told how it has left the queue. */
  Consumer<Standing> begin(Kind kind, long place) {
    Open query = new Open(begun++, kind, place, loop.now());
    open.add(query);
    return standing -> {
      if (open.remove(query)) {
        ends.add(new End(loop.now(), (int) (loop.now() - query.since()), kind, standing));
      }
    };
  }

  long longestWaitMillis() {
    return open.isEmpty() ? 0 : loop.now() - open.getFirst().since();
  }

  LoadReport.Builder report() {
    LoadReport.Builder report = LoadReport.newBuilder();
    long[] places =
        open.stream()
            .filter(query -> query.kind() != Kind.LOOK_UP)
            .mapToLong(Open::place)
            .sorted()
            .toArray();
    report.setQueued(places.length).setLookUps(open.size() - places.length);
    int samples = Math.min(places.length, MOST_PLACES);
    long previous = 0;
    for (int sample = 0; sample < samples; sample++) {
      long place = places[(2 * sample + 1) * places.length / (2 * samples)];
      report.addPlaces(place - previous);
      previous = place;
    }
    while (!ends.isEmpty() && ends.getFirst().at() <= loop.now() - PERIOD_MILLIS) {
      ends.removeFirst();
    }
    ends.forEach(end -> count(end, report));
    return report;
  }

  private void count(End end, LoadReport.Builder report) {
    switch (end.standing()) {
      case IN_TIME -> {
        report.setServed(report.getServed() + (end.kind() == Kind.LAST_PASS ? 1 : 0));
        report.setLookUpsServed(report.getLookUpsServed() + (end.kind() == Kind.LOOK_UP ? 1 : 0));
        if (end.at() > loop.now() - RECENT_MILLIS) {
          boolean isQuick = end.kind() == Kind.LAST_PASS && end.waitMillis() < Spell.LONG_MILLIS;
          report.setQuick(report.getQuick() + (isQuick ? 1 : 0));
          report
              .setRecentEnds(report.getRecentEnds() + 1)
              .setRecentWaitsMillis(report.getRecentWaitsMillis() + end.waitMillis());
        }
      }
      case MISSED_BY_FEW -> report.setMissed(report.getMissed() + 1);
      case MISSED_BY_MANY ->
          report.setMissed(report.getMissed() + 1).setMissedByMany(report.getMissedByMany() + 1);
      case SET_ASIDE, UNRECOGNIZED -> {}
    }
  }
}
