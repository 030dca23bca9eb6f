package org.muster.engine.rules;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Scan;
import org.muster.core.plan.Type;
import org.muster.core.plan.Values;
import org.muster.engine.memory.InMemoryEngine;
import org.muster.engine.memory.Pipeline;
import org.muster.engine.memory.expressions.Constants;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.physical.Operator;
import org.muster.engine.physical.Step;
import org.muster.engine.physical.Trees;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/** Rows that are written out in the plan. */
record ConstantRows(Values values) implements Operator.InMemory {

  static Optional<Step> plan(Step step, PhysicalPlanner planner) {
    return of(step, step.relation().getValues());
  }

  /** At a site, the table of sites has one row. */
  static Optional<Step> planOwnSite(Step step, PhysicalPlanner planner) {
    Scan scan = step.relation().getScan();
    return planner
        .site()
        .filter(_ -> !Trees.tableOf(scan).isStored())
        .map(
            site -> {
              List<String> texts = List.of(site.name(), site.kind(), site.region());
              Values.Builder own = Values.newBuilder();
              Values.Row.Builder row = own.addRowsBuilder();
              for (int column : scan.getColumnsList()) {
                own.addTypesBuilder().setKind(Type.Kind.TEXT);
                row.addValuesBuilder().setText(texts.get(column));
              }
              return step.computedBy(
                  new ConstantRows(own.build()), Pipeline.outline(own.getTypesList()));
            });
  }

  private static Optional<Step> of(Step step, Values values) {
    List<Type> types = values.getTypesList();
    boolean arePlain = !types.isEmpty();
    for (Values.Row row : values.getRowsList()) {
      arePlain = arePlain && isPlain(row, types);
    }
    return !arePlain
        ? Optional.empty()
        : Optional.of(step.computedBy(new ConstantRows(values), Pipeline.outline(types)));
  }

  private static boolean isPlain(Values.Row row, List<Type> types) {
    boolean isPlain = row.getValuesCount() == types.size();
    for (int column = 0; isPlain && column < types.size(); column++) {
      isPlain = Constants.isPlain(row.getValues(column), types.get(column));
    }
    return isPlain;
  }

  @Override
  public String describe() {
    return "constants";
  }

  @Override
  public Pipeline compute(List<Pipeline> inputs, InMemoryEngine engine) {
    List<Type> types = values.getTypesList();
    if (types.isEmpty()) {
      // Rows are counted by their first column, so they need one.
      Expression truth = Expressions.truth();
      Rows rows =
          Constants.column(
              Collections.nCopies(values.getRowsCount(), truth.getLiteral()), truth.getType());
      return Pipeline.of(new Pipeline.Held(List.of(truth.getType()), HeldRows.of(rows)))
          .project(List.of());
    }
    List<Vector> fields = new ArrayList<>();
    for (int column = 0; column < types.size(); column++) {
      List<Literal> literals = new ArrayList<>();
      for (Values.Row row : values.getRowsList()) {
        literals.add(row.getValues(column));
      }
      fields.addAll(Constants.column(literals, types.get(column)).vectors());
    }
    return Pipeline.of(new Pipeline.Held(types, HeldRows.of(new Rows(fields))));
  }
}
