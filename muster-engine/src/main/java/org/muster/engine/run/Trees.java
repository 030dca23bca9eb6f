package org.muster.engine.run;

import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Filter;
import org.muster.core.plan.Project;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;

/** What the engine asks about a tree of relations, and the small ones that it adds. */
final class Trees {
  private Trees() {}

  /** The number of columns. The function gives that of a relation that is received or shared. */
  static int widthOf(Relation relation, ToIntFunction<Relation> ofLeaf) {
    List<Relation> inputs = RelationTrees.inputs(relation);
    IntSupplier ofFirst = () -> inputs.isEmpty() ? 0 : widthOf(inputs.getFirst(), ofLeaf);
    return switch (relation.getKindCase()) {
      case RECEIVE, SHARED -> ofLeaf.applyAsInt(relation);
      case SCAN -> relation.getScan().getColumnsCount();
      case LIST -> relation.getList().getColumnsCount();
      case VALUES -> relation.getValues().getTypesCount();
      case PROJECT -> relation.getProject().getExpressionsCount();
      case AGGREGATE ->
          relation.getAggregate().getKeysCount() + relation.getAggregate().getMeasuresCount();
      case FILTER, SORT, UNION, KIND_NOT_SET -> ofFirst.getAsInt();
      case WINDOW -> ofFirst.getAsInt() + relation.getWindow().getCallsCount();
      case JOIN ->
          ofFirst.getAsInt()
              + switch (relation.getJoin().getKind()) {
                case SEMI, ANTI, UNRECOGNIZED -> 0;
                case MARK -> 1;
                case INNER, LEFT, RIGHT, FULL -> widthOf(inputs.getLast(), ofLeaf);
              };
    };
  }

  static boolean allLeaves(Relation relation, Predicate<Relation> test) {
    List<Relation> inputs = RelationTrees.inputs(relation);
    return inputs.isEmpty()
        ? test.test(relation)
        : inputs.stream().allMatch(input -> allLeaves(input, test));
  }

  static Relation filter(Relation input, List<Expression> conditions) {
    Relation rows = input;
    for (Expression condition : conditions) {
      rows =
          Relation.newBuilder()
              .setFilter(Filter.newBuilder().setInput(rows).setCondition(condition))
              .build();
    }
    return rows;
  }

  static Relation project(Relation input, List<Expression> expressions) {
    return Relation.newBuilder()
        .setProject(Project.newBuilder().setInput(input).addAllExpressions(expressions))
        .build();
  }
}
