package org.muster.peer.policy;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Query;

/**
 * Measures what chosen analysts' questions take from the hourly budgets, so that this site can pace
 * its own standing questions. Use it on the loop.
 *
 * <p>Other sites are assumed to have this site's policy. Their logs may have more rows that match,
 * so for disclosure a question counts as the most that any site could be charged for it.
 */
public final class Meters {
  private record Analyst(String site, String name) {}

  private record Meter(Map<Resource, Long> charged, Map<Resource, Long> mostDisclosed) {}

  private final Policy policy;
  private final Map<Analyst, Meter> meters = new HashMap<>();

  Meters(Policy policy) {
    this.policy = policy;
  }

  public void start(String site, String analyst) {
    meters.put(
        new Analyst(site, analyst),
        new Meter(new EnumMap<>(Resource.class), new EnumMap<>(Resource.class)));
  }

  /** Returns the largest share of any hourly budget that was taken since the start. */
  public double stop(String site, String analyst) {
    Meter meter = meters.remove(new Analyst(site, analyst));
    return meter == null ? 0 : Math.max(share(meter.charged()), share(meter.mostDisclosed()));
  }

  void admitted(Query query) {
    Meter meter = meterFor(query);
    if (meter != null) {
      try {
        new Disclosure(query)
            .atMost()
            .forEach(
                (resource, amount) ->
                    meter
                        .mostDisclosed()
                        .merge(
                            resource,
                            Math.min(amount, policy.allowance(resource).perQuery()),
                            Long::sum));
      } catch (Declined malformed) {
        // Every site declines such a plan, so it discloses nothing.
      }
    }
  }

  void charged(Query query, Map<Resource, Long> amounts) {
    Meter meter = meterFor(query);
    if (meter != null) {
      amounts.forEach((resource, amount) -> meter.charged().merge(resource, amount, Long::sum));
    }
  }

  private @Nullable Meter meterFor(Query query) {
    return meters.isEmpty()
        ? null
        : meters.get(new Analyst(query.getAskingSite(), query.getAnalyst()));
  }

  private double share(Map<Resource, Long> amounts) {
    return amounts.entrySet().stream()
        .mapToDouble(
            taken ->
                (double) taken.getValue() / Math.max(1, policy.allowance(taken.getKey()).perHour()))
        .map(share -> Math.min(1, share))
        .max()
        .orElse(0);
  }
}
