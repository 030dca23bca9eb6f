package org.muster.engine.memory;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Expression;
import org.muster.engine.memory.expressions.Interpreter;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Rows;

/** The pages of rows that are on the heap. Each condition sees what those before it have passed. */
final class HeldPages implements Pages {
  private final Pipeline.Held held;
  private final List<Scalar> conditions;

  HeldPages(Pipeline.Held held, List<Expression> conditions, Resources resources) {
    this.held = held;
    Interpreter interpreter = new Interpreter(held.types(), resources);
    this.conditions = conditions.stream().map(interpreter::compile).toList();
  }

  @Override
  public Iterator<Page> read() {
    Page page = new Page(held.types());
    int[] rows = new int[Page.MOST_ROWS];
    return Iterators.concat(Iterators.transform(held.rows().read(), run -> read(run, page, rows)));
  }

  private Iterator<Page> read(Rows run, Page page, int[] rows) {
    Page.Block block =
        (field, target, picks, count) -> {
          if (picks[count - 1] - picks[0] == count - 1) {
            target.append(run.vector(field), picks[0], picks[0] + count);
          } else {
            target.append(run.vector(field), picks, 0, count);
          }
        };
    return new AbstractIterator<>() {
      private int next;

      @Override
      protected @Nullable Page computeNext() {
        while (next < run.size()) {
          int count = Math.min(rows.length, run.size() - next);
          for (int i = 0; i < count; i++) {
            rows[i] = next + i;
          }
          next += count;
          for (int i = 0; i < conditions.size() && count > 0; i++) {
            count = conditions.get(i).select(page.turnTo(block, rows, count), rows, rows);
          }
          if (count > 0) {
            return page.turnTo(block, rows, count);
          }
        }
        return endOfData();
      }
    };
  }
}
