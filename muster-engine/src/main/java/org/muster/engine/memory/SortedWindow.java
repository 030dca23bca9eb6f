package org.muster.engine.memory;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Expression;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Type;
import org.muster.core.plan.WindowCall;
import org.muster.core.runtime.Interruption;
import org.muster.engine.kernels.LaneSort;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.HeapPeak;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.ordering.SqlOrder;

/**
 * Computes window functions that have the same partitions and order, by sorting. If the input can
 * be read by ranges of an address that it is partitioned by, it holds one range at a time.
 */
final class SortedWindow {
  private static final int ROWS_IN_RANGE = 1 << 15;
  private static final int MOST_ROWS_IN_REUSED_ROOM = 1 << 19;

  /** For the sort's own arrays, and for spans, frames and picks. */
  private static final int WORKING_BYTES_PER_ROW = 64;

  private final OpenInput input;
  private final List<WindowFunction> functions;

  /** What is held of each row, over the source. The input's own columns come first. */
  private final List<Expression> columns;

  private final List<SortKey> partitionBy = new ArrayList<>();
  private final List<SortKey> orderBy = new ArrayList<>();
  private final List<SortKey> ties;
  private final List<List<Integer>> argumentColumns = new ArrayList<>();
  private final List<Type> types;
  private final Scalar values;
  private final Rows rows;
  private final List<Rows> results = new ArrayList<>();
  private final Resources resources;
  private final Runnable freeing = this::free;
  private LaneSort sorter = new LaneSort(Interruption::check);
  private final HeapPeak room;

  private SortedWindow(
      OpenInput input,
      List<WindowFunction> functions,
      List<Integer> tieColumns,
      Resources resources) {
    this.resources = resources;
    this.input = input;
    this.functions = functions;
    columns = new ArrayList<>(input.held());

    WindowCall first = functions.getFirst().call();
    for (int column : first.getPartitionByList()) {
      partitionBy.add(
          SortKey.newBuilder().setColumn(placeOf(input.coded(Expressions.column(column)))).build());
    }
    for (SortKey key : first.getOrderByList()) {
      orderBy.add(
          key.toBuilder()
              .setColumn(placeOf(input.overSource(Expressions.column(key.getColumn()))))
              .build());
    }
    ties =
        SqlOrder.ascending(
            tieColumns.stream()
                .filter(column -> !first.getPartitionByList().contains(column))
                .map(column -> placeOf(input.overSource(Expressions.column(column))))
                .toList());
    for (WindowFunction function : functions) {
      argumentColumns.add(
          function.arguments().stream().map(input::overSource).map(this::placeOf).toList());
      results.add(Rows.empty(Field.of(function.computedType())));
    }
    types = input.typesOf(columns);
    values = input.compile(columns);
    rows = Rows.empty(Field.of(types));
    room = new HeapPeak(resources);
  }

  /** The input's columns, and then what each function computes. */
  static Pipeline run(
      Pipeline rows, List<WindowFunction> functions, List<Integer> ties, Resources resources) {
    List<Type> added = Lists.transform(functions, WindowFunction::computedType);
    boolean keepsCodes =
        OpenInput.canKeepCodes(rows)
            && added.stream().noneMatch(type -> type.getKind() == Type.Kind.INET);
    List<Expression> partitionBy =
        Lists.transform(functions.getFirst().call().getPartitionByList(), Expressions::column);
    OpenInput input = new OpenInput(rows, keepsCodes, partitionBy, resources);
    SortedWindow window = new SortedWindow(input, functions, ties, resources);
    Optional<Integer> codes =
        partitionBy.stream()
            .filter(input::isSortedBy)
            .findFirst()
            .flatMap(input::dictionaryOf)
            .map(AddressDictionary::size);
    return Produced.of(
        HashJoin.concat(rows.types(), added),
        input.dictionaries(0),
        input.pages().mostRows(),
        () -> codes.isPresent() ? window.runs(0, codes.get()) : window.runsOf(input.pages().read()),
        codes.flatMap(_ -> input.ranges(0, window::runs)),
        resources);
  }

  private int placeOf(Expression overSource) {
    if (!columns.contains(overSource)) {
      columns.add(overSource);
    }
    return columns.indexOf(overSource);
  }

  private Iterator<RunPages.Run> runs(int fromCode, int toCode) {
    Pages pages = input.pages();
    return OpenInput.inSteps(
        fromCode,
        toCode,
        from -> pages.endOfRange(from, toCode - from, ROWS_IN_RANGE),
        (from, to) -> runsOf(pages.read(from, to)));
  }

  private Iterator<RunPages.Run> runsOf(Iterator<Page> wholePartitions) {
    resources.onFallback(freeing);
    rows.clear();
    int lanes =
        orderBy.size()
            + partitionBy.size()
            + results.stream().mapToInt(result -> result.vectors().size()).sum();
    long bytesPerRow = WORKING_BYTES_PER_ROW + (long) Long.BYTES * lanes;
    while (wholePartitions.hasNext()) {
      rows.append(new Rows(values.evaluate(wholePartitions.next())));
      // Up to half of the vectors is spare, and will go before the sort.
      room.reach(Math.max(rows.bytes(), rows.bytes() / 2 + bytesPerRow * rows.size()));
    }
    if (rows.size() == 0) {
      return Collections.emptyIterator();
    }
    boolean isLarge = rows.size() > MOST_ROWS_IN_REUSED_ROOM;
    if (isLarge) {
      rows.vectors().stream()
          .filter(each -> !each.repeats())
          .forEach(each -> each.reserve(each.size()));
    }
    room.reach(rows.bytes() + bytesPerRow * rows.size());
    WindowOrder sorted = new WindowOrder(rows, types, partitionBy, orderBy, ties, sorter);
    List<Vector> fields =
        new ArrayList<>(
            rows.vectors().subList(0, Field.of(types.subList(0, input.held().size())).size()));
    for (int function = 0; function < functions.size(); function++) {
      Interruption.check();
      Rows result = results.get(function);
      result.clear();
      functions
          .get(function)
          .compute(sorted, Lists.transform(argumentColumns.get(function), this::column), result);
      fields.addAll(result.vectors());
    }
    if (isLarge) {
      // The reader may need what the sort took.
      sorter = new LaneSort(Interruption::check);
      room.shrinkTo(rows.bytes() + results.stream().mapToLong(Rows::bytes).sum());
    }
    return Iterators.singletonIterator(RunPages.Run.of(new Rows(fields)));
  }

  private void free() {
    rows.vectors().forEach(Vector::free);
    results.forEach(result -> result.vectors().forEach(Vector::free));
    sorter = new LaneSort(Interruption::check);
    room.shrinkTo(0);
  }

  private Rows column(int place) {
    return new Rows(
        Arrays.stream(Field.positions(types, List.of(place))).mapToObj(rows::vector).toList());
  }
}
