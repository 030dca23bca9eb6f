package org.muster.engine.rows.merging;

import com.google.common.collect.AbstractIterator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Type;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Heap;
import org.muster.engine.rows.HeapPeak;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.operators.SortedGrouping;
import org.muster.engine.rows.ordering.OrderCheck;
import org.muster.engine.rows.ordering.RowOrder;
import org.muster.engine.rows.packing.Batches;

/**
 * All the rows of an exchange's batches in their order, in runs that each overwrite the one before.
 * If the exchange's merge is a simple aggregate, it is applied on the way. A run may only be read,
 * and copied from. Reading may throw {@link OutOfOrderException}, or as {@link KeyRanges#advance}
 * does.
 */
public final class MergedRuns extends AbstractIterator<Rows> {
  /** Fewer stay in a processor's cache better, but each range has a cost for every batch. */
  private static final int ROWS_IN_A_RANGE = 16_384;

  private final Optional<SortedGrouping> grouping;
  private final int[] sortedBy;
  private final RowOrder order = new RowOrder();
  private final OrderCheck check;
  private final RankedTexts texts;
  private final KeyRanges ranges;
  private final Rows range;
  private final Rows sorted;
  private final HeapPeak totals;

  public MergedRuns(int number, Exchange exchange, Batches batches, Heap heap) {
    grouping = groupingOf(number, exchange);
    int keys =
        grouping.isPresent()
            ? exchange.getMerge().getAggregate().getKeysCount()
            : exchange.getTypesCount();
    sortedBy =
        Field.positions(exchange.getTypesList(), RowOrder.columnsOf(exchange).subList(0, keys));
    check = new OrderCheck(sortedBy, true);
    ranges = new KeyRanges(ROWS_IN_A_RANGE, heap);
    texts = new RankedTexts(batches, sortedBy, heap);
    List<Iterator<Rows>> inputs = batches.readEach().stream().map(texts::numbered).toList();
    range = ranges.add(inputs, texts.fields(), sortedBy, false);
    sorted = Rows.empty(texts.fields());
    totals = new HeapPeak(heap);
  }

  /** Whether the runs will have one row for each key of the exchange's merge. */
  public static boolean combine(int number, Exchange exchange) {
    return groupingOf(number, exchange).isPresent();
  }

  @Override
  protected @Nullable Rows computeNext() {
    if (!ranges.advance()) {
      return endOfData();
    }
    sorted.clear();
    if (grouping.isPresent()) {
      totals.reach(grouping.get().bytesFor(range.size()));
      grouping.get().group(range, sorted);
    } else {
      sorted.append(range, order.sort(range, sortedBy), 0, range.size());
    }
    // Each range is sorted here, so a batch's disorder matters only if it makes two overlap.
    OutOfOrderException.unless(check.holdsWithSorted(sorted));
    return texts.withTexts(sorted);
  }

  /** The merge must keep the rows' columns, and their order. */
  private static Optional<SortedGrouping> groupingOf(int number, Exchange exchange) {
    Aggregate merge = exchange.getMerge().getAggregate();
    List<Integer> keys = merge.getKeysList();
    if (!merge.getInput().hasReceive()
        || merge.getInput().getReceive() != number
        || keys.isEmpty()
        || !keys.equals(IntStream.range(0, keys.size()).boxed().toList())
        || !keys.containsAll(exchange.getKeysList())) {
      return Optional.empty();
    }
    List<Type> types = exchange.getTypesList();
    return SortedGrouping.of(merge, types, RowOrder.columnsOf(exchange))
        .filter(grouping -> Field.areAlike(grouping.resultTypes(), types));
  }
}
