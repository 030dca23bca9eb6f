package org.muster.engine.memory;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Interpreter;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.RowSource;
import org.muster.engine.rows.Rows;

/** The pages of rows that come in runs. Each condition sees what those before it have passed. */
final class RunPages implements Pages {
  /** Any number of rows. */
  record Run(Page.Block block, int size) {
    static Run of(Rows rows) {
      return new Run(
          (field, target, picks, count) -> {
            if (picks[count - 1] - picks[0] == count - 1) {
              target.append(rows.vector(field), picks[0], picks[0] + count);
            } else {
              target.append(rows.vector(field), picks, 0, count);
            }
          },
          rows.size());
    }
  }

  private final List<Type> types;
  private final Iterable<Run> runs;
  private final List<Scalar> conditions;
  private final Optional<CodedRows> coded;

  RunPages(List<Type> types, RowSource source, List<Expression> conditions, Resources resources) {
    this(types, () -> Iterators.transform(source.read(), Run::of), conditions, resources);
  }

  RunPages(List<Type> types, Iterable<Run> runs, List<Expression> conditions, Resources resources) {
    this.types = types;
    this.runs = runs;
    Interpreter interpreter = new Interpreter(types, resources);
    this.conditions = conditions.stream().map(interpreter::compile).toList();
    coded = Optional.empty();
  }

  RunPages(Pipeline.Encoded source, List<Expression> conditions, Resources resources) {
    CodedRows rows =
        new CodedRows(
            source, column -> Objects.requireNonNull(source.dictionaries().get(column)), resources);
    types = source.types();
    runs =
        () ->
            Iterators.transform(
                source.codes().runs(), run -> new Run(rows.blockOf(run.block), run.size));
    this.conditions = conditions.stream().map(rows::compileCondition).toList();
    coded = Optional.of(rows);
  }

  @Override
  public Optional<CodedRows> coded() {
    return coded;
  }

  @Override
  public Iterator<Page> read() {
    Page page = new Page(types);
    int[] rows = new int[Page.MOST_ROWS];
    return Iterators.concat(Iterators.transform(runs.iterator(), run -> read(run, page, rows)));
  }

  private Iterator<Page> read(Run run, Page page, int[] rows) {
    Page.Block block = run.block();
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
