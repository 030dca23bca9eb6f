package org.muster.engine.rows.operators;

import java.util.List;
import org.muster.engine.kernels.Folds;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.ordering.Duplicates;

/**
 * Sums, least and greatest values of groups that mostly have one row, as those of a merge do. The
 * result for one row is that row's value. So each group's first row is copied, and only the later
 * rows are computed with. {@link Totals} visits every group three times more.
 */
record Folding(List<Totals.Step> steps) {
  static boolean suits(Totals.Step step) {
    return step.kind() != Totals.Kind.COUNT && step.distinct().isEmpty();
  }

  /** False if a sum might need more than 64 bits. */
  boolean takes(Rows input) {
    for (Totals.Step step : steps) {
      Vector values = input.vector(step.field());
      if (step.kind() == Totals.Kind.SUM && !(values.carries() == null && areSmall(values))) {
        return false;
      }
    }
    return true;
  }

  /** Appends each group's results to the fields of the measures. */
  void fold(Rows input, Duplicates rows, List<Vector> results) {
    for (int measure = 0; measure < steps.size(); measure++) {
      Totals.Step step = steps.get(measure);
      Vector values = input.vector(step.field());
      Vector totals = results.get(measure);
      int first = totals.size();
      totals.append(values, rows.firstRows(), 0, rows.groups());
      if (rows.later() > 0 && step.kind() == Totals.Kind.SUM) {
        sum(values, rows, totals, first);
      } else if (rows.later() > 0 && !values.repeats()) {
        Folds.greatest(
            values.values(),
            values.nulls(),
            step.kind() == Totals.Kind.LEAST ? -1 : 0,
            rows.laterRows(),
            rows.groupOfLater(),
            rows.later(),
            totals.values(),
            totals.nulls(),
            first);
      }
      totals.dropUnusedMarks();
    }
  }

  private static boolean areSmall(Vector values) {
    return values.repeats()
        ? values.value(0) == (int) values.value(0)
        : Folds.areSmall(values.values(), values.size());
  }

  /** A NULL holds zero, so it can be added like the rest. */
  private static void sum(Vector values, Duplicates rows, Vector totals, int first) {
    int[] groups = rows.groupOfLater();
    if (values.repeats()) {
      Folds.sum(values.value(0), groups, rows.later(), totals.values(), first);
      return;
    }
    Folds.sum(values.values(), rows.laterRows(), groups, rows.later(), totals.values(), first);
    boolean[] nulls = values.nulls();
    if (nulls != null) {
      Folds.all(nulls, rows.laterRows(), groups, rows.later(), totals.allNulls(), first);
    }
  }
}
