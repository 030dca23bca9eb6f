package org.muster.ingest.sources;

import java.util.ArrayList;
import java.util.List;
import org.muster.store.batches.Gap;

/**
 * The gaps that the store has not taken yet. Those of one table and cause are joined, so they take
 * no more room however long that lasts. Thread-safe.
 */
final class PendingGaps {
  /** There are few, and searching them is cheaper than hashing a key for each record. */
  private final List<Gap> gaps = new ArrayList<>();

  synchronized void add(Gap gap) {
    for (int i = 0; i < gaps.size(); i++) {
      Gap known = gaps.get(i);
      if (known.table() == gap.table() && known.cause() == gap.cause()) {
        gaps.set(i, known.and(gap));
        return;
      }
    }
    gaps.add(gap);
  }

  synchronized List<Gap> all() {
    return List.copyOf(gaps);
  }

  synchronized List<Gap> take() {
    List<Gap> taken = all();
    gaps.clear();
    return taken;
  }
}
