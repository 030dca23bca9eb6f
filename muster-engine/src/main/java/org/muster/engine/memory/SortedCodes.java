package org.muster.engine.memory;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Type;
import org.muster.engine.kernels.Calculations;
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
 *
 * <p>If the heap has no room for all the rows, they come in several sorted pieces.
 */
final class SortedCodes extends AbstractIterator<Rows> {
  private static final int ROWS_IN_A_RUN = 1 << 13;

  private final Heap heap;
  private final List<Type> types;

  /** By the column, for those that are held as codes. */
  private final Map<Integer, AddressDictionary> dictionaries = new HashMap<>();

  private final Scalar values;
  private final Iterator<Page> input;
  private final int[] key;
  private final RowOrder order = new RowOrder();
  private final Rows decoded;
  private final Vector sortedCodes = new Vector(Field.INTEGER);
  private @Nullable KeyRanges ranges;
  private Rows unsorted;
  private long reservedBytes;

  SortedCodes(Pipeline pipeline, Pages pages, List<Integer> columns, Heap heap) {
    this.heap = heap;
    List<Expression> outputs = new ArrayList<>(pipeline.outputs());
    pages.coded().ifPresent(coded -> encode(outputs, coded));
    types = Expressions.typesOf(outputs, pipeline.source().types());
    values = pages.interpreter(pipeline, heap).compile(outputs);
    // Rows that are sorted by their source leave less to do.
    input =
        pages
            .sortedBy()
            .map(column -> pages.read(0, pages.coded().orElseThrow().dictionaryOf(column).size()))
            .orElseGet(pages::read);
    key = Field.positions(types, columns);
    unsorted = Rows.empty(Field.of(types));
    decoded = Rows.empty(Field.of(pipeline.types()));
  }

  private void encode(List<Expression> outputs, CodedRows coded) {
    for (int column = 0; column < outputs.size(); column++) {
      Expression output = outputs.get(column);
      boolean mayBeNull = GroupKeys.isAddressOrNull(output, coded.source());
      Expression address = mayBeNull ? output.getCall().getArguments(1) : output;
      Expression code = coded.source().coded(address);
      if (!code.equals(address)) {
        dictionaries.put(column, coded.dictionaryOf(address.getColumn()));
        outputs.set(column, mayBeNull ? onlyIf(output.getCall().getArguments(0), code) : code);
      }
    }
  }

  private static Expression onlyIf(Expression condition, Expression code) {
    Type type = CodedSource.CODE.toBuilder().setNullable(true).build();
    Expression none =
        Expression.newBuilder().setType(type).setLiteral(Literal.getDefaultInstance()).build();
    return Expressions.call(type, Call.Operator.CASE, List.of(condition, code, none));
  }

  /** Puts the next rows at hand, and says whether there were any. */
  private boolean advance() {
    if (ranges != null && ranges.advance()) {
      return true;
    }
    ranges = null;
    heap.releaseHeap(reservedBytes);
    reservedBytes = 0;
    List<Iterator<Rows>> runs = new ArrayList<>();
    for (boolean hasRoom = true; hasRoom && input.hasNext(); ) {
      unsorted.clear();
      do {
        unsorted.append(new Rows(values.evaluate(input.next())));
      } while (unsorted.size() < ROWS_IN_A_RUN && input.hasNext());
      if (runs.isEmpty() && !input.hasNext()) {
        return true;
      }
      Rows run = unsorted.pick(order.sort(unsorted, key), unsorted.size());
      runs.add(Iterators.singletonIterator(run));
      hasRoom = heap.reserveSpareHeap(run.bytes(), reservedBytes);
      reservedBytes += hasRoom ? run.bytes() : 0;
    }
    // The runs are counted already, and a range is small.
    ranges = KeyRanges.partingEquals(ROWS_IN_A_RUN, Heap.UNCOUNTED);
    unsorted = ranges.add(runs, unsorted.fields(), key, false);
    return ranges.advance();
  }

  @Override
  protected @Nullable Rows computeNext() {
    if (!advance()) {
      return endOfData();
    }
    int[] sorted = order.sort(unsorted, key);
    decoded.clear();
    Iterator<Vector> held = unsorted.vectors().iterator();
    Iterator<Vector> targets = decoded.vectors().iterator();
    for (int column = 0; column < types.size(); column++) {
      AddressDictionary dictionary = dictionaries.get(column);
      if (dictionary != null) {
        decode(dictionary, held.next(), sorted, targets);
        continue;
      }
      for (int field = Field.of(types.get(column)).size(); field > 0; field--) {
        targets.next().append(held.next(), sorted, 0, unsorted.size());
      }
    }
    return decoded;
  }

  private void decode(
      AddressDictionary dictionary, Vector codes, int[] sorted, Iterator<Vector> targets) {
    boolean[] nulls = codes.nulls();
    sortedCodes.clear();
    sortedCodes.append(codes, sorted, 0, codes.size());
    for (int field = 0, size = codes.size(); field < AddressDictionary.FIELDS.size(); field++) {
      Vector target = targets.next();
      dictionary.decode(field, sortedCodes, target);
      if (nulls != null) {
        Calculations.addNulls(sortedCodes.allNulls(), target.values(), target.allNulls(), size);
      }
    }
  }
}
