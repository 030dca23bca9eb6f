package org.muster.sql.distribute;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Project;
import org.muster.core.plan.Relation;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Variable;

/** A relation of {@code width} columns, and the position of each term that it holds. */
record LoweredRelation(Relation relation, int width, Map<Term, Integer> positions) {
  static LoweredRelation of(Relation.Builder relation, List<? extends Term> columns) {
    Map<Term, Integer> positions = new LinkedHashMap<>();
    for (int i = 0; i < columns.size(); i++) {
      positions.putIfAbsent(columns.get(i), i);
    }
    return new LoweredRelation(relation.build(), columns.size(), positions);
  }

  int position(Term term) {
    return requireNonNull(positions.get(term), () -> "the plan has lost the column " + term);
  }

  /** These rows with a column for each of the terms, and perhaps no others. */
  LoweredRelation holding(List<? extends Term> terms) {
    return positions.keySet().containsAll(terms)
        ? this
        : project(terms.stream().distinct().toList());
  }

  /** A relation with just these columns, in this order. */
  Relation only(List<? extends Term> terms) {
    List<? extends Term> columns = terms.isEmpty() ? List.of(Constant.TRUE) : terms;
    boolean already =
        width == columns.size()
            && IntStream.range(0, width)
                .allMatch(i -> Objects.equals(positions.get(columns.get(i)), i));
    return already ? relation : project(columns).relation;
  }

  /** The same rows, with columns that are added after them. */
  LoweredRelation followedBy(
      Relation.Builder longer, int added, Map<? extends Term, Integer> more) {
    Map<Term, Integer> all = new LinkedHashMap<>(positions);
    more.forEach((term, position) -> all.put(term, width + position));
    return new LoweredRelation(longer.build(), width + added, all);
  }

  /** Forgets the other terms, which would be wrong once an outer join has padded them. */
  LoweredRelation columnsOnly() {
    return new LoweredRelation(
        relation, width, Maps.filterKeys(positions, Variable.class::isInstance));
  }

  LoweredRelation under(Relation.Builder above) {
    return new LoweredRelation(above.build(), width, positions);
  }

  Expression expression(Term term) {
    Expression.Builder expression = Expression.newBuilder().setType(term.type().toPlan(true));
    switch (term) {
      case Variable _ -> expression.setColumn(position(term));
      case Constant constant -> expression.setLiteral(constant.toPlan());
      case Apply apply ->
          expression.setCall(
              Call.newBuilder()
                  .setOperator(apply.operator())
                  .addAllArguments(expressions(apply.arguments())));
    }
    return expression.build();
  }

  List<Expression> expressions(List<? extends Term> terms) {
    return terms.stream().map(this::expression).toList();
  }

  private LoweredRelation project(List<? extends Term> terms) {
    return of(
        Relation.newBuilder()
            .setProject(
                Project.newBuilder().setInput(relation).addAllExpressions(expressions(terms))),
        terms);
  }
}
