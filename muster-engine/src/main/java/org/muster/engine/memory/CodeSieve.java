package org.muster.engine.memory;

import com.google.common.collect.Iterators;
import java.util.Iterator;
import org.muster.engine.kernels.Matching;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;

/** Wants only the rows that have, in one column, a code from one to just before another. */
record CodeSieve(int column, int fromCode, int toCode) {
  /** The scalar gives that column's codes. */
  Iterator<Page> sift(Iterator<Page> pages, Scalar codes) {
    return between(fromCode, toCode, pages, codes);
  }

  /** The rows for which a scalar gives a number from one to just before another. */
  static Iterator<Page> between(int from, int to, Iterator<Page> pages, Scalar numbers) {
    int[] places = new int[Page.MOST_ROWS];
    return Iterators.filter(
        pages,
        page -> {
          long[] values = numbers.evaluate(page).getFirst().values();
          int count = Matching.selectBetween(values, page.size(), from, to, places);
          return page.narrowTo(places, count).size() > 0;
        });
  }
}
