package org.muster.ingest.netflow;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Remembers what exporters have said about themselves, such as their templates. Beyond a limit, the
 * least recently used is forgotten.
 */
final class ExporterTemplates {
  private static final int MOST_TEMPLATE_BYTES = 1 << 20;
  private static final int OVERHEAD_BYTES = 32;
  private static final int MOST_EXPORTERS = 10_000;

  record Key(Exporter exporter, int id) {}

  private final Cache<Key, Template> templates =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MOST_TEMPLATE_BYTES)
          .<Key, Template>weigher((_, template) -> OVERHEAD_BYTES + template.record().size())
          .build();
  private final Cache<Exporter, Long> bootMillis =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MOST_EXPORTERS).build();
  private long changes;

  @Nullable Template find(Key key) {
    return templates.getIfPresent(key);
  }

  void learn(Exporter exporter, Template template) {
    Key key = new Key(exporter, template.id());
    if (!template.equals(find(key))) {
      templates.put(key, template);
      changes++;
    }
  }

  long bootMillis(Exporter exporter) {
    Long millis = bootMillis.getIfPresent(exporter);
    return millis == null ? 0 : millis;
  }

  void noteBoot(Exporter exporter, long millis) {
    bootMillis.put(exporter, millis);
  }

  long changes() {
    return changes;
  }

  void saveInto(SavedTemplates.Builder saved) {
    templates
        .asMap()
        .forEach(
            (key, template) ->
                saved
                    .addEntriesBuilder()
                    .setSender(key.exporter().sender())
                    .setVersion(key.exporter().version())
                    .setDomain(key.exporter().domain())
                    .setOptions(template.options())
                    .setRecord(template.record()));
  }

  void restore(SavedTemplates saved) {
    for (SavedTemplates.Entry entry : saved.getEntriesList()) {
      Exporter exporter = new Exporter(entry.getSender(), entry.getVersion(), entry.getDomain());
      learn(
          exporter,
          Template.parse(
              entry.getRecord().asReadOnlyByteBuffer(), exporter.isIpfix(), entry.getOptions()));
    }
  }
}
