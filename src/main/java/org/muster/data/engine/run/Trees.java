package org.muster.data.engine.run;

import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Project;
import org.muster.core.plan.Relation;

/** Walks and rebuilds relations, whatever their kind. */
final class Trees {
  private Trees() {}

  static List<Relation> inputsOf(Relation relation) {
    return switch (relation.getKindCase()) {
      case SCAN, RECEIVE, SHARED, VALUES, KIND_NOT_SET -> List.of();
      case FILTER -> List.of(relation.getFilter().getInput());
      case PROJECT -> List.of(relation.getProject().getInput());
      case AGGREGATE -> List.of(relation.getAggregate().getInput());
      case SORT -> List.of(relation.getSort().getInput());
      case WINDOW -> List.of(relation.getWindow().getInput());
      case JOIN -> List.of(relation.getJoin().getLeft(), relation.getJoin().getRight());
      case UNION -> relation.getUnion().getInputsList();
    };
  }

  static Relation withInputs(Relation relation, List<Relation> inputs) {
    Relation.Builder copy = relation.toBuilder();
    switch (relation.getKindCase()) {
      case SCAN, RECEIVE, SHARED, VALUES, KIND_NOT_SET -> {}
      case FILTER -> copy.getFilterBuilder().setInput(inputs.getFirst());
      case PROJECT -> copy.getProjectBuilder().setInput(inputs.getFirst());
      case AGGREGATE -> copy.getAggregateBuilder().setInput(inputs.getFirst());
      case SORT -> copy.getSortBuilder().setInput(inputs.getFirst());
      case WINDOW -> copy.getWindowBuilder().setInput(inputs.getFirst());
      case JOIN -> copy.getJoinBuilder().setLeft(inputs.getFirst()).setRight(inputs.getLast());
      case UNION -> copy.getUnionBuilder().clearInputs().addAllInputs(inputs);
    }
    return copy.build();
  }

  /** The number of columns. The function gives that of a relation that is received or shared. */
  static int widthOf(Relation relation, ToIntFunction<Relation> ofLeaf) {
    List<Relation> inputs = inputsOf(relation);
    IntSupplier ofFirst = () -> inputs.isEmpty() ? 0 : widthOf(inputs.getFirst(), ofLeaf);
    return switch (relation.getKindCase()) {
      case RECEIVE, SHARED -> ofLeaf.applyAsInt(relation);
      case SCAN -> relation.getScan().getColumnsCount();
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
    List<Relation> inputs = inputsOf(relation);
    return inputs.isEmpty()
        ? test.test(relation)
        : inputs.stream().allMatch(input -> allLeaves(input, test));
  }

  static Expression column(int position) {
    return Expression.newBuilder().setColumn(position).build();
  }

  static Relation project(Relation input, List<Expression> expressions) {
    return Relation.newBuilder()
        .setProject(Project.newBuilder().setInput(input).addAllExpressions(expressions))
        .build();
  }
}
