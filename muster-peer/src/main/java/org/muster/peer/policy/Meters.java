package org.muster.peer.policy;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.muster.core.query.Query;

/** Makes meters, and knows those of the standing questions' ticks. Use it on the loop. */
public final class Meters {
  /** Tells a tick from others that are under way. */
  public record Tick(String site, String analyst, long asOfMillis) {}

  private final Supplier<Policy> policy;
  private final Map<Tick, Meter> ticks = new HashMap<>();

  Meters(Supplier<Policy> policy) {
    this.policy = policy;
  }

  Meter newMeter() {
    return new Meter(this::mostDisclosedBy);
  }

  public void start(Tick tick) {
    ticks.put(tick, newMeter());
  }

  Optional<Meter> of(Tick tick) {
    return Optional.ofNullable(ticks.get(tick));
  }

  /** Returns the tick's {@link Meter#credibleShare}. */
  public double stop(Tick tick) {
    return Optional.ofNullable(ticks.remove(tick)).map(Meter::credibleShare).orElse(0.0);
  }

  void chargedHere(Query query, double share) {
    of(new Tick(query.getAskingSite(), query.getAnalyst(), query.getAsOfMillis()))
        .ifPresent(meter -> meter.chargedHere(query.getKey(), share));
  }

  /**
   * As a share of the default budgets, or of this site's if they are smaller. The announced size is
   * left out, since a longer answer is asked for again.
   */
  private double mostDisclosedBy(Query query) {
    Query.Builder unannounced = query.toBuilder();
    unannounced.getTermsBuilder().clearAnnouncedRows().clearAnnouncedBytes();
    try {
      return new Disclosure(unannounced.build())
          .atMost().entrySet().stream()
              .mapToDouble(most -> shareOf(most.getKey(), most.getValue()))
              .max()
              .orElse(0);
    } catch (Declined malformed) {
      return 0;
    }
  }

  private double shareOf(Resource resource, long amount) {
    Policy.Allowance standard = resource.standard();
    long perHour = Math.min(standard.perHour(), policy.get().allowance(resource).perHour());
    return Math.min(1, (double) Math.min(amount, standard.perQuery()) / Math.max(1, perHour));
  }
}
