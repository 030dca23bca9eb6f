package org.muster.engine.rules;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Sort;
import org.muster.core.plan.SortKey;
import org.muster.engine.physical.Step;

/**
 * Sorts by every column. A site's replay and a checker must give the same rows, in whatever order
 * an engine happens to meet them. Only a site's LIMIT without any order is left as it is, since it
 * ends the scan early.
 */
final class BreakTies {
  private BreakTies() {}

  static Optional<Step> plan(Step step, PhysicalPlanner planner) {
    Sort sort = step.relation().getSort();
    if (planner.site().isPresent() && sort.getKeysCount() == 0) {
      return Optional.empty();
    }
    Sort.Builder total = sort.toBuilder();
    Set<Integer> keys = new HashSet<>();
    for (SortKey key : sort.getKeysList()) {
      keys.add(key.getColumn());
    }
    for (int column = 0; column < step.outline().outputs().size(); column++) {
      if (!keys.contains(column)) {
        total.addKeys(SortKey.newBuilder().setColumn(column));
      }
    }
    return Optional.of(Step.inDuckDb(Relation.newBuilder().setSort(total).build(), step.inputs()));
  }
}
