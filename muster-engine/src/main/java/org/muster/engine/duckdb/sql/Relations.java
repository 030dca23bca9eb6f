package org.muster.engine.duckdb.sql;

import static org.muster.engine.rows.QueryException.checkPlan;
import static org.muster.engine.rows.QueryException.invalidPlan;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Sort;
import org.muster.core.plan.Type;
import org.muster.core.plan.Union;
import org.muster.core.plan.Values;
import org.muster.core.plan.Window;
import org.muster.core.runtime.Interruption;

/** Renders the relations of one statement. */
final class Relations {
  private final Names names;
  private final Leaves leaves;
  private final List<Supplier<Select>> shared = new ArrayList<>();

  Relations(Names names, Leaves leaves, List<Relation> sharedRelations) {
    this.names = names;
    this.leaves = leaves;
    sharedRelations.forEach(relation -> shared.add(names.share(render(relation))));
  }

  Select render(Relation relation) {
    return render(relation, List.of());
  }

  /** The conditions are those of the filters just above the relation. A scan may use them early. */
  private Select render(Relation relation, List<Expression> conditions) {
    Interruption.check();

    return switch (relation.getKindCase()) {
      case SCAN -> leaves.scan(relation.getScan(), conditions);
      case RECEIVE -> leaves.receive(relation.getReceive());
      case SHARED -> {
        checkPlan(
            relation.getShared() >= 0 && relation.getShared() < shared.size(),
            "no such shared relation");
        yield shared.get(relation.getShared()).get();
      }
      case VALUES -> values(relation.getValues());
      case FILTER -> {
        Expression condition = relation.getFilter().getCondition();
        List<Expression> all = Stream.concat(conditions.stream(), Stream.of(condition)).toList();
        Select input = names.plain(render(relation.getFilter().getInput(), all));
        yield input.where(Operators.render(condition, input.columns(), leaves).sql());
      }
      case PROJECT -> {
        Select input = plain(relation.getProject().getInput());
        yield input.with(
            Operators.render(relation.getProject().getExpressionsList(), input.columns(), leaves));
      }
      case AGGREGATE -> aggregate(relation.getAggregate());
      case JOIN -> join(relation.getJoin());
      case SORT -> sort(relation.getSort());
      case UNION -> union(relation.getUnion());
      case WINDOW -> window(relation.getWindow());
      case KIND_NOT_SET -> throw invalidPlan("a relation that this peer does not know");
    };
  }

  private Select plain(Relation relation) {
    return names.plain(render(relation));
  }

  private Select values(Values values) {
    List<Type> types = values.getTypesList();
    if (values.getRowsCount() == 0) {
      return new Select("(SELECT 1)", types.stream().map(Literals::nullOf).toList()).where("false");
    }
    List<String> rows = new ArrayList<>();
    for (Values.Row row : values.getRowsList()) {
      checkPlan(row.getValuesCount() == types.size(), "a row of the wrong width");
      List<String> parts = new ArrayList<>();
      for (int i = 0; i < types.size(); i++) {
        parts.addAll(Literals.render(row.getValues(i), types.get(i)).parts());
      }
      rows.add(parts.isEmpty() ? "(1)" : "(" + String.join(", ", parts) + ")");
    }
    return names.alias("(VALUES " + String.join(", ", rows) + ")", types);
  }

  private Select aggregate(Aggregate aggregate) {
    Select input = plain(aggregate.getInput());
    List<Value> keys = input.columns(aggregate.getKeysList());
    List<Value> measures =
        aggregate.getMeasuresList().stream().map(each -> Measures.render(each, input, "")).toList();
    String groups = keys.isEmpty() ? "()" : String.join(", ", Value.partsOf(keys));
    return names.close(input.with(Joins.concat(keys, measures)), " GROUP BY " + groups);
  }

  private Select join(Join join) {
    Select left = render(join.getLeft());
    OptionalInt networks = leaves.networkSet(join.getRight());
    if (networks.isPresent()) {
      return search(join, names.plain(left), networks.getAsInt());
    }
    Select right = render(join.getRight());
    JoinConditions conditions = JoinConditions.of(join.getConditionsList(), left.columns().size());
    return new Joins(names, leaves, conditions).render(join.getKind(), left, right);
  }

  private static Select search(Join join, Select left, int networks) {
    Value address = left.column(join.getConditions(0).getCall().getArguments(0).getColumn());
    String listed = "listed(" + networks + ", " + String.join(", ", address.parts()) + ")";
    if (join.getKind() == Join.Kind.MARK) {
      Value mark = new Value(Value.typeOf(Type.Kind.BOOLEAN), listed);
      return left.with(Joins.concat(left.columns(), List.of(mark)));
    }
    return left.where(join.getKind() == Join.Kind.SEMI ? listed : "NOT " + listed);
  }

  private Select sort(Sort sort) {
    Select input = plain(sort.getInput());
    checkPlan(sort.getOffset() >= 0 && sort.getLimit() >= 0, "a negative limit");
    return names.close(
        input,
        Measures.orderBy(sort.getKeysList(), input)
            + (sort.hasLimit() ? " LIMIT " + sort.getLimit() : "")
            + (sort.getOffset() > 0 ? " OFFSET " + sort.getOffset() : ""));
  }

  private Select union(Union union) {
    checkPlan(union.getInputsCount() > 0, "an empty union");
    List<Select> inputs = union.getInputsList().stream().map(this::render).toList();
    StringBuilder others = new StringBuilder();
    inputs.stream().skip(1).forEach(input -> others.append(" UNION ALL ").append(input.text()));
    return names.close(inputs.getFirst(), others.toString());
  }

  private Select window(Window window) {
    Select input = plain(window.getInput());
    List<Value> calls =
        window.getCallsList().stream().map(call -> Measures.render(call, input, leaves)).toList();
    return names.close(input.with(Joins.concat(input.columns(), calls)));
  }
}
