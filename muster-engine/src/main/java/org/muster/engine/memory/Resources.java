package org.muster.engine.memory;

import java.util.Optional;
import org.muster.core.plan.Table;
import org.muster.engine.rows.Heap;

/** What the in-memory engine needs from the place where a step runs. */
public interface Resources extends Heap {

  /**
   * Says that an operator is about to fill room which outlasts this reading. If the reading falls
   * back, all that it reserved is given up, and the action must then let go of that room.
   */
  default void onFallback(Runnable freeing) {}

  /** What the site keeps between queries. Empty after the first stage. */
  default Optional<Memory> memory() {
    return Optional.empty();
  }

  /** Present at a site, if the question has several passes. */
  default Optional<Handover> handover() {
    return Optional.empty();
  }

  /** As {@link TableCopy#covering}, for the step's snapshot. */
  default Optional<RecentRows> recentRows(Table table, long fromMicros) {
    return Optional.empty();
  }
}
