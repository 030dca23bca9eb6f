package org.muster.sql.rewrite;

import com.google.common.math.LongMath;
import java.util.List;
import java.util.Map;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Order;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.WindowFunction;

/**
 * Bounds the first N rows of a semi join across sites. A row that matches a row of its own site has
 * a match in the pact, whichever other sites are covered. So once a site has N such rows, no row
 * that sorts after the Nth can be among the first N, and the site keeps those at home.
 */
final class CutOffAtOwnMatches implements Rule {
  @Override
  public Node apply(Node node) {
    if (!(node instanceof Node.Sort sort)
        || sort.limit() == null
        || sort.limit() == 0
        || sort.order().isEmpty()) {
      return node;
    }
    long count = LongMath.saturatedAdd(sort.offset(), sort.limit());
    return sort.mapInputs(input -> cutOff(input, sort.order().getFirst(), count));
  }

  private static Node cutOff(Node node, Order first, long count) {
    if (node instanceof Node.Project project) {
      Order below =
          Order.map(List.of(first), term -> term.substitute(project.assignments())).getFirst();
      return project.mapInputs(input -> cutOff(input, below, count));
    }
    if (!(node instanceof Node.Join join) || !canBeCutOff(join, first.term())) {
      return node;
    }
    Copy left = Copy.of(join.left());
    Copy right = Copy.of(join.right());
    AtEachSite own = AtEachSite.of(left.node());
    Node matches =
        own.join(
            Node.Join.Kind.SEMI,
            AtEachSite.of(right.node()),
            join.conditions().stream().map(each -> right.term(left.term(each))).toList());
    Variable value = Variable.holding(first.term());
    Map<Variable, Term> columns = Terms.identity(List.of(own.site()));
    columns.put(value, left.term(first.term()));
    WindowFunction numbering =
        WindowFunction.rowNumber(List.of(new Order(value, first.descending(), first.nullsFirst())));
    Variable place = numbering.newColumn();
    Node last =
        new Node.Filter(
            new Node.Window(
                new Node.Project(matches, columns), List.of(own.site()), Map.of(place, numbering)),
            Terms.test(Operator.EQUAL, place, Constant.bigint(count)));
    // A row stays if it ties with the Nth, if either value is NULL, or if there is no Nth.
    Term after =
        Terms.test(first.descending() ? Operator.LESS : Operator.GREATER, first.term(), value);
    Node leading =
        AtEachSite.of(join.left())
            .join(Node.Join.Kind.ANTI, new AtEachSite(last, own.site()), List.of(after));
    return join.with(
        new Node.Project(leading, Terms.identity(join.left().outputs())), join.right());
  }

  private static boolean canBeCutOff(Node.Join join, Term value) {
    return join.kind() == Node.Join.Kind.SEMI
        && !Home.runs(join)
        && Home.runs(join.left())
        && Home.runs(join.right())
        && Copy.isFaithful(join)
        && (value.type().isExact() || value.type().equals(SqlType.TIMESTAMP))
        && !value.variables().isEmpty()
        && Terms.cannotFail(value)
        && join.conditions().stream().allMatch(Terms::cannotFail)
        // A join that compares sites is there to rule out a site's own rows.
        && Terms.variables(join.conditions()).stream()
            .noneMatch(Home.siteColumns(join.right()).orElseThrow()::contains);
  }
}
