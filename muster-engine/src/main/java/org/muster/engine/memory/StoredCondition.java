package org.muster.engine.memory;

import java.util.List;
import org.muster.core.plan.Expression;
import org.muster.engine.rows.ValueSet;

/**
 * A condition on a site's recent rows, taken apart so that most of it can be tested on the numbers
 * that are stored. NOT is pushed down to the leaves, so a part either passes a row or does not, and
 * no NULL is left to think of.
 */
sealed interface StoredCondition {
  /** Passes the rows that all the parts do. */
  record All(List<StoredCondition> parts) implements StoredCondition {}

  /** Passes the rows that any of the parts does. */
  record Any(List<StoredCondition> parts) implements StoredCondition {}

  /** A column of whole numbers or times has one of some values. */
  record HasValue(int column, ValueSet values) implements StoredCondition {}

  /** A column of addresses has one of some. */
  record HasAddress(int column, CodeSet codes) implements StoredCondition {}

  /** Any other expression is true. */
  record IsTrue(Expression expression) implements StoredCondition {}
}
