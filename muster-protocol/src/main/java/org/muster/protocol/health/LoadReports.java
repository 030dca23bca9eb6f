package org.muster.protocol.health;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.LoadReport;

/** The newest report of each peer that this one has heard from lately. */
final class LoadReports {
  /** An older report says nothing of its peer's queues. */
  private static final long FRESH_MILLIS = 4_500;

  private static final long KEPT_MILLIS = 15_000;

  private record Heard(LoadReport report, long at) {}

  private final Loop loop;
  private final Map<String, Heard> bySite = new LinkedHashMap<>();

  LoadReports(Loop loop) {
    this.loop = loop;
  }

  void heard(String site, LoadReport report) {
    bySite.put(site, new Heard(report, loop.now()));
  }

  /** Empty for a site that has said nothing lately. */
  LoadReport of(String site) {
    Heard heard = bySite.get(site);
    return heard != null && isFresh(heard) ? heard.report() : LoadReport.getDefaultInstance();
  }

  boolean hasHeardSince(String site, long moment) {
    Heard heard = bySite.get(site);
    return heard != null && heard.at() >= moment;
  }

  /** How many peers have at least this much work waiting. */
  long countBehindBy(long millis) {
    return bySite.values().stream()
        .filter(heard -> isFresh(heard) && heard.report().getBacklogMillis() >= millis)
        .count();
  }

  /** Whether three quarters of the reports have come since that moment. */
  boolean areMostNewSince(long moment) {
    Collection<Heard> all = kept();
    return 4 * all.stream().filter(heard -> heard.at() < moment).count() <= all.size();
  }

  /** The lower median among these reports and this peer's own. */
  long median(LoadReport own, ToLongFunction<LoadReport> measure) {
    return medianSince(Long.MIN_VALUE, own, measure);
  }

  /** The same of the reports that have come since that moment. */
  long medianSince(long moment, LoadReport own, ToLongFunction<LoadReport> measure) {
    long[] values =
        Stream.concat(
                Stream.of(own),
                kept().stream().filter(heard -> heard.at() >= moment).map(Heard::report))
            .mapToLong(measure)
            .sorted()
            .toArray();
    return Math.max(0, values[(values.length - 1) / 2]);
  }

  /** The lower median of the rows that others contribute, or 0 while none has contributed any. */
  long medianRows() {
    long[] rows =
        kept().stream()
            .mapToLong(heard -> heard.report().getContributionRows())
            .filter(count -> count > 0)
            .sorted()
            .toArray();
    return rows.length == 0 ? 0 : rows[(rows.length - 1) / 2];
  }

  private Collection<Heard> kept() {
    bySite.values().removeIf(heard -> loop.now() - heard.at() > KEPT_MILLIS);
    return bySite.values();
  }

  private boolean isFresh(Heard heard) {
    return loop.now() - heard.at() <= FRESH_MILLIS;
  }
}
