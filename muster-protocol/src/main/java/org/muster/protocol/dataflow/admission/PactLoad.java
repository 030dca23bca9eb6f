package org.muster.protocol.dataflow.admission;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.LoadReport;

/**
 * The newest report of each peer that this one has heard from lately.
 *
 * <p>Every query has an aggregator in every cell, so the reports of this peer's cell-mates add up
 * to the whole pact's queue. They ride on the requests for contributions, and cost no frames.
 */
final class PactLoad {
  private static final long REPORT_LIFETIME_MILLIS = 5_000;

  private static final double CONVINCING_SHARE = 1 / 3.0;

  private record Heard(LoadReport report, long at, double weight) {}

  private final Loop loop;
  private final OwnLoad own;
  private final Map<String, Heard> bySite = new LinkedHashMap<>();

  PactLoad(Loop loop, OwnLoad own) {
    this.loop = loop;
    this.own = own;
  }

  void heard(String site, LoadReport report, double weight) {
    bySite.put(site, new Heard(report, loop.now(), weight));
  }

  /** Empty for a site that has said nothing lately. */
  LoadReport reportOf(String site) {
    Heard heard = bySite.get(site);
    return heard == null || isStale(heard) ? LoadReport.getDefaultInstance() : heard.report();
  }

  /** How many other peers have at least this much work waiting. */
  long countBehindBy(long millis) {
    bySite.values().removeIf(this::isStale);
    return bySite.values().stream()
        .filter(heard -> heard.report().getBacklogMillis() >= millis)
        .count();
  }

  /** Whether a good part of the others, and never one alone, hold that the pact is flooded. */
  boolean doOthersSeeAFlood() {
    bySite.values().removeIf(this::isStale);
    long flooded = bySite.values().stream().filter(heard -> heard.report().getFlooded()).count();
    return flooded > Math.max(1, CONVINCING_SHARE * bySite.size());
  }

  /**
   * The pact's queue by all reports, and then without each other peer's in turn. What holds for all
   * of these does not rest on any one member's word.
   */
  List<Queue> views() {
    bySite.values().removeIf(this::isStale);
    Queue all = new Queue().add(own.report(), 0, 1);
    bySite.values().forEach(heard -> all.add(heard.report(), ageOf(heard), heard.weight()));
    List<Queue> views = new ArrayList<>(List.of(all));
    for (Heard heard : bySite.values()) {
      views.add(all.copy().add(heard.report(), ageOf(heard), -heard.weight()));
    }
    return views;
  }

  private long ageOf(Heard heard) {
    return loop.now() - heard.at();
  }

  private boolean isStale(Heard heard) {
    return ageOf(heard) > REPORT_LIFETIME_MILLIS;
  }
}
