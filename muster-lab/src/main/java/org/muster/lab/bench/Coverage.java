package org.muster.lab.bench;

import java.util.BitSet;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.muster.lab.fleet.Health;
import org.muster.lab.load.Inquiry;
import org.muster.lab.load.Outcome;
import org.muster.lab.load.Roll;
import org.muster.testkit.synthetic.LogDesign;
import org.muster.testkit.synthetic.SiteLogs;

/**
 * How much of the healthy part of the pact the answers covered. Shares run from 0 to 1.
 *
 * @param answersBelowTarget those that cover under 99.9% of the healthy sites or of their rows
 * @param healthyButMissing how often a healthy site was missing, by the reason given
 * @param meanIngestLagMillis how old the snapshots were; about 5 s when ingest keeps up
 */
record Coverage(
    double meanOfSites,
    double leastOfSites,
    double meanOfRows,
    double leastOfRows,
    int answersBelowTarget,
    SortedMap<String, Integer> healthyButMissing,
    long meanIngestLagMillis) {
  private static final double TARGET = 0.999;

  static Coverage of(List<Inquiry> inquiries, Health health, LogDesign scenario) {
    double[] sizes =
        IntStream.range(0, health.members(Long.MAX_VALUE))
            .mapToDouble(site -> scenario.site(site).flowsPerWindow())
            .toArray();
    DoubleSummaryStatistics sites = new DoubleSummaryStatistics();
    DoubleSummaryStatistics rows = new DoubleSummaryStatistics();
    SortedMap<String, Integer> reasons = new TreeMap<>();
    int belowTarget = 0;
    for (Inquiry inquiry : inquiries) {
      BitSet healthy = health.healthy(inquiry.sentMillis(), inquiry.repliedMillis());
      if (inquiry.outcome() instanceof Outcome.Answered answer && !healthy.isEmpty()) {
        Roll roll = answer.roll();
        int[] missing = healthy.stream().filter(site -> !roll.covers(site)).toArray();
        IntStream.of(missing).forEach(site -> reasons.merge(roll.reasonFor(site), 1, Integer::sum));
        double ofSites = 1 - (double) missing.length / healthy.cardinality();
        double ofRows =
            1
                - IntStream.of(missing).mapToDouble(site -> sizes[site]).sum()
                    / healthy.stream().mapToDouble(site -> sizes[site]).sum();
        sites.accept(ofSites);
        rows.accept(ofRows);
        belowTarget += Math.min(ofSites, ofRows) < TARGET ? 1 : 0;
      }
    }
    return new Coverage(
        sites.getAverage(),
        least(sites),
        rows.getAverage(),
        least(rows),
        belowTarget,
        reasons,
        ingestLag(inquiries, scenario));
  }

  private static double least(DoubleSummaryStatistics shares) {
    return shares.getCount() == 0 ? 0 : shares.getMin();
  }

  private static long ingestLag(List<Inquiry> inquiries, LogDesign scenario) {
    Map<Integer, SiteLogs> sites = new HashMap<>();
    LongSummaryStatistics lags = new LongSummaryStatistics();
    for (Inquiry inquiry : inquiries) {
      if (inquiry.outcome() instanceof Outcome.Answered answer) {
        for (int site : answer.roll().coveredSites()) {
          SiteLogs logs = sites.computeIfAbsent(site, scenario::site);
          long newest = logs.dueMillis(logs.batch(Math.max(1, answer.roll().sequence(site))));
          lags.accept(Math.max(0, inquiry.sentMillis() - newest));
        }
      }
    }
    return Math.round(lags.getAverage());
  }
}
