package org.muster.engine.rows.packing;

import com.google.common.collect.AbstractIterator;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.ordering.FirstColumn;

/**
 * Reads sorted batches side by side, and gives all their rows for one range of the first column at
 * a time. No value is in two ranges, so each can be aggregated alone, inside the processor's cache.
 * The rows of a range are overwritten by the next.
 */
final class KeyRanges extends AbstractIterator<Rows> {
  private static final int LEAST_ROWS = 8_000;

  private final FirstColumn column;
  private final PriorityQueue<Cursor> cursors =
      new PriorityQueue<>((one, other) -> Arrays.compare(one.last, other.last));
  private final Rows range;

  KeyRanges(List<Iterator<Rows>> batches, List<Field> fields, FirstColumn column) {
    this.column = column;
    range = Rows.empty(fields);
    for (Iterator<Rows> pages : batches) {
      if (pages.hasNext()) {
        cursors.add(new Cursor(pages));
      }
    }
  }

  /** Takes whole pages in the order of their ends, and then cuts each open page once. */
  @Override
  protected @Nullable Rows computeNext() {
    if (cursors.isEmpty()) {
      return endOfData();
    }
    range.clear();
    long[] end;
    do {
      Cursor earliest = cursors.remove();
      end = earliest.last;
      if (earliest.takePage()) {
        cursors.add(earliest);
      }
    } while (!cursors.isEmpty()
        && (range.size() < LEAST_ROWS || Arrays.equals(cursors.element().last, end)));
    for (Cursor cursor : cursors) {
      cursor.takeThrough(end);
    }
    return range;
  }

  private final class Cursor {
    private final Iterator<Rows> pages;
    private Rows page;
    private long[] last;
    private int next;

    Cursor(Iterator<Rows> pages) {
      this.pages = pages;
      page = pages.next();
      last = column.valueAt(page, page.size() - 1);
    }

    /** Takes the rest of the page, and says whether there is another. */
    boolean takePage() {
      range.append(page, next, page.size());
      if (!pages.hasNext()) {
        return false;
      }
      page = pages.next();
      next = 0;
      if (column.compare(page, 0, last) < 0) {
        throw QueryException.damagedBatch();
      }
      last = column.valueAt(page, page.size() - 1);
      return true;
    }

    /** The page must go on beyond this end. */
    void takeThrough(long[] end) {
      int from = next;
      int beyond = page.size() - 1;
      while (next < beyond) {
        int middle = (next + beyond) >>> 1;
        if (column.compare(page, middle, end) <= 0) {
          next = middle + 1;
        } else {
          beyond = middle;
        }
      }
      range.append(page, from, next);
    }
  }
}
