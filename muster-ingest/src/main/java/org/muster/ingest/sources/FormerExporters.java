package org.muster.ingest.sources;

import java.time.Duration;

/** Converts what state formats before 8 saved of senders: regular ones, and their usual pauses. */
final class FormerExporters {
  private FormerExporters() {}

  static SavedExporters convert(SavedExporters saved, long nowMillis) {
    SavedExporters.Builder all = saved.toBuilder();
    for (SavedExporters.Exporter.Builder each : all.getExportersBuilderList()) {
      if (each.getUsualPauseSeconds() == 0) {
        continue;
      }
      if (each.getHeardMillis() == 0) {
        each.setHeardMillis(nowMillis - Duration.ofHours(each.getSilentHours() + 1).toMillis());
      }
      SavedExporters.Pause usual =
          SavedExporters.Pause.newBuilder()
              .setEndedMillis(nowMillis)
              .setNanos(Duration.ofSeconds(each.getUsualPauseSeconds()).toNanos())
              .build();
      // A pause is usual once it has come twice.
      each.addPauses(usual).addPauses(usual).setBursts(Pauses.BURSTS_TO_LEARN);
      each.clearUsualPauseSeconds();
    }
    return all.build();
  }
}
