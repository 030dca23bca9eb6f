package org.muster.engine.run;

import java.util.Optional;
import org.muster.core.query.Query;
import org.muster.engine.memory.Handover;
import org.muster.store.SiteStore;

/** A query that is one of a question's several passes. */
record PassInSeries(String askingSite, long series, boolean isScout) {
  private record Question(SiteStore store, String askingSite, long series) {}

  static Optional<PassInSeries> of(Query query) {
    return query.getSeries() == 0
        ? Optional.empty()
        : Optional.of(new PassInSeries(query.getAskingSite(), query.getSeries(), query.getScout()));
  }

  Handover handoverAt(SiteData site) {
    return site.memory()
        .handover(new Question(site.store(), askingSite, series), site.snapshot().head(), isScout);
  }
}
