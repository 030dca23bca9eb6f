package org.muster.engine.memory;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Heap;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.merging.KeyRanges;
import org.muster.engine.rows.ordering.RowOrder;

/**
 * Sorts a pipeline's rows with codes for their addresses, which take a third of the room. They are
 * held as short sorted runs, and those are merged and decoded one range of keys at a time, so that
 * no sort leaves the processor's cache. A run that it gives is overwritten by the next.
 */
final class SortedCodes extends AbstractIterator<Rows> {
  private static final int ROWS_IN_A_RUN = 1 << 13;

  private final Pipeline pipeline;
  private final Optional<CodedRows> coded;
  private final List<Expression> outputs;
  private final List<Type> types;
  private final int[] key;
  private final RowOrder order = new RowOrder();
  private final KeyRanges ranges;
  private final Rows decoded;
  private Rows unsorted;

  /** Whether all the rows are at hand, and need no merging. */
  private boolean hasOnlyRun;

  private SortedCodes(
      Pipeline pipeline, Optional<CodedRows> coded, List<Integer> columns, Heap heap) {
    this.pipeline = pipeline;
    this.coded = coded;
    outputs =
        pipeline.source() instanceof CodedSource source
            ? pipeline.outputs().stream().map(source::coded).toList()
            : pipeline.outputs();
    types = Expressions.typesOf(outputs, pipeline.source().types());
    key = Field.positions(types, columns);
    ranges = new KeyRanges(ROWS_IN_A_RUN, heap);
    unsorted = Rows.empty(Field.of(types));
    decoded = Rows.empty(Field.of(pipeline.types()));
  }

  /** Empty if the heap has no room. */
  static Optional<Iterator<Rows>> of(
      Pipeline pipeline, Pages pages, List<Integer> order, Heap heap) {
    SortedCodes sorted = new SortedCodes(pipeline, pages.coded(), order, heap);
    return sorted.hold(pages, heap) ? Optional.of(sorted) : Optional.empty();
  }

  private boolean hold(Pages pages, Heap heap) {
    Scalar values = pages.interpreter(pipeline, heap).compile(outputs);
    // Rows that are sorted by their source leave less to do.
    Iterator<Page> input =
        pages
            .sortedBy()
            .map(column -> pages.read(0, coded.orElseThrow().dictionaryOf(column).size()))
            .orElseGet(pages::read);
    List<Iterator<Rows>> runs = new ArrayList<>();
    long reserved = 0;
    while (input.hasNext()) {
      unsorted.clear();
      do {
        unsorted.append(new Rows(values.evaluate(input.next())));
      } while (unsorted.size() < ROWS_IN_A_RUN && input.hasNext());
      if (runs.isEmpty() && !input.hasNext()) {
        hasOnlyRun = true;
        return true;
      }
      Rows run = unsorted.pick(order.sort(unsorted, key), unsorted.size());
      if (!heap.reserveSpareHeap(run.bytes(), reserved)) {
        heap.releaseHeap(reserved);
        return false;
      }
      reserved += run.bytes();
      runs.add(Iterators.singletonIterator(run));
    }
    unsorted = ranges.add(runs, unsorted.fields(), key, false);
    return true;
  }

  @Override
  protected @Nullable Rows computeNext() {
    if (!hasOnlyRun && !ranges.advance()) {
      return endOfData();
    }
    hasOnlyRun = false;
    int[] sorted = order.sort(unsorted, key);
    decoded.clear();
    Iterator<Vector> held = unsorted.vectors().iterator();
    Iterator<Vector> targets = decoded.vectors().iterator();
    for (int column = 0; column < outputs.size(); column++) {
      Expression output = pipeline.outputs().get(column);
      for (int field = Field.of(types.get(column)).size(); field > 0; field--) {
        Vector picked = targets.next();
        picked.append(held.next(), sorted, 0, unsorted.size());
        if (!output.equals(outputs.get(column))) {
          decode(coded.orElseThrow().dictionaryOf(output.getColumn()), picked, targets);
        }
      }
    }
    return decoded;
  }

  /** The codes become the addresses' first field, and the next targets get the others. */
  private static void decode(AddressDictionary dictionary, Vector codes, Iterator<Vector> targets) {
    for (int field = 1; field < AddressDictionary.FIELDS.size(); field++) {
      Vector target = targets.next();
      target.append(codes, 0, codes.size());
      dictionary.decode(field, target, 0);
    }
    dictionary.decode(0, codes, 0);
  }
}
