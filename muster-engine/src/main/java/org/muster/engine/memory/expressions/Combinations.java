package org.muster.engine.memory.expressions;

import org.muster.engine.kernels.Widening;
import org.muster.engine.kernels.WideningRuns;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Picks;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * One dictionary for several columns that have few values, such as a flow's direction, protocol and
 * flags. Whatever is computed from only those is computed once for each combination.
 *
 * @param ofRows the number of each row's combination, which is unsigned
 * @param values a row for each combination
 */
@SuppressWarnings("ArrayRecordComponent")
public record Combinations(byte[] ofRows, int count, Page.Block values) {
  public static final int MOST = 256;

  private static final int[] ALL = Rows.numbers(0, MOST);

  /** Makes it a page with a row for each combination. */
  public Page onto(Page page) {
    return page.turnTo(values, ALL, count);
  }

  /** Fills an empty vector with the value that another has for each of some rows' combinations. */
  public void expand(Vector ofEach, int[] rows, int size, Vector target) {
    if (ofEach.isPlain() && ofEach.isConstant()) {
      target.repeat(ofEach.value(0), size);
      return;
    }
    target.grow(size);
    boolean[] nulls = ofEach.nulls();
    if (Picks.areRun(rows, size)) {
      WideningRuns.lookUp(ofRows, ofEach.values(), rows[0], size, target.values());
      if (nulls != null) {
        WideningRuns.lookUp(ofRows, nulls, rows[0], size, target.allNulls());
      }
    } else {
      Widening.lookUp(ofRows, ofEach.values(), rows, size, target.values());
      if (nulls != null) {
        Widening.lookUp(ofRows, nulls, rows, size, target.allNulls());
      }
    }
    if (ofEach.field() == Field.VARCHAR) {
      target.adoptTexts(ofEach.dictionary(), 0);
    }
  }
}
