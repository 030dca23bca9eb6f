package org.muster.engine.duckdb.sql;

import org.muster.core.plan.Literal;
import org.muster.core.plan.Measure;
import org.muster.core.plan.WindowCall;
import org.muster.core.plan.WindowCall.Bound;

/**
 * Keeps an ordered aggregate over whole partitions away from DuckDB's shortcut for such frames.
 *
 * <p>That shortcut sorts the rows of many partitions together, by a partition number of 16 bits.
 * With more partitions, DuckDB 1.5.6 gives each the value of another. A frame that ends so far
 * ahead that no partition reaches it holds the same rows, and is computed as a moving frame is. See
 * journal/bugs/window-gave-another-partitions-value.md.
 *
 * <p>With a total of doubles, which is computed in Java, the shortcut would end the process.
 */
final class WholeFrames {
  private static final Bound FIRST_ROW = Bound.newBuilder().setKind(Bound.Kind.UNBOUNDED).build();
  private static final Bound BEYOND_ANY_ROW =
      Bound.newBuilder()
          .setKind(Bound.Kind.FOLLOWING)
          .setDistance(Literal.newBuilder().setInteger(1L << 60))
          .build();

  private WholeFrames() {}

  /** A call with the same meaning. */
  static WindowCall bounded(WindowCall call) {
    Measure measure = call.getMeasure();
    boolean isOrdered = call.getOrderByCount() + measure.getOrderByCount() > 0;
    boolean sortsPartitions = call.getPartitionByCount() > 0 && isOrdered && !measure.getDistinct();
    if (call.getFunction() != WindowCall.Function.MEASURE
        || !(sortsPartitions || Measures.addsDoubles(measure))
        || !isEdge(call.getLower(), call)
        || !isEdge(call.getUpper(), call)) {
      return call;
    }
    WindowCall.Builder bounded =
        call.toBuilder().setRows(true).setLower(FIRST_ROW).setUpper(BEYOND_ANY_ROW);
    if (measure.getOrderByCount() > 0) {
      // In a moving frame, the aggregate's own order would be sorted anew for each row.
      bounded
          .clearOrderBy()
          .addAllOrderBy(measure.getOrderByList())
          .setMeasure(measure.toBuilder().clearOrderBy());
    }
    return bounded.build();
  }

  /** A range of peers is the whole partition if nothing orders the rows within it. */
  private static boolean isEdge(Bound bound, WindowCall call) {
    return bound.getKind() == Bound.Kind.UNBOUNDED
        || (bound.getKind() == Bound.Kind.CURRENT_ROW
            && !call.getRows()
            && call.getOrderByList().stream()
                .allMatch(key -> call.getPartitionByList().contains(key.getColumn())));
  }
}
