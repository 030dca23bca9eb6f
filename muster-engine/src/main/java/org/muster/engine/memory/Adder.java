package org.muster.engine.memory;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.engine.rows.NarrowVector;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.operators.Combiner;
import org.muster.engine.rows.operators.Totals;

/** Takes the rows of segments that pass some tests into totals, or out of them. */
final class Adder {
  private final int[] fields;
  private final int[] measured;
  private final Rows input;
  private final Segment.Picks picks = new Segment.Picks();
  private final int[] groups = new int[Segment.MOST_ROWS];

  /** The combiner's input is the selection's columns. */
  Adder(RecentRows rows, Selection selection, Combiner combiner) {
    fields = rows.fieldsOf(selection.columns());
    measured = combiner.measuredFields();
    input = rows.emptyRows(fields);
  }

  /** Gives the number of rows that passed. Without numbers, all are of group 0. */
  int add(
      Segment segment, @Nullable NarrowVector numbers, List<Segment.Test> tests, Totals totals) {
    int count = read(segment, numbers, tests);
    if (count > 0) {
      totals.add(groups, count, input);
    }
    return count;
  }

  int subtract(Segment segment, NarrowVector numbers, List<Segment.Test> tests, Totals totals) {
    int count = read(segment, numbers, tests);
    if (count > 0) {
      totals.subtract(groups, count, input);
    }
    return count;
  }

  private int read(Segment segment, @Nullable NarrowVector numbers, List<Segment.Test> tests) {
    if (!segment.mayPass(tests)) {
      return 0;
    }
    segment.select(tests, picks);
    if (numbers != null) {
      numbers.getSmall(picks.rows, picks.count, groups);
    }
    input.clear();
    for (int field : measured) {
      segment.vector(fields[field]).appendTo(input.vector(field), picks.rows, picks.count);
    }
    return picks.count;
  }
}
