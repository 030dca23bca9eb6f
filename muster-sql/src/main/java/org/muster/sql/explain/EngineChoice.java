package org.muster.sql.explain;

import java.util.Optional;
import org.muster.core.plan.Plan;

/** Tells EXPLAIN how a stage is computed. The peers' engine decides that, and not the planner. */
public interface EngineChoice {
  EngineChoice UNKNOWN = (_, _) -> Optional.empty();

  Optional<String> describe(Plan plan, int stage);
}
