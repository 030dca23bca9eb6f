package org.muster.testkit.questions;

import java.util.List;
import java.util.function.UnaryOperator;

/**
 * How to work out a question's rows on many machines, as a MapReduce job whose steps are written by
 * hand in DuckDB's SQL. A step reads an earlier one as a table of that name, and the rows of the
 * last are the question's.
 *
 * @param order what follows the question's ORDER BY, over the columns of the last step, and then
 *     any LIMIT. It is empty if the question has neither
 */
public record Recipe(List<Step> steps, String order) {
  /** Where a step runs, and what it reads there. */
  public enum Place {
    /**
     * On each machine, over the four tables of some of the covered sites. A site is never split
     * between machines. It also reads all the rows of the earlier {@link #ONCE} steps.
     */
    SITES,
    /**
     * On each machine, over the rows of earlier steps whose first column hashes to that machine. It
     * also reads all the rows of the earlier {@link #ONCE} steps.
     */
    PARTITIONS,
    /** On one machine, over all the rows of earlier steps. */
    ONCE
  }

  /** One query of a recipe. */
  public record Step(Place place, String name, String sql) {}

  /** The same recipe with each of its texts changed. */
  public Recipe map(UnaryOperator<String> change) {
    return new Recipe(
        steps.stream()
            .map(step -> new Step(step.place, step.name, change.apply(step.sql)))
            .toList(),
        change.apply(order));
  }
}
