package org.muster.ingest.netflow;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers what exporters have said about themselves, such as their templates. Beyond a limit, the
 * least recently used is forgotten.
 */
final class ExporterTemplates {
  private static final int MOST_TEMPLATE_BYTES = 2 << 20;
  private static final int OVERHEAD_BYTES = 32;
  private static final int MOST_EXPORTERS = 10_000;

  record Key(Exporter exporter, int id) {}

  /**
   * Several exporters may share an address, and then only their ports differ. But a port changes
   * when its exporter restarts, so the latest template from any port is kept too, under port 0.
   */
  private record PortKey(Key key, int port) {}

  private record BootKey(Exporter exporter, int port) {}

  /**
   * When an exporter started; 0 if that is not known.
   *
   * @param stretch the messages among which it said so
   */
  record Boot(long millis, Numbering.Stretch stretch) {
    static final Boot UNKNOWN = new Boot(0, Numbering.Stretch.UNKNOWN);
  }

  private final Cache<PortKey, Template> templates =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MOST_TEMPLATE_BYTES)
          .<PortKey, Template>weigher((_, template) -> OVERHEAD_BYTES + template.record().size())
          .build();
  private final Cache<BootKey, Boot> boots =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MOST_EXPORTERS).build();
  private long changes;

  @Nullable Template find(Key key, int port) {
    Template latest = templates.getIfPresent(new PortKey(key, 0));
    Template own = templates.getIfPresent(new PortKey(key, port));
    return own != null ? own : latest;
  }

  boolean hasOwn(Key key, int port) {
    return templates.getIfPresent(new PortKey(key, port)) != null;
  }

  void learn(Exporter exporter, int port, Template template) {
    Key key = new Key(exporter, template.id());
    remember(new PortKey(key, port), template);
    remember(new PortKey(key, 0), template);
  }

  private void remember(PortKey key, Template template) {
    if (!template.equals(templates.getIfPresent(key))) {
      templates.put(key, template);
      changes++;
    }
  }

  Stream<Exporter> exporters() {
    return templates.asMap().keySet().stream().map(known -> known.key().exporter());
  }

  Boot boot(Exporter exporter, int port) {
    return Objects.requireNonNullElse(
        boots.getIfPresent(new BootKey(exporter, port)), Boot.UNKNOWN);
  }

  void noteBoot(Exporter exporter, int port, Boot boot) {
    if (!exporter.isIpfix()) {
      return;
    }
    if (boot.millis() != boot(exporter, port).millis()) {
      changes++;
    }
    boots.put(new BootKey(exporter, port), boot);
  }

  long changes() {
    return changes;
  }

  void saveInto(SavedTemplates.Builder saved) {
    templates
        .asMap()
        .forEach(
            (known, template) ->
                saved
                    .addEntriesBuilder()
                    .setSender(known.key().exporter().sender())
                    .setVersion(known.key().exporter().version())
                    .setDomain(known.key().exporter().domain())
                    .setPort(known.port())
                    .setOptions(template.options())
                    .setRecord(template.record()));
    boots
        .asMap()
        .forEach(
            (known, boot) ->
                saved
                    .addBootsBuilder()
                    .setSender(known.exporter().sender())
                    .setDomain(known.exporter().domain())
                    .setPort(known.port())
                    .setMillis(boot.millis()));
  }

  void restore(SavedTemplates saved) {
    for (SavedTemplates.Entry entry : saved.getEntriesList()) {
      Exporter exporter = new Exporter(entry.getSender(), entry.getVersion(), entry.getDomain());
      Template template =
          Template.parse(
              entry.getRecord().asReadOnlyByteBuffer(), exporter.isIpfix(), entry.getOptions());
      remember(new PortKey(new Key(exporter, template.id()), entry.getPort()), template);
    }
    for (SavedTemplates.Boot boot : saved.getBootsList()) {
      noteBoot(
          new Exporter(boot.getSender(), Exporter.IPFIX, boot.getDomain()),
          boot.getPort(),
          new Boot(boot.getMillis(), Numbering.Stretch.UNKNOWN));
    }
  }
}
