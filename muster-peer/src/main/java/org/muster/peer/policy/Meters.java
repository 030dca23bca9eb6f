package org.muster.peer.policy;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Query;

/**
 * Measures what chosen analysts' questions take from the hourly budgets, so that this site can pace
 * its own standing questions. Use it on the loop.
 *
 * <p>Other sites are assumed to have this site's policy. But their logs may have more rows that
 * match, so disclosure is also estimated from the plan and the answer, and the larger figure
 * counts.
 */
public final class Meters {
  private record Analyst(String site, String name) {}

  /** A question's queries, of which there is one for each pass, and what they were charged here. */
  private record Meter(List<Query> queries, Map<Resource, Long> charged) {}

  private volatile Policy policy;
  private final Map<Analyst, Meter> meters = new HashMap<>();

  Meters(Policy policy) {
    this.policy = policy;
  }

  public void start(String site, String analyst) {
    meters.put(
        new Analyst(site, analyst), new Meter(new ArrayList<>(), new EnumMap<>(Resource.class)));
  }

  /**
   * Returns the largest share of any hourly budget that the question took.
   *
   * @param answerRows how many rows its answer has
   */
  public double stop(String site, String analyst, int answerRows) {
    Meter meter = meters.remove(new Analyst(site, analyst));
    if (meter == null) {
      return 0;
    }
    Map<Resource, Long> elsewhere = new EnumMap<>(Resource.class);
    meter.queries().forEach(query -> add(elsewhere, mostDisclosed(query, answerRows)));
    return Math.max(share(meter.charged()), share(elsewhere));
  }

  void admitted(Query query) {
    Meter meter = meterFor(query);
    if (meter != null) {
      meter.queries().add(query);
    }
  }

  void charged(Query query, Map<Resource, Long> amounts) {
    Meter meter = meterFor(query);
    if (meter != null) {
      add(meter.charged(), amounts);
    }
  }

  /** What the query costs the site that has the most to say. */
  private Map<Resource, Long> mostDisclosed(Query query, int answerRows) {
    Query.Builder bounded = query.toBuilder();
    if (!query.getScout() && AnnouncedRows.showsAllThatIsSent(query.getPlan())) {
      bounded.getTermsBuilder().setAnnouncedRows(Math.max(1, answerRows));
    }
    try {
      Map<Resource, Long> most = new Disclosure(bounded.build()).atMost();
      most.replaceAll(
          (resource, amount) -> Math.min(amount, policy.allowance(resource).perQuery()));
      return most;
    } catch (Declined malformed) {
      return Map.of();
    }
  }

  private @Nullable Meter meterFor(Query query) {
    return meters.isEmpty()
        ? null
        : meters.get(new Analyst(query.getAskingSite(), query.getAnalyst()));
  }

  private static void add(Map<Resource, Long> totals, Map<Resource, Long> amounts) {
    amounts.forEach((resource, amount) -> totals.merge(resource, amount, Long::sum));
  }

  private double share(Map<Resource, Long> amounts) {
    double largest = 0;
    for (Map.Entry<Resource, Long> taken : amounts.entrySet()) {
      long allowed = Math.max(1, policy.allowance(taken.getKey()).perHour());
      largest = Math.max(largest, (double) taken.getValue() / allowed);
    }
    return Math.min(1, largest);
  }

  void enforce(Policy changed) {
    policy = changed;
  }
}
