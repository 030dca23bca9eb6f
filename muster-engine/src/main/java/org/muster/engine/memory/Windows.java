package org.muster.engine.memory;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Type;
import org.muster.core.plan.Window;
import org.muster.core.plan.WindowCall;
import org.muster.core.runtime.Interruption;
import org.muster.engine.memory.expressions.Decimals;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.operators.KeyTable;

/**
 * The calls of a window, in <em>passes</em> that each add some columns. Calls with the same
 * partitions and order are one {@link SortedWindow}. Measures of whole partitions need no order:
 * the rows are grouped, and are then joined to their groups.
 */
public final class Windows {
  /** Each pass may hold all the rows. */
  private static final int MOST_PASSES = 8;

  private interface Pass {
    Pipeline run(Pipeline rows, InMemoryEngine engine);
  }

  /**
   * What the calls of one pass share. The order is absent if they are measures of whole partitions.
   */
  private record Arrangement(List<Integer> partitionBy, Optional<List<SortKey>> orderBy) {}

  private final List<Pass> passes = new ArrayList<>();

  /** The places of the calls, in the order in which the passes add them. */
  private final List<Integer> added = new ArrayList<>();

  private Windows() {}

  /** Peers are taken in the order of the columns that {@code ties} names. */
  public static Optional<Windows> of(Window window, List<Type> types, List<Integer> ties) {
    List<WindowCall> calls =
        window.getCallsList().stream().map(call -> sharingSort(call, window, types)).toList();
    Map<Arrangement, List<Integer>> places = new LinkedHashMap<>();
    for (int place = 0; place < calls.size(); place++) {
      WindowCall call = calls.get(place);
      Optional<List<SortKey>> order =
          Optional.of(call.getOrderByList()).filter(_ -> !isOfWhole(call));
      places
          .computeIfAbsent(
              new Arrangement(call.getPartitionByList(), order), _ -> new ArrayList<>())
          .add(place);
    }
    if (types.isEmpty() || places.size() > MOST_PASSES) {
      return Optional.empty();
    }
    Windows windows = new Windows();
    places.forEach(
        (arrangement, ofPass) -> {
          List<WindowCall> some = Lists.transform(ofPass, calls::get);
          (arrangement.orderBy.isPresent() ? bySorting(some, types, ties) : byGrouping(some, types))
              .ifPresent(windows.passes::add);
          windows.added.addAll(ofPass);
        });
    return Optional.of(windows).filter(_ -> windows.passes.size() == places.size());
  }

  public Pipeline run(Pipeline input, InMemoryEngine engine) {
    Pipeline rows = input;
    for (Pass pass : passes) {
      rows = pass.run(rows, engine);
    }
    int width = input.outputs().size();
    return withColumns(
        rows, width, added.size(), call -> Expressions.column(width + added.indexOf(call)));
  }

  private static boolean isOfWhole(WindowCall call) {
    Predicate<WindowCall.Bound> isEdge =
        bound ->
            bound.getKind() == WindowCall.Bound.Kind.UNBOUNDED
                || (bound.getKind() == WindowCall.Bound.Kind.CURRENT_ROW && !call.getRows());
    return call.getFunction() == WindowCall.Function.MEASURE
        && call.getOrderByCount() == 0
        && isEdge.test(call.getLower())
        && isEdge.test(call.getUpper());
  }

  /** A measure of whole partitions costs least in the order that another call needs anyway. */
  private static WindowCall sharingSort(WindowCall call, Window window, List<Type> types) {
    Interruption.check();
    return window.getCallsList().stream()
        .filter(
            other ->
                other.getOrderByCount() > 0
                    && other.getPartitionByList().equals(call.getPartitionByList()))
        .findFirst()
        .filter(_ -> isOfWhole(call))
        .map(
            other ->
                call.toBuilder()
                    .addAllOrderBy(other.getOrderByList())
                    .clearLower()
                    .clearUpper()
                    .build())
        .filter(ordered -> WindowFunction.of(ordered, types).isPresent())
        .orElse(call);
  }

  private static Optional<Pass> bySorting(
      List<WindowCall> calls, List<Type> types, List<Integer> ties) {
    List<WindowFunction> functions =
        calls.stream().flatMap(call -> WindowFunction.of(call, types).stream()).toList();
    List<Expression> arguments =
        functions.stream().flatMap(function -> function.arguments().stream()).toList();
    if (functions.size() < calls.size() || !Pipeline.outline(types).supports(arguments)) {
      return Optional.empty();
    }
    return Optional.of(
        (rows, engine) -> {
          Fallback.unless(rows.supports(arguments), Fallback.Reason.EXPRESSION);
          return sorted(rows, functions, ties, engine.resources());
        });
  }

  /** Decimals that are computed pass through as whole numbers, and so are not spelled out. */
  private static Pipeline sorted(
      Pipeline rows, List<WindowFunction> functions, List<Integer> ties, Resources resources) {
    List<Type> types = rows.types();
    List<Expression> held = new ArrayList<>(Expressions.columns(types.size()));
    List<Expression> outputs = new ArrayList<>(held);
    for (int column = 0; column < types.size(); column++) {
      Type type = types.get(column);
      if (Decimals.hasShortScale(type) && rows.outputs().get(column).hasCall()) {
        held.set(column, Decimals.toUnits(held.get(column), type));
        outputs.set(column, Decimals.ofUnits(outputs.get(column), type));
      }
    }
    List<WindowFunction> ofHeld = functions.stream().map(each -> each.over(outputs)).toList();
    for (WindowFunction function : functions) {
      outputs.add(function.finished(Expressions.column(outputs.size())));
    }
    return SortedWindow.run(rows.project(held), ofHeld, ties, resources).project(outputs);
  }

  private static Optional<Pass> byGrouping(List<WindowCall> calls, List<Type> types) {
    List<Integer> partitionBy = calls.getFirst().getPartitionByList();
    List<HashJoin.Key> keys = new ArrayList<>();
    partitionBy.forEach(
        column ->
            keys.add(
                new HashJoin.Key(
                    Expressions.column(column), Expressions.column(keys.size()), true)));
    HashJoin join = new HashJoin(Join.Kind.INNER, keys, Optional.empty(), List.of());
    Aggregate aggregate =
        Aggregate.newBuilder()
            .addAllKeys(partitionBy)
            .addAllMeasures(Lists.transform(calls, WindowCall::getMeasure))
            .build();
    List<Type> keyTypes = Lists.transform(partitionBy, types::get);
    List<Type> groupTypes = HashJoin.concat(keyTypes, Lists.transform(calls, WindowCall::getType));
    return Grouping.of(aggregate, types)
        .filter(
            grouping ->
                KeyTable.suits(keyTypes) && Pipeline.outline(types).supports(grouping.columns()))
        .map(
            grouping ->
                (input, engine) -> {
                  Pipeline rows = engine.toReadTwice(input);
                  int width = rows.outputs().size();
                  Pipeline joined =
                      join.run(
                          rows,
                          Grouping.asTyped(engine.aggregate(rows, grouping), groupTypes),
                          engine.resources());
                  return withColumns(
                      joined,
                      width,
                      calls.size(),
                      call -> Expressions.column(width + keys.size() + call));
                });
  }

  /** The first so many columns, and then one for each call. */
  private static Pipeline withColumns(
      Pipeline rows, int width, int calls, IntFunction<Expression> ofCall) {
    return rows.project(
        HashJoin.concat(
            Expressions.columns(width), IntStream.range(0, calls).mapToObj(ofCall).toList()));
  }
}
