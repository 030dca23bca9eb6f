package org.muster.sql.rewrite;

import com.google.common.math.LongMath;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Order;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.WindowFunction;

/**
 * The point in an order after which a site's rows cannot be among the first N of a result, because
 * the site itself knows of N that come earlier.
 *
 * @param order the first key of the order, over the rows that are to be cut off
 */
record CutOff(Order order, long count) {
  /** Empty unless the node takes the first rows in some order. */
  static Optional<CutOff> of(Node node) {
    return node instanceof Node.Sort sort
            && sort.limit() != null
            && sort.limit() > 0
            && !sort.order().isEmpty()
        ? Optional.of(
            new CutOff(sort.order().getFirst(), LongMath.saturatedAdd(sort.offset(), sort.limit())))
        : Optional.empty();
  }

  /** Applies a change to what lies below the projections at the top of these rows. */
  Node belowProjections(Node rows, BiFunction<CutOff, Node, Node> change) {
    return rows instanceof Node.Project project
        ? project.mapInputs(
            input -> by(value().substitute(project.assignments())).belowProjections(input, change))
        : change.apply(this, rows);
  }

  CutOff by(Term value) {
    return new CutOff(new Order(value, order.descending(), order.nullsFirst()), count);
  }

  Term value() {
    return order.term();
  }

  boolean canBeComputed() {
    SqlType type = value().type();
    return (type.isExact() || type.equals(SqlType.TIMESTAMP))
        && !value().variables().isEmpty()
        && Terms.cannotFail(value());
  }

  /**
   * The rows, without those that sort after the Nth of their site's witnesses. A row stays if it
   * ties with that one, if either value is NULL, or if there is no Nth.
   *
   * @param witnessed the witnesses' place in the order
   */
  Node apply(Node rows, AtEachSite witnesses, Term witnessed) {
    Variable value = Variable.holding(witnessed);
    Map<Variable, Term> columns = Terms.identity(List.of(witnesses.site()));
    columns.put(value, witnessed);
    WindowFunction numbering = WindowFunction.rowNumber(List.of(by(value).order));
    Variable place = numbering.newColumn();
    Node nth =
        new Node.Filter(
            new Node.Window(
                new Node.Project(witnesses.rows(), columns),
                List.of(witnesses.site()),
                Map.of(place, numbering)),
            Terms.test(Operator.EQUAL, place, Constant.bigint(count)));
    Term after = Terms.test(order.descending() ? Operator.LESS : Operator.GREATER, value(), value);
    Node leading =
        AtEachSite.of(rows)
            .join(Node.Join.Kind.ANTI, new AtEachSite(nth, witnesses.site()), List.of(after));
    return new Node.Project(leading, Terms.identity(rows.outputs()));
  }
}
