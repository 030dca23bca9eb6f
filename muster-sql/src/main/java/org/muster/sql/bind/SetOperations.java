package org.muster.sql.bind;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.muster.sql.syntax.Syntax;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Order;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;
import org.muster.sql.tree.WindowFunction;
import org.muster.sql.typing.Conversions;

/**
 * UNION, INTERSECT and EXCEPT. All are written as a union that is then grouped, so that both sides
 * shrink at the sites, and NULLs count as equal without further ado.
 */
final class SetOperations {
  private SetOperations() {}

  static BoundQuery bind(Syntax operation, NameScope scope) {
    BoundQuery left = QueryBinder.bindNested(operation.child("left"), scope);
    BoundQuery right = QueryBinder.bindNested(operation.child("right"), scope);
    String kind = operation.text("setop_type");
    if (left.values().size() != right.values().size()) {
      throw operation.reject("both sides of " + kind + " must have the same number of columns");
    }
    List<Variable> columns = new ArrayList<>();
    List<Term> leftValues = new ArrayList<>();
    List<Term> rightValues = new ArrayList<>();
    for (int i = 0; i < left.values().size(); i++) {
      List<Term> pair = Conversions.unify(List.of(left.values().get(i), right.values().get(i)));
      columns.add(
          new Variable(left.names().get(i), pair.getFirst().type(), Variety.greatest(pair)));
      leftValues.add(pair.getFirst());
      rightValues.add(pair.getLast());
    }
    List<Variable> outputs = new ArrayList<>(columns);
    Variable fromLeft = Variable.holding(Constant.TRUE);
    outputs.add(fromLeft);
    leftValues.add(Constant.TRUE);
    rightValues.add(Constant.FALSE);
    boolean all = operation.flag("setop_all");
    List<Order> order = new ArrayList<>();
    if (kind.equals("UNION") && all && !(left.order().isEmpty() && right.order().isEmpty())) {
      // The left side's rows come first. Each side's keys are NULL in the other's rows.
      order.add(new Order(fromLeft, true, false));
      for (Order key : Iterables.concat(left.order(), right.order())) {
        Term absent = Constant.nullOf(key.term().type());
        leftValues.add(left.order().contains(key) ? key.term() : absent);
        rightValues.add(left.order().contains(key) ? absent : key.term());
        outputs.add(Variable.holding(key.term()));
        order.add(new Order(outputs.getLast(), key.descending(), key.nullsFirst()));
      }
    }
    Node union =
        new Node.Union(
            outputs,
            List.of(
                new Node.Union.Branch(left.root(), leftValues),
                new Node.Union.Branch(right.root(), rightValues)));
    Node root =
        switch (kind) {
          case "UNION" ->
              all ? union : Node.Aggregate.distinct(union, columns, Node.Aggregate.Step.GROUPED);
          case "INTERSECT", "EXCEPT" ->
              compare(union, columns, fromLeft, kind.equals("INTERSECT"), all);
          default -> throw operation.reject("this set operation is not supported");
        };
    return new BoundQuery(root, List.copyOf(columns), left.names(), order);
  }

  private static Node compare(
      Node union, List<Variable> columns, Variable fromLeft, boolean intersect, boolean all) {
    Node rows = union;
    List<Variable> keys = new ArrayList<>(columns);
    if (all) {
      // Numbering each side's copies of a row makes sets of the two bags.
      WindowFunction rowNumber = WindowFunction.rowNumber(List.of());
      Variable copy = rowNumber.newColumn();
      rows = new Node.Window(union, union.outputs(), ImmutableMap.of(copy, rowNumber));
      keys.add(copy);
    }
    Variable inLeft = Variable.holding(fromLeft);
    Variable onlyInLeft = Variable.holding(fromLeft);
    Map<Variable, Aggregation> sides =
        ImmutableMap.of(
            inLeft, Aggregation.of(Aggregation.Kind.BOOL_OR, SqlType.BOOLEAN, fromLeft),
            onlyInLeft, Aggregation.of(Aggregation.Kind.BOOL_AND, SqlType.BOOLEAN, fromLeft));
    return new Node.Aggregate(rows, Terms.identity(keys), sides, Node.Aggregate.Step.GROUPED)
        .filter(intersect ? List.of(inLeft, Terms.not(onlyInLeft)) : List.of(onlyInLeft));
  }
}
