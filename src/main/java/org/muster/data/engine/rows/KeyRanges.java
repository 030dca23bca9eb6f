package org.muster.data.engine.rows;

import com.google.common.collect.AbstractIterator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads sorted batches side by side, and gives all their rows for one range of the first column at
 * a time. No value is in two ranges, so each can be aggregated alone, inside the processor's cache.
 * The rows of a range are overwritten by the next.
 */
final class KeyRanges extends AbstractIterator<Rows> {
  private static final int LEAST_ROWS = 24_000;

  private final FirstColumn column;
  private final List<Cursor> cursors = new ArrayList<>();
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

  @Override
  protected @Nullable Rows computeNext() {
    range.clear();
    while (range.size() < LEAST_ROWS && !cursors.isEmpty()) {
      // Every batch has been unpacked at least as far as this.
      long[] end = cursors.stream().map(cursor -> cursor.last).min(Arrays::compare).orElseThrow();
      cursors.removeIf(cursor -> !cursor.takeThrough(end));
    }
    return range.size() > 0 ? range : endOfData();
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

    /** Says whether any rows are left. */
    boolean takeThrough(long[] end) {
      while (Arrays.compare(last, end) <= 0) {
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
      }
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
      return true;
    }
  }
}
