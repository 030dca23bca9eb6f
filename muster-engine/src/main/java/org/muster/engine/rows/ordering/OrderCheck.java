package org.muster.engine.rows.ordering;

import org.jspecify.annotations.Nullable;
import org.muster.engine.rows.Rows;

/** Follows the pages of one batch, to see whether all its rows are in {@link RowOrder}. */
public final class OrderCheck {
  private final int[] fields;
  private final boolean strictly;

  private @Nullable RowKey last;
  private boolean holds = true;

  /**
   * @param strictly whether two rows that agree in these fields are out of order
   */
  public OrderCheck(int[] fields, boolean strictly) {
    this.fields = fields;
    this.strictly = strictly;
  }

  /** Whether the order still holds with this page, which must have rows. */
  public boolean holdsWith(Rows page) {
    holds = holdsWithSorted(page) && RowOrder.ascend(page, fields, strictly);
    return holds;
  }

  /** The same, for a page that is known to be in order within itself. */
  public boolean holdsWithSorted(Rows page) {
    // Kept in a field, this would keep the whole page on the heap.
    RowKey key = new RowKey(fields, false);
    holds = holds && (last == null || key.at(page, 0).compareWith(last) >= (strictly ? 1 : 0));
    last = holds ? key.at(page, page.size() - 1).copy() : null;
    return holds;
  }
}
