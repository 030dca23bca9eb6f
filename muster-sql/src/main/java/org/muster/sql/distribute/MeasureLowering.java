package org.muster.sql.distribute;

import java.util.ArrayList;
import java.util.List;
import org.muster.core.plan.Measure;
import org.muster.core.plan.SortKey;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Order;
import org.muster.sql.tree.Term;

/** Writes measures and sort keys, which name their input's columns by position. */
final class MeasureLowering {
  private MeasureLowering() {}

  /** The terms that a measure reads as columns. A separator is part of the measure itself. */
  static List<Term> operands(Aggregation measure) {
    List<Term> terms = new ArrayList<>(arguments(measure));
    terms.addAll(measure.filter().equals(Constant.TRUE) ? List.of() : List.of(measure.filter()));
    measure.order().forEach(key -> terms.add(key.term()));
    return terms;
  }

  private static List<Term> arguments(Aggregation measure) {
    return measure.kind() == Aggregation.Kind.STRING_AGG
        ? List.of(measure.argument())
        : measure.arguments();
  }

  static Measure measure(Aggregation aggregation, LoweredRelation input) {
    Measure.Builder measure =
        Measure.newBuilder()
            .setFunction(Measure.Function.valueOf(aggregation.kind().name()))
            .setType(aggregation.type().toPlan(true))
            .setDistinct(aggregation.distinct())
            .addAllArguments(arguments(aggregation).stream().map(input::position).toList())
            .addAllOrderBy(sortKeys(varying(aggregation.order()), input));
    if (aggregation.kind() == Aggregation.Kind.STRING_AGG) {
      measure.setSeparator(((Constant) aggregation.arguments().getLast()).asText());
    }
    if (!aggregation.filter().equals(Constant.TRUE)) {
      measure.setFilter(input.position(aggregation.filter()));
    }
    return measure.build();
  }

  static List<Order> varying(List<Order> order) {
    return order.stream().filter(key -> !key.term().variables().isEmpty()).toList();
  }

  static List<SortKey> sortKeys(List<Order> order, LoweredRelation input) {
    return order.stream()
        .map(
            key ->
                SortKey.newBuilder()
                    .setColumn(input.position(key.term()))
                    .setDescending(key.descending())
                    .setNullsFirst(key.nullsFirst())
                    .build())
        .toList();
  }
}
