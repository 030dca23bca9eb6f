package org.muster.peer.policy;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.muster.core.query.Query;

/**
 * Measures what chosen analysts' questions take from the hourly budgets, so that this site can pace
 * its own standing questions, and hold tokens to their shares. Use it on the loop.
 *
 * <p>Other sites are assumed to have this site's policy. But their logs may have more rows that
 * match, so disclosure is also estimated from the plan and the answer, and the larger figure
 * counts.
 */
public final class Meters {
  /** Tells a question's queries from those of others that are under way. */
  public record Key(String site, String analyst, String sql, long asOfMillis) {}

  /** A question's queries, of which there is one for each pass, and what they were charged here. */
  public static final class Meter {
    private final Key key;
    private final List<Query> queries = new ArrayList<>();
    private final Map<Resource, Long> charged = new EnumMap<>(Resource.class);

    public Meter(Key key) {
      this.key = key;
    }
  }

  private volatile Policy policy;
  private final ListMultimap<Key, Meter> meters = ArrayListMultimap.create();

  Meters(Policy policy) {
    this.policy = policy;
  }

  public void start(Meter meter) {
    meters.put(meter.key, meter);
  }

  /**
   * Returns the largest share of any hourly budget that the question took.
   *
   * @param answerRows how many rows its answer has
   */
  public double stop(Meter meter, int answerRows) {
    meters.remove(meter.key, meter);
    Map<Resource, Long> elsewhere = new EnumMap<>(Resource.class);
    meter.queries.forEach(query -> add(elsewhere, mostDisclosed(query, answerRows)));
    if (meter.queries.isEmpty()) {
      // This site was not asked, so only the answer shows what the others gave.
      long most = policy.allowance(Resource.DISCLOSED_ROWS).perQuery();
      elsewhere.put(Resource.DISCLOSED_ROWS, Math.min(answerRows, most));
    }
    return Math.max(share(meter.charged), share(elsewhere));
  }

  void admitted(Query query) {
    metersFor(query).forEach(meter -> meter.queries.add(query));
  }

  void charged(Query query, Map<Resource, Long> amounts) {
    metersFor(query).forEach(meter -> add(meter.charged, amounts));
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

  private List<Meter> metersFor(Query query) {
    return meters.isEmpty()
        ? List.of()
        : meters.get(
            new Key(
                query.getAskingSite(), query.getAnalyst(), query.getSql(), query.getAsOfMillis()));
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
