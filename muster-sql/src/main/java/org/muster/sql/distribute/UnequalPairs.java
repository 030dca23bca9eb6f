package org.muster.sql.distribute;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Aggregation.Kind;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;

/**
 * Adds up the pairs of a join on {@code a.site <> b.site}, or on any other column, without forming
 * them. What a row meets is the total over all sites, less the part of its own site. A key that
 * every site has seen then costs a row for each site, rather than one for each pair of sites.
 *
 * <p>One side must be partial sums, whose readers only add them up, and nothing else may read its
 * unequal column. This changes only what one peer does with the rows that it has received.
 */
final class UnequalPairs {
  private final Node.Aggregate summed;
  private final Variable column;

  private UnequalPairs(Node.Aggregate summed, Variable column) {
    this.summed = summed;
    this.column = column;
  }

  static Node subtract(Node node) {
    Node rewritten = node.mapInputs(UnequalPairs::subtract);
    if (rewritten instanceof Node.Aggregate aggregate
        && aggregate.input() instanceof Node.Join join
        && join.kind() == Node.Join.Kind.INNER) {
      return withoutPairs(aggregate, join)
          .or(() -> withoutPairs(aggregate, join.with(join.right(), join.left())))
          .map(rows -> aggregate.mapInputs(_ -> rows))
          .orElse(rewritten);
    }
    return rewritten;
  }

  /** Rows over which the aggregate comes out as over the join, if its right side can be summed. */
  private static Optional<Node> withoutPairs(Node.Aggregate above, Node.Join join) {
    if (!(join.right() instanceof Node.Aggregate right) || !canBeSubtracted(right)) {
      return Optional.empty();
    }
    for (Term condition : join.conditions()) {
      List<Term> others = new ArrayList<>(join.conditions());
      others.remove(condition);
      Set<Variable> read = Terms.variables(others);
      read.addAll(Terms.variables(above.terms()));
      List<Term> operands = condition.argumentsOf(Operator.NOT_EQUAL);
      for (int side = 0; side < operands.size(); side++) {
        if (operands.get(side) instanceof Variable column
            && right.keys().containsKey(column)
            && !read.contains(column)
            && operands.get(1 - side) instanceof Variable own
            && join.left().outputs().contains(own)) {
          return Optional.of(new UnequalPairs(right, column).join(join.left(), own, others));
        }
      }
    }
    return Optional.empty();
  }

  /** The rows will be read twice, and an exchange that spreads hot keys would be sent twice. */
  private static boolean canBeSubtracted(Node.Aggregate side) {
    return side.step() == Node.Aggregate.Step.PARTIAL
        && side.input() instanceof Node.Exchange exchange
        && !exchange.route().spread()
        && Iterables.all(
            side.measures().values(),
            measure -> measure.kind() == Kind.SUM && measure.type().isExact());
  }

  /** Each left row with the sums of its matches, once for each value of the right's other keys. */
  private Node join(Node left, Variable own, List<Term> conditions) {
    List<Variable> keys = new ArrayList<>(summed.keys().keySet());
    keys.remove(column);
    Part all = new Part(Terms.identity(keys));
    Map<Variable, Term> copies = new LinkedHashMap<>();
    List<Term> same = new ArrayList<>();
    for (Variable key : summed.keys().keySet()) {
      Variable copy = Variable.holding(key);
      copies.put(copy, key);
      same.add(
          key.equals(column)
              ? Terms.test(Operator.EQUAL, own, copy)
              : Terms.test(Operator.IS_NOT_DISTINCT_FROM, key, copy));
    }
    Part equal = new Part(copies);

    Map<Variable, Term> outputs = Terms.identity(left.outputs());
    outputs.putAll(Terms.identity(keys));
    for (Variable sum : summed.measures().keySet()) {
      // A sum of nothing but NULLs is NULL, which a difference would not show.
      Term any = anyRemain(all, equal, Aggregation.of(Kind.COUNT, SqlType.BIGINT, sum));
      outputs.put(
          sum,
          Terms.onlyIf(any, difference(all, equal, Aggregation.of(Kind.SUM, sum.type(), sum))));
    }
    Term matched = anyRemain(all, equal, Aggregation.COUNT_ROWS);
    Node withAll =
        new Node.Join(
            Node.Join.Kind.INNER,
            left.filter(List.of(Terms.isNotNull(own))),
            all.build(),
            conditions);
    Node withBoth = new Node.Join(Node.Join.Kind.LEFT, withAll, equal.build(), same);
    return new Node.Project(withBoth.filter(List.of(matched)), outputs);
  }

  private static Term anyRemain(Part all, Part equal, Aggregation count) {
    return Terms.test(Operator.GREATER, difference(all, equal, count), Constant.bigint(0));
  }

  private static Term difference(Part all, Part equal, Aggregation measure) {
    Term zero = Terms.cast(Constant.integer(0), measure.type());
    return Terms.compute(
        Operator.SUBTRACT, all.measure(measure), Terms.coalesce(equal.measure(measure), zero));
  }

  /** The summed side by some keys, without the rows whose NULL is unequal to nothing. */
  private final class Part {
    private final Map<Variable, Term> keys;
    private final Map<Aggregation, Variable> measures = new LinkedHashMap<>();

    Part(Map<Variable, Term> keys) {
      this.keys = keys;
    }

    Variable measure(Aggregation measure) {
      return measures.computeIfAbsent(measure, Aggregation::newColumn);
    }

    Node build() {

      return new Node.Aggregate(
          summed.filter(List.of(Terms.isNotNull(column))),
          keys,
          Aggregation.byColumn(measures),
          Node.Aggregate.Step.GROUPED);
    }
  }
}
