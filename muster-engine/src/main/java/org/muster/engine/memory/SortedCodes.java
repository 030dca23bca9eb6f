package org.muster.engine.memory;

import org.muster.core.plan.Expression;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Heap;
import java.util.stream.IntStream;
import java.util.Iterator;
import com.google.common.collect.Iterators;
import java.util.List;
import java.util.Optional;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.rows.ordering.RowOrder;
import org.muster.engine.rows.Rows;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.core.plan.Type;
import org.muster.engine.rows.Vector;
/**
 * A pipeline's rows in an order that is not theirs. They are held and sorted with codes for their
 * addresses, which takes a third of the room, and are decoded a page at a time.
 */
final class SortedCodes {
  private static final int BYTES_TO_SORT_A_ROW = 24;

  private SortedCodes() {}

  /** Empty if the heap has no room. Each run is overwritten by the next. */
  static Optional<Iterator<Rows>> of(Pipeline pipeline, Pages pages, List<Integer> order, Heap heap) {
    CodedRows coded = pages.coded().orElseThrow();
    List<Expression> outputs = pipeline.outputs().stream().map(coded.source()::coded).toList();
    List<Type> types = Expressions.typesOf(outputs, coded.source().types());
    Scalar values = coded.interpreter().compile(outputs);
    Rows all = Rows.empty(Field.of(types));
    long reserved = 0;
    // Rows that are sorted by their source leave less to do.
    Iterator<Page> input =
        pages
            .sortedBy()
            .map(column -> pages.read(0, coded.dictionaryOf(column).size()))
            .orElseGet(pages::read);
    while (input.hasNext()) {
      all.append(new Rows(values.evaluate(input.next())));
      long more = all.bytes() + (long) BYTES_TO_SORT_A_ROW * all.size() - reserved;
      if (!heap.reserveSpareHeap(more, reserved)) {
        heap.releaseHeap(reserved);
        return Optional.empty();
      }
      reserved += more;
    }
    int[] sorted = new RowOrder().sort(all, Field.positions(types, order));
    Rows page = Rows.empty(Field.of(pipeline.types()));
    return Optional.of(
        Iterators.transform(
            IntStream.iterate(0, from -> from < all.size(), from -> from + Page.MOST_ROWS).iterator(),
            from -> {
              page.clear();
              int to = Math.min(all.size(), from + Page.MOST_ROWS);
              Iterator<Vector> held = all.vectors().iterator();
              Iterator<Vector> targets = page.vectors().iterator();
              for (int column = 0; column < outputs.size(); column++) {
                Expression output = pipeline.outputs().get(column);
                boolean isCode = !output.equals(outputs.get(column));
                for (int field = Field.of(types.get(column)).size(); field > 0; field--) {
                  Vector picked = targets.next();
                  picked.append(held.next(), sorted, from, to);
                  if (isCode) {
                    decode(coded.dictionaryOf(output.getColumn()), picked, targets);
                  }
                }
              }
              return page;
            }));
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
