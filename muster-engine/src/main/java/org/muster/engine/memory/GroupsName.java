package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;

/**
 * All that the groups of an {@link Aggregation} depend on, but for the snapshot.
 *
 * @param origin a table, or the name of other groups
 * @param form what a run of the groups is like, which may differ with the site's free memory
 */
record GroupsName(
    Record origin,
    List<Search> searches,
    List<Expression> conditions,
    List<Expression> columns,
    Aggregate aggregate,
    Form form) {
  /** The outputs say what each part of the keys is. */
  record Form(List<Type> types, List<Expression> outputs, boolean isSorted) {}

  private record OfTable(Table table, boolean isWeighted) {}

  record Search(int column, Object networks) {}

  /** Present if the input is a table or named groups, with only filters and projections between. */
  static Optional<GroupsName> of(Pipeline input, Aggregate aggregate, Form form) {
    if (!(input.source() instanceof CodedSource source)) {
      return Optional.empty();
    }
    List<Search> searches = new ArrayList<>();
    source
        .searches()
        .forEach(each -> searches.add(new Search(each.column(), each.networks().identity())));
    return originOf(source)
        .map(
            origin ->
                new GroupsName(
                    origin, searches, input.conditions(), input.outputs(), aggregate, form));
  }

  private static Optional<? extends Record> originOf(CodedSource source) {
    return switch (source) {
      case Pipeline.Stored table when table.selection().isEmpty() ->
          Optional.of(new OfTable(table.table(), table.grain().isPresent()));
      case Pipeline.Encoded encoded when encoded.codes() instanceof Grouped groups ->
          groups.aggregation().name();
      default -> Optional.empty();
    };
  }

  /** About how much of the heap it holds on to. */
  long bytes() {
    long bytes = origin instanceof GroupsName below ? below.bytes() : 0;
    for (Expression each : HashJoin.concat(conditions, columns)) {
      bytes += 10L * each.getSerializedSize();
    }
    return bytes;
  }
}
