package org.muster.engine.physical;

import static org.muster.engine.rows.QueryException.checkPlan;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.muster.core.plan.Column;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Filter;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Project;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.plan.Scan;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.plan.WindowCall;
import org.muster.core.schema.Schema;
import org.muster.core.schema.TableDefinition;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.rows.QueryException;

/** What the engine asks about a tree of relations, and the small ones that it adds. */
public final class Trees {
  private Trees() {}

  /** The types of a relation's columns, given those of its inputs'. Each may hold NULL. */
  static List<Type> typesOf(Relation relation, List<List<Type>> inputs) {
    List<Type> first = inputs.isEmpty() ? List.of() : inputs.getFirst();
    List<Type> types = new ArrayList<>();
    switch (relation.getKindCase()) {
      case SCAN -> {
        List<Column> columns = tableOf(relation.getScan()).columns();
        for (int i = 0; i < relation.getScan().getColumnsCount(); i++) {
          types.add(column(columns, relation.getScan().getColumns(i)).getType());
        }
      }
      case LIST ->
          pick(
              relation.getList().getList().getTypesList(),
              relation.getList().getColumnsList(),
              types);
      case VALUES -> types.addAll(relation.getValues().getTypesList());
      case FILTER, SORT, UNION -> types.addAll(first);
      case PROJECT -> {
        for (Expression each : relation.getProject().getExpressionsList()) {
          types.add(each.hasColumn() ? column(first, each.getColumn()) : each.getType());
        }
      }
      case AGGREGATE -> {
        pick(first, relation.getAggregate().getKeysList(), types);
        for (Measure measure : relation.getAggregate().getMeasuresList()) {
          types.add(measure.getType());
        }
      }
      case WINDOW -> {
        types.addAll(first);
        types.addAll(Lists.transform(relation.getWindow().getCallsList(), WindowCall::getType));
      }
      case JOIN -> {
        types.addAll(first);
        switch (relation.getJoin().getKind()) {
          case SEMI, ANTI, UNRECOGNIZED -> {}
          case MARK -> types.add(Expressions.truth().getType());
          case INNER, LEFT, RIGHT, FULL -> types.addAll(inputs.getLast());
        }
      }
      case RECEIVE, SHARED -> throw new IllegalArgumentException("only its stage knows its types");
      case KIND_NOT_SET ->
          throw QueryException.invalidPlan("a relation that this peer does not know");
    }
    for (int column = 0; column < types.size(); column++) {
      types.set(column, nullable(types.get(column)));
    }
    return types;
  }

  private static Type nullable(Type type) {
    return type.getNullable() ? type : type.toBuilder().setNullable(true).build();
  }

  public static TableDefinition tableOf(Scan scan) {
    checkPlan(scan.getTable() != Table.UNRECOGNIZED, "no such table");
    return Schema.definition(scan.getTable());
  }

  private static void pick(List<Type> types, List<Integer> columns, List<Type> picked) {
    for (int column : columns) {
      picked.add(column(types, column));
    }
  }

  private static <T> T column(List<T> columns, int column) {
    checkPlan(column >= 0 && column < columns.size(), "no such column");
    return columns.get(column);
  }

  /** Whether the relation's rows change only when the site's blocklist does. */
  public static boolean readsOnlyBlocklist(Relation relation) {
    return allLeaves(
        relation,
        leaf -> leaf.hasScan() && tableOf(leaf.getScan()).kind() == TableDefinition.Kind.LIST);
  }

  /** The same, but it may also read the site's own row. */
  public static boolean readsNoLog(Relation relation) {
    return allLeaves(relation, leaf -> leaf.hasScan() && !tableOf(leaf.getScan()).isLog());
  }

  /** Whether the relation's values may depend on the order in which an engine meets its rows. */
  static boolean dependsOnOrder(Relation relation) {
    boolean depends = relation.hasWindow() || relation.hasSort();
    for (Measure each : relation.getAggregate().getMeasuresList()) {
      depends |=
          each.getType().getKind() == Type.Kind.DOUBLE
              || each.getFunction() == Measure.Function.STRING_AGG;
    }
    for (Relation input : RelationTrees.inputs(relation)) {
      depends = depends || dependsOnOrder(input);
    }
    return depends;
  }

  public static boolean allLeaves(Relation relation, Predicate<Relation> test) {
    List<Relation> inputs = RelationTrees.inputs(relation);
    int count = inputs.size();
    for (int input = 0; input < count; input++) {
      if (!allLeaves(inputs.get(input), test)) {
        return false;
      }
    }
    return count > 0 || test.test(relation);
  }

  public static Relation filter(Relation input, List<Expression> conditions) {
    Relation rows = input;
    for (Expression condition : conditions) {
      rows =
          Relation.newBuilder()
              .setFilter(Filter.newBuilder().setInput(rows).setCondition(condition))
              .build();
    }
    return rows;
  }

  public static Relation project(Relation input, List<Expression> expressions) {
    return Relation.newBuilder()
        .setProject(Project.newBuilder().setInput(input).addAllExpressions(expressions))
        .build();
  }
}
