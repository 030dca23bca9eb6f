package org.muster.engine.run;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Stage;
import org.muster.engine.physical.PhysicalPlan;
import org.muster.engine.physical.Target;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.RowSource;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.merging.KeyRanges;
import org.muster.engine.rows.merging.MergedRuns;
import org.muster.engine.rows.merging.OutOfOrderException;
import org.muster.engine.rows.ordering.OrderCheck;
import org.muster.engine.rows.packing.Batches;
import org.muster.engine.run.AfterExchange.Received;

/**
 * Runs a stage over one slice of its keys at a time. A stage that runs on every partition is right
 * for any number of partitions, so each slice is treated as a partition of its own. Every operator
 * then works in bounded room and near the cache, however many rows a reducer is sent.
 *
 * <p>Each slice sends its own partial groups, so the cuts show in the stage's rows. They therefore
 * depend on the input alone, and a slice that the heap has no room for is packed or spilled.
 */
final class SlicedStage {
  /** With fewer, starting the operators anew for each slice begins to show. */
  private static final int ROWS_IN_A_SLICE = 100_000;

  /** Each slice reads all the broadcast rows, so it should have so many times more of its own. */
  private static final int ROWS_PER_BROADCAST_ROW = 4;

  private static final int MOST_ROWS_IN_A_SLICE = 4 * ROWS_IN_A_SLICE;

  /** The exchanges whose keys are alike in this may be joined, so they are cut at the same keys. */
  private record KeyShape(boolean byPrefix, List<Boolean> areTexts) {}

  private final Reduction reduction;
  private final Stage stage;
  private final Map<Integer, Batches> received;

  SlicedStage(Reduction reduction, Stage stage, Map<Integer, Batches> received) {
    this.reduction = reduction;
    this.stage = stage;
    this.received = received;
  }

  boolean pays() {
    return !stage.getSingle()
        && received.keySet().stream()
            .allMatch(number -> isBroadcast(number) || canBeCut(exchange(number)))
        && received.entrySet().stream()
                .filter(each -> !isBroadcast(each.getKey()))
                .mapToLong(each -> each.getValue().count())
                .sum()
            > ROWS_IN_A_SLICE;
  }

  /** The sinks must not keep the runs that they are given. See {@link Reduction#inOrder}. */
  void run(List<Target> targets, BiFunction<Integer, Batches, Batches> prepared)
      throws SQLException {
    Map<Integer, Received> inputs = new HashMap<>();
    for (int number : received.keySet()) {
      if (isBroadcast(number)) {
        inputs.put(number, reduction.whole(number, requireNonNull(received.get(number))));
      }
    }
    long broadcast = inputs.values().stream().mapToLong(input -> input.rows().count()).sum();
    int sliceRows =
        Math.clamp(ROWS_PER_BROADCAST_ROW * broadcast, ROWS_IN_A_SLICE, MOST_ROWS_IN_A_SLICE);
    Map<KeyShape, Cut> cuts = new LinkedHashMap<>();
    for (int number : received.keySet()) {
      if (!isBroadcast(number)) {
        cuts.computeIfAbsent(shapeOf(exchange(number)), _ -> new Cut(sliceRows))
            .add(number, prepared.apply(number, requireNonNull(received.get(number))));
      }
    }
    List<SliceOutput> outputs =
        targets.stream().map(target -> SliceOutput.of(reduction, stage, target)).toList();
    List<Target> ofSlice = outputs.stream().map(SliceOutput::ofSlice).toList();
    PhysicalPlan physical = reduction.physical(stage.getSharedList(), ofSlice);
    while (advance(cuts.values(), inputs)) {
      long reserved = reduction.workspace().reservedHeap();
      reduction.run(physical, inputs, ofSlice);
      reduction.releaseHeapAbove(reserved);
      for (SliceOutput output : outputs) {
        output.endSlice();
      }
    }
    for (SliceOutput output : outputs) {
      output.finish();
    }
  }

  private static boolean advance(Collection<Cut> cuts, Map<Integer, Received> inputs) {
    boolean hasRows = false;
    for (Cut cut : cuts) {
      hasRows |= cut.advance(inputs);
    }
    return hasRows;
  }

  private Exchange exchange(int number) {
    return reduction.plan().getExchanges(number);
  }

  private boolean isBroadcast(int number) {
    return exchange(number).getDistribution() == Exchange.Distribution.BROADCAST;
  }

  /** Equal doubles may have different bits, and then lie apart. */
  private static boolean canBeCut(Exchange exchange) {
    return exchange.getDistribution() == Exchange.Distribution.HASH
        && !keyFields(exchange).contains(Field.DOUBLE);
  }

  private static KeyShape shapeOf(Exchange exchange) {
    return exchange.getByPrefix()
        ? new KeyShape(true, List.of())
        : new KeyShape(
            false, Lists.transform(keyFields(exchange), field -> field == Field.VARCHAR));
  }

  private static List<Field> keyFields(Exchange exchange) {
    return Field.of(Lists.transform(exchange.getKeysList(), exchange::getTypes));
  }

  /** Some exchanges that are cut at the same keys. */
  private final class Cut {

    private final KeyRanges ranges;
    private final List<SliceInput> parts = new ArrayList<>();

    Cut(int sliceRows) {
      ranges =
          KeyRanges.overflowing(
              sliceRows,
              reduction.neededHeap(),
              reduction.heap(),
              () -> parts.forEach(SliceInput::overflow));
    }

    void add(int number, Batches batches) {
      Exchange exchange = exchange(number);
      int[] key = Field.positions(exchange.getTypesList(), exchange.getKeysList());
      List<Iterator<Rows>> inputs =
          reduction.combines(number)
              ? List.of(new MergedRuns(number, exchange, batches, reduction.neededHeap()))
              : batches.readEach().stream().map(pages -> checked(pages, key)).toList();
      Rows gathered = ranges.add(inputs, batches.fields(), key, exchange.getByPrefix());
      parts.add(new SliceInput(reduction, number, gathered));
    }

    boolean advance(Map<Integer, Received> inputs) {
      boolean hasRows = ranges.advance();
      for (SliceInput part : parts) {
        RowSource rows = hasRows ? part.take() : new HeldRows();
        inputs.put(part.number(), new Received(rows, reduction.combines(part.number())));
      }
      return hasRows;
    }

    private static Iterator<Rows> checked(Iterator<Rows> pages, int[] key) {
      OrderCheck check = new OrderCheck(key, false);
      return Iterators.transform(
          pages,
          page -> {
            OutOfOrderException.unless(check.holdsWith(page));
            return page;
          });
    }
  }
}
