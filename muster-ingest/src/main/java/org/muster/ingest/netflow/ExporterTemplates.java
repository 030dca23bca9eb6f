package org.muster.ingest.netflow;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Remembers exporters' templates. Beyond a limit, the least recently used is forgotten. */
final class ExporterTemplates {
  private static final int MOST_TEMPLATE_BYTES = 2 << 20;
  private static final int OVERHEAD_BYTES = 32;

  record Key(Exporter exporter, int id) {}

  /**
   * Several exporters may share an address, and then only their ports differ. But a port changes
   * when its exporter restarts, so the latest template from any port is kept too, under port 0. It
   * is lent only on proof, since another device may have another layout under its number.
   */
  private record PortKey(Key key, int port) {}

  private record Learned(Template template, long era, int port) {}

  private final Runs runs;
  private final BiPredicate<Sender, Sender> areOneDevice;
  private final Cache<PortKey, Learned> templates =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MOST_TEMPLATE_BYTES)
          .<PortKey, Learned>weigher((_, each) -> OVERHEAD_BYTES + each.template().record().size())
          .build();
  private final Cache<Sender.Socket, Boolean> sendersOfFlows = Numbering.bounded();
  private final Cache<Sender.Socket, Boolean> sendersOfOptions = Numbering.bounded();
  private long changes;

  /**
   * @param areOneDevice whether a port may borrow the other's templates
   */
  ExporterTemplates(Runs runs, BiPredicate<Sender, Sender> areOneDevice) {
    this.runs = runs;
    this.areOneDevice = areOneDevice;
  }

  /** Returns the template, unless it has not come in the sender's present run. */
  @Nullable Template find(Sender sender, int id) {
    return find(sender, id, lender -> areOneDevice.test(sender, lender));
  }

  /** Likewise, but borrows from the ports that pass this test. */
  @Nullable Template find(Sender sender, int id, Predicate<Sender> lends) {
    Learned known = ofAnyRun(sender, id, lends);
    return known == null || runs.isOutdated(known.era(), sender) ? null : known.template();
  }

  /** Returns whether the last template of this number was the same, in whichever run. */
  boolean isUnchanged(Sender sender, Template template) {
    return template.equals(last(sender, template.id()));
  }

  /** Returns the last template of this number, in whichever run. */
  @Nullable Template last(Sender sender, int id) {
    Learned known = ofAnyRun(sender, id, lender -> areOneDevice.test(sender, lender));
    return known == null ? null : known.template();
  }

  private @Nullable Learned ofAnyRun(Sender sender, int id, Predicate<Sender> lends) {
    Key key = new Key(sender.exporter(), id);
    Learned latest = templates.getIfPresent(new PortKey(key, 0));
    Learned own = templates.getIfPresent(new PortKey(key, sender.port()));
    return own != null
            || latest == null
            || !lends.test(new Sender(sender.exporter(), latest.port()))
        ? own
        : latest;
  }

  /** Returns whether the port has sent a template of anything but options, in any domain. */
  boolean describesFlows(Sender sender) {
    return sendersOfFlows.getIfPresent(sender.socket()) != null;
  }

  boolean describesOptions(Sender sender) {
    return sendersOfOptions.getIfPresent(sender.socket()) != null;
  }

  /** Takes note of the ports that send flows further on. */
  void foresee(ExporterTemplates ahead) {
    sendersOfFlows.putAll(ahead.sendersOfFlows.asMap());
  }

  void learn(Exporter exporter, int port, Template template) {
    Key key = new Key(exporter, template.id());
    Learned learned = new Learned(template, runs.era(), port);
    remember(new PortKey(key, port), learned);
    remember(new PortKey(key, 0), learned);
  }

  private void remember(PortKey key, Learned learned) {
    if (key.port() != 0) {
      (learned.template().options() ? sendersOfOptions : sendersOfFlows)
          .put(new Sender(key.key().exporter(), key.port()).socket(), true);
    }

    if (!learned.equals(templates.asMap().put(key, learned))) {
      changes++;
    }
  }

  long changes() {
    return changes;
  }

  void saveInto(SavedTemplates.Builder saved) {
    templates
        .asMap()
        .forEach(
            (known, learned) ->
                saved
                    .addEntriesBuilder()
                    .setSender(known.key().exporter().sender())
                    .setVersion(known.key().exporter().version())
                    .setDomain(known.key().exporter().domain())
                    .setPort(known.port())
                    .setEra(learned.era())
                    .setLender(learned.port())
                    .setOptions(learned.template().options())
                    .setRecord(learned.template().record()));
  }

  void restore(SavedTemplates saved) {
    for (SavedTemplates.Entry entry : saved.getEntriesList()) {
      Exporter exporter = new Exporter(entry.getSender(), entry.getVersion(), entry.getDomain());
      Template template =
          Template.parse(
              entry.getRecord().asReadOnlyByteBuffer(), exporter.isIpfix(), entry.getOptions());
      remember(
          new PortKey(new Key(exporter, template.id()), entry.getPort()),
          new Learned(template, entry.getEra(), entry.getLender()));
    }
  }
}
