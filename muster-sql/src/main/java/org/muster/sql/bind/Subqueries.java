package org.muster.sql.bind;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.muster.core.plan.Call.Operator;
import org.muster.core.query.Problem;
import org.muster.core.query.RaisedError;
import org.muster.sql.decorrelate.Decorrelation;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Nodes;
import org.muster.sql.tree.Nulls;
import org.muster.sql.tree.QueryTree;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Ties;
import org.muster.sql.tree.Uniqueness;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;
import org.muster.sql.typing.Conversions;

/**
 * The subqueries of one clause. Each becomes a join that adds columns to the clause's rows, and a
 * term over those columns. The joins wait here until the rows exist.
 */
final class Subqueries {
  /** Their left sides are placeholders. */
  private final List<Node.Join> joins = new ArrayList<>();

  Term exists(BoundQuery query) {
    Node rows = query.root();
    while (rows instanceof Node.Project project) {
      rows = project.input();
    }
    if (rows instanceof Node.Sort sort && sort.offset() == 0 && Uniqueness.mostRows(sort) > 0) {
      rows = sort.input();
    }
    return mark(rows, Constant.TRUE);
  }

  Term scalar(BoundQuery bound) {
    QueryTree query = bound.close();
    if (query.columns().size() != 1) {
      throw new Rejection("a subquery used as a value must have one column");
    }
    Term value = query.columns().getFirst();
    Node rows = query.root();
    while (rows instanceof Node.Project project) {
      value = value.substitute(project.assignments());
      rows = project.input();
    }
    if (rows instanceof Node.Aggregate aggregate
        && aggregate.step() == Node.Aggregate.Step.SCALAR) {
      return value.substitute(summarize(aggregate.input(), aggregate.measures()));
    }
    Variable column = query.columns().getFirst();
    if (Uniqueness.mostRows(rows) <= 1) {
      joins.add(new Node.Join(Node.Join.Kind.LEFT, Node.Values.ONE_ROW, query.root(), List.of()));
      return column;
    }
    Variable count = Aggregation.COUNT_ROWS.newColumn();
    Variable only = Variable.holding(column);
    summarize(
        query.root(),
        ImmutableMap.of(
            count,
            Aggregation.COUNT_ROWS,
            only,
            Aggregation.of(Aggregation.Kind.MIN, only.type(), column)));
    Term tooMany = Terms.test(Operator.GREATER, count, Constant.bigint(1));
    return Terms.failIf(
        tooMany,
        RaisedError.text(
            Problem.SEVERAL_ROWS, "more than one row returned by a subquery used as an expression"),
        only);
  }

  /**
   * {@code operands = ANY (query)}, or another comparison: NULL if no row matches but one might.
   */
  Term any(List<Term> operands, Function<List<Term>, Term> test, BoundQuery bound) {
    QueryTree query = bound.close();
    if (query.columns().size() != operands.size()) {
      throw new Rejection(
          "the subquery has " + query.columns().size() + " columns, not " + operands.size());
    }
    Term matches = test.apply(List.copyOf(query.columns()));
    // The search for NULLs reads a copy.
    Node rows = Ties.breakAll(query.root());
    Term found = mark(rows, matches);

    Map<Variable, Variable> renamed = new HashMap<>();
    Node copy = Nodes.copy(rows, renamed);
    Term unknown;
    if (operands.size() > 1) {
      unknown = mark(copy, Terms.isNull(matches.substitute(renamed)));
    } else {
      Term column = query.columns().getFirst().substitute(renamed);
      Variable hasNull = Variable.holding(found);
      summarize(
          copy,
          ImmutableMap.of(
              hasNull,
              Aggregation.of(Aggregation.Kind.BOOL_OR, SqlType.BOOLEAN, Terms.isNull(column))));
      // It is NULL if there are no rows.
      unknown =
          Terms.or(
              Terms.and(
                  Terms.isNull(Conversions.settle(operands.getFirst())), Terms.isNotNull(hasNull)),
              Nulls.absentFrom(copy).contains(column)
                  ? Constant.FALSE
                  : Terms.coalesce(hasNull, Constant.FALSE));
    }
    return Terms.or(found, Terms.and(unknown, Constant.nullOf(SqlType.BOOLEAN)));
  }

  /** The columns, with each that holds a subquery's result replaced by those that it refers to. */
  Set<Variable> columnsBehind(Set<Variable> columns) {
    Set<Variable> behind = new HashSet<>(columns);
    for (Node.Join join : joins.reversed()) {
      if (behind.removeAll(join.outputs())) {
        behind.addAll(Nodes.freeVariables(join));
      }
    }
    return behind;
  }

  /** Makes the subqueries refer to groups rather than to the rows that were grouped. */
  void regroup(UnaryOperator<Term> regroup) {
    joins.replaceAll(join -> (Node.Join) Nodes.mapAllTerms(join, regroup));
  }

  Node attach(Node rows) {
    Node node = rows;
    for (Node.Join join : joins) {
      node = Decorrelation.join(join.with(node, join.right()));
    }
    return node;
  }

  /** Conditions without subqueries go first, since a correlated subquery may copy its input. */
  Node filter(Node rows, Term condition) {
    Set<Variable> added = new HashSet<>();
    joins.forEach(join -> added.addAll(join.outputs()));
    Map<Boolean, List<Term>> early =
        Terms.conjuncts(condition).stream()
            .collect(
                Collectors.partitioningBy(part -> Collections.disjoint(part.variables(), added)));
    return attach(rows.filter(requireNonNull(early.get(true))))
        .filter(requireNonNull(early.get(false)));
  }

  /** A subquery in an outer join's condition is attached to the one side that it reads. */
  Node outerJoin(Node.Join.Kind kind, Node left, Node right, Term condition) {
    Node first = left;
    Node second = right;
    for (Node.Join join : joins) {
      Set<Variable> read = Nodes.freeVariables(join);
      if (Collections.disjoint(read, first.outputs())) {
        second = Decorrelation.join(join.with(second, join.right()));
      } else if (Collections.disjoint(read, second.outputs())) {
        first = Decorrelation.join(join.with(first, join.right()));
      } else {
        throw new Rejection(
            "a subquery in an outer join's ON may read only one side; compute the matches in a WITH query");
      }
    }
    if (!Collections.disjoint(Nodes.freeVariables(first), second.outputs())
        || (kind == Node.Join.Kind.FULL
            && !Collections.disjoint(Nodes.freeVariables(second), first.outputs()))) {
      throw new Rejection("a LATERAL subquery needs an inner or a left join");
    }
    return Decorrelation.join(new Node.Join(kind, first, second, Terms.conjuncts(condition)));
  }

  private Term mark(Node rows, Term condition) {
    Variable mark = new Variable("matched", SqlType.BOOLEAN, Variety.FEW);
    joins.add(
        new Node.Join(
            Node.Join.Kind.MARK, Node.Values.ONE_ROW, rows, Terms.conjuncts(condition), mark));
    return mark;
  }

  /** Joins with the measures of the rows, and says how to read the counts among them. */
  private Map<Variable, Term> summarize(Node rows, Map<Variable, Aggregation> measures) {
    Node summary =
        new Node.Aggregate(rows, ImmutableMap.of(), measures, Node.Aggregate.Step.GROUPED);
    joins.add(new Node.Join(Node.Join.Kind.LEFT, Node.Values.ONE_ROW, summary, List.of()));
    return Decorrelation.zeroForMissingCounts(measures);
  }
}
