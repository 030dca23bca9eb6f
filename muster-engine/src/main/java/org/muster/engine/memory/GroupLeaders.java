package org.muster.engine.memory;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Relation;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Type;
import org.muster.core.plan.Window;
import org.muster.core.plan.WindowCall;
import org.muster.engine.kernels.Frames;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.HeapPeak;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.KeyTable;

/**
 * Drops the rows that cannot be among the first few of their partition, before a window numbers the
 * rest. It serves {@code row_number() <= n}, {@code rank() <= n} and DISTINCT ON. Only the first
 * sort key is looked at, so that key's ties and NULLs are kept.
 */
public record GroupLeaders(List<Integer> partition, SortKey key, int count) {
  private static final int MOST = 100;
  private static final int FEW_GROUPS = 1 << 11;
  private static final int MOST_VALUES = 1 << 29;

  /** Present if the relation is a filter on the rank that a window just below it computes. */
  public static Optional<GroupLeaders> of(Relation relation, List<Type> windowInput) {
    Window window = relation.getFilter().getInput().getWindow();
    if (window.getCallsCount() != 1) {
      return Optional.empty();
    }
    WindowCall call = window.getCalls(0);
    List<Integer> partition = call.getPartitionByList();
    boolean suits =
        (call.getFunction() == WindowCall.Function.ROW_NUMBER
                || call.getFunction() == WindowCall.Function.RANK)
            && partition.stream().allMatch(column -> column >= 0 && column < windowInput.size())
            && KeyTable.suits(partition.stream().map(windowInput::get).toList());
    Optional<SortKey> key =
        call.getOrderByList().stream()
            .filter(each -> !partition.contains(each.getColumn()))
            .findFirst()
            .filter(first -> suits && InMemoryEngine.canRankBy(first, windowInput));
    return Expressions.conjuncts(relation.getFilter().getCondition()).stream()
        .flatMap(condition -> greatestRank(condition, windowInput.size()).stream())
        .findFirst()
        .flatMap(count -> key.map(first -> new GroupLeaders(partition, first, count)));
  }

  private static Optional<Integer> greatestRank(Expression condition, int rankColumn) {
    Call call = condition.getCall();
    if (!List.of(Call.Operator.LESS, Call.Operator.LESS_OR_EQUAL, Call.Operator.EQUAL)
            .contains(call.getOperator())
        || call.getArgumentsCount() != 2
        || !call.getArguments(0).hasColumn()
        || call.getArguments(0).getColumn() != rankColumn) {
      return Optional.empty();
    }
    long bound = call.getArguments(1).getLiteral().getInteger();
    return bound >= 1 && bound <= MOST ? Optional.of((int) bound) : Optional.empty();
  }

  /**
   * One pass keeps each row that is among the first of those so far. If the window can take one
   * range of sources at a time, which needs less memory than many groups do here, it soon throws
   * {@link Fallback}.
   */
  Pipeline.Held run(Pipeline rows, Resources resources) {
    OpenInput input = new OpenInput(rows, false, List.of(), resources);
    // A window with no partition has one group, and a constant is the key of that.
    List<Expression> keys =
        partition.isEmpty()
            ? List.of(Expressions.truth())
            : Lists.transform(partition, Expressions::column);
    int mostValues = keys.stream().anyMatch(input::isSortedBy) ? FEW_GROUPS * count : MOST_VALUES;
    List<Expression> coded = keys.stream().map(input::coded).toList();
    Scalar groupOf = input.compile(coded);
    Scalar valueOf = input.compile(List.of(input.held().get(key.getColumn())));
    Scalar outputs = input.compile(input.held());
    Best best =
        new Best(new KeyTable(Field.of(input.typesOf(coded))), new HeapPeak(resources), mostValues);
    int[] places = new int[Page.MOST_ROWS];
    Iterator<Page> contenders =
        Iterators.filter(
            input.pages().read(key.getDescending()),
            page ->
                page.narrowTo(
                            places,
                            best.offer(
                                groupOf.evaluate(page), valueOf.evaluate(page).getFirst(), places))
                        .size()
                    > 0);
    Iterator<Rows> leaders =
        Iterators.transform(contenders, page -> new Rows(outputs.evaluate(page)));
    return InMemoryEngine.gather(leaders, rows.types(), 0, resources);
  }

  /** The best values of each group so far, with the worst of them first. */
  private final class Best {
    private final KeyTable table;
    private final HeapPeak room;
    private final int mostValues;

    /** Inverting the bits reverses the order, so the best value is always the greatest. */
    private final long inversion = key.getDescending() ? 0 : -1;

    private long[] values = {};

    Best(KeyTable table, HeapPeak room, int mostValues) {
      this.mostValues = mostValues;
      this.table = table;
      this.room = room;
    }

    /** Writes the places of the rows to keep, and counts those. */
    int offer(List<Vector> keys, Vector offered, int[] places) {
      table.add(keys, places);
      makeRoom();
      return Frames.keepLeaders(
          places,
          offered.size(),
          offered.narrowValues(),
          offered.nulls(),
          inversion,
          count,
          values);
    }

    private void makeRoom() {
      if ((long) table.count() * count > values.length) {
        Fallback.unless((long) table.count() * count <= mostValues, Fallback.Reason.HEAP_FULL);
        long needed = 2L * table.count() * count;
        room.reach(needed * Long.BYTES + table.bytes());
        int known = values.length;
        values = Arrays.copyOf(values, (int) needed);
        Arrays.fill(values, known, values.length, Long.MIN_VALUE);
      }
    }
  }
}
