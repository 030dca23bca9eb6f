package org.muster.protocol.scheduling.admission;

import static org.muster.protocol.scheduling.admission.OwnLoad.PERIOD_MILLIS;
import static org.muster.protocol.scheduling.admission.OwnLoad.RECENT_MILLIS;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.LoadReport;

/**
 * The pact's queue, from the newest report of each peer that this one has heard from lately.
 *
 * <p>Every query has an aggregator in every cell, which keeps it until the slowest site of any cell
 * has contributed. So the reports of this peer's cell-mates add up to the whole pact's queue. They
 * ride on the requests for contributions.
 */
final class PactLoad {
  /** A peer whose queries are still open says so again within this time. */
  static final long FRESH_MILLIS = 4_500;

  /** After this long, a question that was being planned is more likely in the queue. */
  private static final long FLEETING_MILLIS = 1_000;

  /** The rate allows for the look-ups that keep passing, so only a pile of them counts. */
  private static final int FREE_LOOK_UPS = 25;

  private record Heard(LoadReport report, long at, boolean isMate) {}

  private final Loop loop;
  private final Supplier<LoadReport> own;
  private final Map<String, Heard> bySite = new LinkedHashMap<>();

  /** No report is older, so none can have expired until a period after this. */
  private long allHeardSince;

  PactLoad(Loop loop, Supplier<LoadReport> own) {
    this.loop = loop;
    this.own = own;
  }

  void heard(String site, LoadReport report, boolean isMate) {
    bySite.put(site, new Heard(report, loop.now(), isMate));
  }

  /** Empty for a site that has said nothing lately. */
  LoadReport reportOf(String site) {
    Heard heard = bySite.get(site);
    return heard != null && isFresh(heard) ? heard.report() : LoadReport.getDefaultInstance();
  }

  /** How many other peers have at least this much work waiting. */
  long countBehindBy(long millis) {
    return others().stream()
        .filter(heard -> isFresh(heard) && heard.report().getBacklogMillis() >= millis)
        .count();
  }

  /** How many open queries go before one in that place. */
  double ahead(long place) {

    return sum(heard -> ahead(place, heard), false) + Math.max(0, openLookUps() - FREE_LOOK_UPS);
  }

  double openLookUps() {
    return sum(heard -> isFresh(heard) ? heard.report().getLookUps() : 0, false);
  }

  double open() {
    return ahead(Long.MAX_VALUE);
  }

  /**
   * The questions that are being planned, passed on or stored. Only some of the asking peers are
   * heard in a large pact, but there each has few questions, which do not wait for one another.
   */
  double outside() {
    return sum(heard -> ageOf(heard) <= FLEETING_MILLIS ? heard.report().getOutside() : 0, true);
  }

  double count(ToIntFunction<LoadReport> counter) {
    return sum(heard -> counter.applyAsInt(heard.report()), false);
  }

  /** Questions other than look-ups that have ended in time, per millisecond. */
  double rate() {
    return count(LoadReport::getServed) / PERIOD_MILLIS;
  }

  /** About the same, over the last few seconds alone. */
  double recentRate() {
    double served = count(LoadReport::getServed);
    double share = served / Math.max(1, served + count(LoadReport::getLookUpsServed));
    return share * count(LoadReport::getRecentEnds) / RECENT_MILLIS;
  }

  /** The whole pact's rate of what each peer counts for itself, from those that are heard. */
  double rateAmong(int members, ToIntFunction<LoadReport> recentCount) {
    long sample = 1 + others().stream().filter(this::isFresh).count();
    double count = sum(heard -> isFresh(heard) ? recentCount.applyAsInt(heard.report()) : 0, true);
    return count * members / sample / RECENT_MILLIS;
  }

  /** Whether three quarters of the reports have come since that moment. */
  boolean areMostNewSince(long moment) {
    return 4 * others().stream().filter(heard -> heard.at() < moment).count() <= others().size();
  }

  /** The lower median among this peer and those that it hears. */
  long median(ToLongFunction<LoadReport> measure) {
    long[] values =
        Stream.concat(Stream.of(own.get()), others().stream().map(Heard::report))
            .mapToLong(measure)
            .sorted()
            .toArray();
    return Math.max(0, values[(values.length - 1) / 2]);
  }

  private double ahead(long place, Heard heard) {
    if (!isFresh(heard)) {
      return 0;
    }
    LoadReport report = heard.report();
    double ahead = 0;
    long sample = 0;
    for (int index = 0; index < report.getPlacesCount(); index++) {
      sample += report.getPlaces(index);
      ahead += sample < place ? (double) report.getQueued() / report.getPlacesCount() : 0;
    }
    // Each new query brings a report, but an end does not.
    double endedSince =
        (double) Math.min(report.getRecentEnds(), report.getServed())
            * ageOf(heard)
            / RECENT_MILLIS;
    return ahead - endedSince;
  }

  /**
   * The sum over this peer's cell, or over all that it hears. Slots are dealt evenly, so no member
   * is believed to have much more than twice as many of anything as every other.
   */
  private double sum(ToDoubleFunction<Heard> measure, boolean ofAllCells) {
    double sum = measure.applyAsDouble(new Heard(own.get(), loop.now(), true));
    double largest = 0;
    double second = sum;
    for (Heard heard : others()) {
      double value = Math.max(0, measure.applyAsDouble(heard));
      if (ofAllCells || heard.isMate()) {
        sum += value;
        second = Math.max(second, Math.min(largest, value));
        largest = Math.max(largest, value);
      } else {
        second = Math.max(second, value);
      }
    }
    return sum - largest + Math.min(largest, 2 * second + 1);
  }

  private Collection<Heard> others() {
    long now = loop.now();
    if (now - allHeardSince > PERIOD_MILLIS) {
      bySite.values().removeIf(heard -> now - heard.at() > PERIOD_MILLIS);
      allHeardSince = bySite.values().stream().mapToLong(Heard::at).min().orElse(now);
    }
    return bySite.values();
  }

  private long ageOf(Heard heard) {
    return loop.now() - heard.at();
  }

  private boolean isFresh(Heard heard) {
    return ageOf(heard) <= FRESH_MILLIS;
  }
}
