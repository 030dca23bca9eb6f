package org.muster.ingest.netflow;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.netflow.MessageStream.Stretch;
import org.muster.ingest.netflow.SavedTemplates.Option.Kind;
import org.muster.ingest.netflow.SavedTemplates.Option.Scope;
import org.muster.ingest.totals.RunningTotal;

/**
 * What each sender has announced in options records: sampling rates, the meaning of a two-way
 * record's source, and its boot time. Beyond a limit, the least recently used is forgotten.
 */
final class Announcements {
  private static final int MOST_VALUES = 20_000;
  private static final int MOST_DOMAINS = 64;

  /**
   * @param millis 0 if the exporter has restarted since
   * @param stretch the messages among which it was announced, if that was in this run
   */
  record Boot(long millis, @Nullable Stretch stretch) {
    boolean isAfter(long exportMillis) {
      return millis > exportMillis + 2 * RunningTotal.JITTER_MILLIS;
    }
  }

  private record Key(Sender sender, Kind kind, Scope scope, long id) {}

  private final Cache<Key, Integer> values =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MOST_VALUES).build();
  private final Cache<Sender, Boot> boots = Numbering.bounded();
  private final Cache<Exporter, Sender> lastBooted = Numbering.bounded();

  /** The era in which each sender has last announced a rate. */
  private final Cache<Sender, Long> ratesAnnounced = Numbering.bounded();

  /** For each address, the port of each of its domains that has last announced a value. */
  private final Cache<String, Map<Exporter, Sender>> announcers = Numbering.bounded();

  /** What each sender announced first, if it had not restarted by then. */
  private final Cache<Key, Integer> firstRates = Numbering.bounded();

  private final Cache<Sender, Boot> firstBoots = Numbering.bounded();
  private final Runs runs;
  private long changes;

  Announcements(Runs runs) {
    this.runs = runs;
  }

  void learn(Message message, DataRecord options) {
    Sender sender = message.header().sender();
    Integer rate = options.statedRate();
    if (rate != null) {
      if (hasOutdatedRates(sender)) {
        values
            .asMap()
            .keySet()
            .removeIf(key -> key.sender().equals(sender) && key.kind() == Kind.RATE);
      }
      ratesAnnounced.put(sender, runs.era());
      remember(keyOf(sender, Kind.RATE, options), rate);
    }
    if (options.has(Element.BIFLOW_DIRECTION)) {
      remember(
          keyOf(sender, Kind.BIFLOW_DIRECTION, options),
          (int) options.get(Element.BIFLOW_DIRECTION));
    }
    if (options.get(Element.BOOT_MILLIS) != 0 && sender.exporter().isIpfix()) {
      remember(sender, new Boot(options.get(Element.BOOT_MILLIS), message.stretch()));
    } else if (!sender.exporter().isIpfix()) {
      remember(sender, new Boot(message.header().bootMillis(), message.stretch()));
    }
    if (!runs.isOutdated(0, sender)) {
      if (rate != null) {
        firstRates.asMap().putIfAbsent(keyOf(sender, Kind.RATE, options), rate);
      }
      if (sender.exporter().isIpfix()) {
        Boot boot = firstBoots.asMap().computeIfAbsent(sender, this::boot);
        if (boot != null && boot.isAfter(message.stream().sinceMillis())) {
          firstRates.asMap().keySet().removeIf(key -> key.sender().equals(sender));
        }
      }
    }
  }

  /** Takes over each sender's first options from further on, for its own flows before them. */
  void foresee(Announcements ahead) {
    values.putAll(Maps.filterKeys(ahead.firstRates.asMap(), key -> !hasAnyRate(key.sender())));
    ahead.firstBoots.asMap().forEach(boots.asMap()::putIfAbsent);
  }

  /** Returns the narrowest of the sender's values that applies to the flow. */
  @Nullable Integer find(Sender sender, Kind kind, DataRecord flow) {
    Integer value = ofSamplerOrInterface(sender, kind, flow);
    if (value == null) {
      value = values.getIfPresent(new Key(sender, kind, Scope.TEMPLATE, flow.templateId()));
    }
    return value != null ? value : values.getIfPresent(new Key(sender, kind, Scope.EXPORTER, 0));
  }

  /**
   * Returns the rate that the device's other domains agree on for the flow's sampler or interface.
   * IOS XE announces its samplers in one domain, and sends its flows in another.
   */
  @Nullable Integer rateInOtherDomains(
      Exporter exporter, DataRecord flow, Predicate<Sender> isSameDevice) {
    Integer agreed = null;
    for (Sender other : announcersAt(exporter).values()) {
      Integer rate =
          other.exporter().equals(exporter) || !isSameDevice.test(other)
              ? null
              : ofSamplerOrInterface(other, Kind.RATE, flow);
      if (rate != null && agreed != null && !rate.equals(agreed)) {
        return null;
      }
      agreed = rate != null ? rate : agreed;
    }
    return agreed;
  }

  /** Returns whether the sender has restarted, and has yet to announce its rates again. */
  boolean hasOutdatedRates(Sender sender) {
    Long era = ratesAnnounced.getIfPresent(sender);
    return era != null && runs.isOutdated(era, sender);
  }

  boolean hasAnyRate(Sender sender) {
    return ratesAnnounced.getIfPresent(sender) != null;
  }

  /** Returns the latest announcer of each domain at the exporter's address. */
  Map<Exporter, Sender> announcersAt(Exporter exporter) {
    return announcers.asMap().getOrDefault(exporter.sender(), Map.of());
  }

  /** Returns the sender itself if it has announced a boot time, or else the last port that has. */
  Sender announcerOfBoot(Sender sender) {
    return boot(sender) != null
        ? sender
        : lastBooted.asMap().getOrDefault(sender.exporter(), sender);
  }

  @Nullable Boot boot(Sender sender) {
    return boots.getIfPresent(sender);
  }

  void voidBoot(Sender sender) {
    if (boot(sender) != null) {
      remember(sender, new Boot(0, null));
    }
  }

  long changes() {
    return changes;
  }

  void saveInto(SavedTemplates.Builder saved) {
    values
        .asMap()
        .forEach(
            (key, value) -> {
              Exporter exporter = key.sender().exporter();
              saved
                  .addOptionsBuilder()
                  .setSender(exporter.sender())
                  .setVersion(exporter.version())
                  .setDomain(exporter.domain())
                  .setPort(key.sender().port())
                  .setKind(key.kind())
                  .setScope(key.scope())
                  .setId(key.id())
                  .setEra(ratesAnnounced.asMap().getOrDefault(key.sender(), 0L))
                  .setValue(value);
            });
    boots
        .asMap()
        .forEach(
            (sender, boot) ->
                saved
                    .addBootsBuilder()
                    .setSender(sender.exporter().sender())
                    .setDomain(sender.exporter().domain())
                    .setPort(sender.port())
                    .setVersion9(!sender.exporter().isIpfix())
                    .setMillis(boot.millis()));
    announcers
        .asMap()
        .values()
        .forEach(
            domains -> domains.values().forEach(sender -> saved.addAnnouncers(sender.toSaved())));
  }

  void restore(SavedTemplates saved) {
    for (SavedTemplates.Option each : saved.getOptionsList()) {
      Sender sender =
          new Sender(
              new Exporter(each.getSender(), each.getVersion(), each.getDomain()), each.getPort());
      remember(new Key(sender, each.getKind(), each.getScope(), each.getId()), each.getValue());
      if (each.getKind() == Kind.RATE) {
        ratesAnnounced.put(sender, each.getEra());
      }
    }
    for (SavedTemplates.Boot each : saved.getBootsList()) {
      int version = each.getVersion9() ? Exporter.NETFLOW_V9 : Exporter.IPFIX;
      remember(
          new Sender(new Exporter(each.getSender(), version, each.getDomain()), each.getPort()),
          new Boot(each.getMillis(), null));
    }
    saved.getAnnouncersList().forEach(port -> noteAnnouncer(Sender.of(port)));
  }

  private @Nullable Integer ofSamplerOrInterface(Sender sender, Kind kind, DataRecord flow) {
    Integer value =
        flow.has(Element.SAMPLER)
            ? values.getIfPresent(new Key(sender, kind, Scope.SAMPLER, flow.get(Element.SAMPLER)))
            : null;
    return value == null && flow.has(Element.INPUT_INTERFACE)
        ? values.getIfPresent(
            new Key(sender, kind, Scope.INTERFACE, flow.get(Element.INPUT_INTERFACE)))
        : value;
  }

  private static Key keyOf(Sender sender, Kind kind, DataRecord options) {
    if (options.has(Element.SAMPLER)) {
      return new Key(sender, kind, Scope.SAMPLER, options.get(Element.SAMPLER));
    }
    if (options.get(Element.INPUT_INTERFACE) != 0) {
      return new Key(sender, kind, Scope.INTERFACE, options.get(Element.INPUT_INTERFACE));
    }
    long template = options.get(Element.TEMPLATE_ID);
    return template >= Template.FIRST_ID && template != options.templateId()
        ? new Key(sender, kind, Scope.TEMPLATE, template)
        : new Key(sender, kind, Scope.EXPORTER, 0);
  }

  private void remember(Key key, Integer value) {
    changes += value.equals(values.asMap().put(key, value)) ? 0 : 1;
    noteAnnouncer(key.sender());
  }

  private void remember(Sender sender, Boot boot) {
    Boot before = boots.asMap().put(sender, boot);
    changes += before != null && before.millis() == boot.millis() ? 0 : 1;
    lastBooted.put(sender.exporter(), sender);
  }

  private void noteAnnouncer(Sender sender) {
    Map<Exporter, Sender> domains =
        announcers.asMap().computeIfAbsent(sender.exporter().sender(), _ -> new HashMap<>());
    if (domains.size() < MOST_DOMAINS || domains.containsKey(sender.exporter())) {
      domains.put(sender.exporter(), sender);
    }
  }
}
