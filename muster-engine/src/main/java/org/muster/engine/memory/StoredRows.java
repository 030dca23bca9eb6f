package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.List;
import org.muster.core.plan.Expression;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Interpreter;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/** One scan's view of a site's recent rows, with all the columns of its {@link Pipeline.Stored}. */
final class StoredRows {
  private final Pipeline.Stored source;
  private final RecentRows recent;
  private final Interpreter interpreter;
  private final List<Scalar> searches = new ArrayList<>();
  private final Page searched;

  StoredRows(Pipeline.Stored source, RecentRows recent, Resources resources) {
    this.source = source;
    this.recent = recent;
    interpreter = new Interpreter(source.types(), resources);
    searched = new Page(source.types());
    for (Pipeline.Stored.Search search : source.searches()) {
      Scalar addresses = interpreter.compile(Expressions.column(search.column()));
      searches.add(
          onceForEachAddress(
              search.column(),
              page -> List.of(search.networks().holds(new Rows(addresses.evaluate(page))))));
    }
  }

  Pipeline.Stored source() {
    return source;
  }

  RecentRows recent() {
    return recent;
  }

  Interpreter interpreter() {
    return interpreter;
  }

  Page.Block blockOf(Segment segment) {
    Page.Block plain = recent.blockOf(segment);
    return (field, target, rows, count) -> {
      if (field < recent.fieldCount()) {
        plain.appendTo(field, target, rows, count);
      } else {
        Scalar search = searches.get(field - recent.fieldCount());
        target.append(search.evaluate(searched.turnTo(plain, rows, count)).getFirst(), 0, count);
      }
    };
  }

  /** The scalar gives one where the condition is true. It may give false for NULL. */
  Scalar compileCondition(Expression condition) {
    Scalar test = interpreter.compile(condition);
    return source
        .onlyAddressOf(List.of(condition))
        .map(column -> onceForEachAddress(column, test))
        .orElse(test);
  }

  AddressMemo memo(int column, AddressMemo.Calculation calculation) {
    return new AddressMemo(
        interpreter.compile(source.codesOf(column)),
        recent.dictionaryOf(column).size(),
        new Page(source.types()),
        calculation);
  }

  private Scalar onceForEachAddress(int column, Scalar condition) {
    AddressMemo memo =
        memo(
            column,
            (page, numbers) -> {
              long[] truths = condition.evaluate(page).getFirst().values();
              for (int row = 0, size = page.size(); row < size; row++) {
                numbers[row] = (int) truths[row];
              }
            });
    int[] numbers = new int[Page.MOST_ROWS];
    Vector truths = new Vector(Field.BOOLEAN);
    return page -> {
      memo.apply(page, numbers);
      truths.clear();
      truths.append(numbers, page.size());
      return List.of(truths);
    };
  }
}
