package org.muster.engine.memory.expressions;

import org.muster.engine.kernels.Widening;
import org.muster.engine.rows.Field;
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

  /** Appends, for each of some rows, the value that a vector has for its combination. */
  public void expand(Vector ofEach, int[] rows, int size, Vector target) {
    if (ofEach.isPlain() && ofEach.isConstant()) {
      target.repeat(ofEach.value(0), size);
      return;
    }
    int first = target.grow(size);
    Widening.lookUp(ofRows, ofEach.values(), rows, size, target.values(), first);
    boolean[] nulls = ofEach.nulls();
    if (nulls != null) {
      Widening.lookUp(ofRows, nulls, rows, size, target.allNulls(), first);
    }
    if (ofEach.field() == Field.VARCHAR) {
      target.adoptTexts(ofEach.dictionary(), first);
    }
  }
}
