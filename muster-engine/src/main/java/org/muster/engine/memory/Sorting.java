package org.muster.engine.memory;

import com.google.common.math.LongMath;
import java.util.Iterator;
import java.util.List;
import org.muster.core.plan.Sort;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Interpreter;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Heap;
import org.muster.engine.rows.HeapPeak;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.ordering.SqlOrder;

/**
 * ORDER BY, with any limit and offset. Equal rows keep their order. With a limit it holds little
 * more than it gives: it drops the surplus whenever it has twice that many.
 */
public final class Sorting {
  private static final int LEAST_ROWS_TO_CUT = 1024;

  private final List<Type> types;
  private final List<SortKey> keys;
  private final long wanted;
  private final HeapPeak room;
  private Rows kept;

  private Sorting(List<Type> types, Sort sort, Heap heap) {
    this.types = types;
    keys = sort.getKeysList();
    wanted =
        sort.hasLimit() ? LongMath.saturatedAdd(sort.getOffset(), sort.getLimit()) : Long.MAX_VALUE;
    room = new HeapPeak(heap);
    kept = Rows.empty(Field.of(types));
  }

  /** Filters and projections of the result keep its order. */
  public static Pipeline run(Pipeline input, Sort sort, Resources resources) {
    Sorting sorting = new Sorting(input.types(), sort, resources);
    Scalar outputs = new Interpreter(input.source().types(), resources).compile(input.outputs());
    Iterator<Page> pages = Pages.of(input, resources).read();
    while (!sorting.hasAll() && pages.hasNext()) {
      sorting.take(new Rows(outputs.evaluate(pages.next())));
    }
    Rows result = sorting.sorted(sort.getOffset());
    sorting.room.shrinkTo(result.bytes());
    return Pipeline.of(new Pipeline.Held(input.types(), HeldRows.of(result)));
  }

  private boolean hasAll() {
    return wanted == 0 || (keys.isEmpty() && kept.size() >= wanted);
  }

  private void take(Rows page) {
    kept.append(page);
    // Sorting takes lanes, its own three arrays, and a copy of the rows.
    room.reach(
        kept.bytes()
            + (long) kept.size() * Long.BYTES * (3 + 2 * keys.size() + kept.vectors().size()));
    if (kept.size() >= LEAST_ROWS_TO_CUT && kept.size() / 2 >= wanted) {
      kept = sorted(0);
    }
  }

  private Rows sorted(long offset) {
    int end = (int) Math.min(kept.size(), wanted);
    Rows first = Rows.empty(kept.fields());
    first.append(kept, SqlOrder.of(kept, types, keys), (int) Math.min(offset, end), end);
    return first;
  }
}
