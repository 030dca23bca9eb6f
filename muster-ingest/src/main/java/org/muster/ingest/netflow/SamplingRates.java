package org.muster.ingest.netflow;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.netflow.SavedTemplates.Sampling.Scope;

/**
 * The sampling rates that exporters have announced in options records: one packet in how many they
 * see. A rate applies to one sampler, one input interface, or the whole exporter. Beyond a limit,
 * the least recently used rate is forgotten.
 */
final class SamplingRates {
  private static final int MOST_RATES = 20_000;

  /** As with templates, the latest rate from any port is kept too, under port 0. */
  private record Key(Exporter exporter, int port, Scope scope, long id) {}

  private final Cache<Key, Integer> rates =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MOST_RATES).build();
  private long changes;

  void learn(Exporter exporter, int port, DataRecord options) {
    remember(exporter, port, options);
    remember(exporter, 0, options);
  }

  private void remember(Exporter exporter, int port, DataRecord options) {
    Integer rate = statedIn(options);
    if (rate != null) {
      Key key = new Key(exporter, port, Scope.EXPORTER, 0);
      if (options.has(Element.SAMPLER)) {
        key = new Key(exporter, port, Scope.SAMPLER, options.get(Element.SAMPLER));
      } else if (options.get(Element.INPUT_INTERFACE) != 0) {
        key = new Key(exporter, port, Scope.INTERFACE, options.get(Element.INPUT_INTERFACE));
      }
      changes += rate.equals(rates.asMap().put(key, rate)) ? 0 : 1;
    }
  }

  /**
   * Returns the rate that the record states, or else the most specific one that applies to it, or
   * null if none does.
   */
  @Nullable Integer of(Exporter exporter, int port, DataRecord flow) {
    Integer rate = statedIn(flow);
    if (rate == null && flow.has(Element.SAMPLER)) {
      rate = rates.getIfPresent(new Key(exporter, port, Scope.SAMPLER, flow.get(Element.SAMPLER)));
    }
    if (rate == null && flow.has(Element.INPUT_INTERFACE)) {
      rate =
          rates.getIfPresent(
              new Key(exporter, port, Scope.INTERFACE, flow.get(Element.INPUT_INTERFACE)));
    }
    return rate != null ? rate : rates.getIfPresent(new Key(exporter, port, Scope.EXPORTER, 0));
  }

  long changes() {
    return changes;
  }

  void saveInto(SavedTemplates.Builder saved) {
    rates
        .asMap()
        .forEach(
            (key, rate) ->
                saved
                    .addSamplingsBuilder()
                    .setSender(key.exporter().sender())
                    .setVersion(key.exporter().version())
                    .setDomain(key.exporter().domain())
                    .setPort(key.port())
                    .setScope(key.scope())
                    .setId(key.id())
                    .setRate(rate));
  }

  void restore(SavedTemplates saved) {
    for (SavedTemplates.Sampling each : saved.getSamplingsList()) {
      Exporter exporter = new Exporter(each.getSender(), each.getVersion(), each.getDomain());
      rates.put(new Key(exporter, each.getPort(), each.getScope(), each.getId()), each.getRate());
    }
  }

  /**
   * Returns the rate that a record states. NetFlow gives the rate itself, and RFC 5477 gives one of
   * two ratios, which is rounded.
   */
  private static @Nullable Integer statedIn(DataRecord record) {
    double rate = (double) record.get(Element.SAMPLING_INTERVAL);
    if (record.get(Element.PACKETS_SAMPLED) > 0 && record.has(Element.PACKETS_PASSED_OVER)) {
      rate =
          1
              + (double) record.get(Element.PACKETS_PASSED_OVER)
                  / record.get(Element.PACKETS_SAMPLED);
    } else if (record.get(Element.SAMPLING_SIZE) > 0) {
      rate = (double) record.get(Element.SAMPLING_POPULATION) / record.get(Element.SAMPLING_SIZE);
    }
    return rate >= 1 && rate <= Integer.MAX_VALUE ? (int) Math.round(rate) : null;
  }
}
