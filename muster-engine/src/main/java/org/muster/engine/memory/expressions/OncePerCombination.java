package org.muster.engine.memory.expressions;

import com.google.common.base.Suppliers;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.muster.core.plan.Type;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Heap;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/** Evaluates an expression on a block's {@link Combinations}, if they have all that it reads. */
final class OncePerCombination implements Scalar {
  private final Scalar rowByRow;
  private final int[] fields;
  private final Supplier<Page> ownPage;
  private final Rows result;
  private final Heap heap;

  /** A scan by ranges of sources comes back to each block many times. */
  private final IdentityHashMap<byte[], Optional<Rows>> known = new IdentityHashMap<>();

  OncePerCombination(Scalar rowByRow, int[] fields, List<Type> columns, Type type, Heap heap) {
    this.heap = heap;
    this.rowByRow = rowByRow;
    this.fields = fields;
    ownPage = Suppliers.memoize(() -> new Page(columns));
    result = Rows.empty(Field.of(type));
  }

  @Override
  public List<Vector> evaluate(Page page) {
    Combinations combinations = page.combinationsOf(fields);
    if (combinations == null || page.size() <= combinations.count()) {
      return rowByRow.evaluate(page);
    }
    Optional<Rows> ofEach = known.computeIfAbsent(combinations.ofRows(), _ -> ofEach(combinations));
    if (ofEach.isEmpty()) {
      return rowByRow.evaluate(page);
    }
    result.clear();
    for (int field = 0; field < result.vectors().size(); field++) {
      combinations.expand(
          ofEach.get().vector(field), page.rows(), page.size(), result.vector(field));
    }
    return result.vectors();
  }

  private Optional<Rows> ofEach(Combinations combinations) {
    Rows copy = Rows.empty(result.fields());
    try {
      copy.append(new Rows(rowByRow.evaluate(combinations.onto(ownPage.get()))));
    } catch (Fallback perhapsOnExcludedRows) {
      return Optional.empty();
    }
    copy.vectors().forEach(Vector::dropUnusedMarks);
    return Optional.of(copy)
        .filter(_ -> copy.vector(0).carries() == null && heap.reserveHeap(copy.bytes(), 1));
  }
}
