package org.muster.ingest.sources;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.store.Gap;
import org.muster.store.GapCause;

/**
 * The gaps that the store has not taken yet. Those of one table and cause are joined, so they take
 * no more room however long that lasts. Thread-safe.
 */
final class PendingGaps {
  private record Kind(@Nullable Table table, GapCause cause) {}

  private final Map<Kind, Gap> gaps = new LinkedHashMap<>();

  synchronized void add(Gap gap) {
    gaps.merge(new Kind(gap.table(), gap.cause()), gap, Gap::and);
  }

  synchronized List<Gap> all() {
    return List.copyOf(gaps.values());
  }

  synchronized List<Gap> take() {
    List<Gap> taken = all();
    gaps.clear();
    return taken;
  }
}
