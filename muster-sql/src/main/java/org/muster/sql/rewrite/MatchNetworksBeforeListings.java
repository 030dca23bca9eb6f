package org.muster.sql.rewrite;

import java.util.ArrayList;
import java.util.List;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Equality;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Uniqueness;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;

/**
 * Joins addresses to the distinct networks of all blocklists, and those that match to their
 * listings. A wide network goes to every reducer, and would otherwise go there once for each site
 * that lists it. See journal/bugs/join-with-all-blocklists-is-refused-late.md.
 */
final class MatchNetworksBeforeListings implements Rule {
  @Override
  public Node apply(Node node) {
    if (!(new MergeProjects().apply(node) instanceof Node.Aggregate groups)
        || !(groups.input() instanceof Node.Join join)
        || join.kind() != Node.Join.Kind.INNER
        || !Equality.of(join).isEmpty()) {
      return node;
    }
    for (Node.Join turned : List.of(join, join.with(join.right(), join.left()))) {
      for (Term test : join.conditions()) {
        List<Term> pair = test.argumentsOf(Operator.IP_IN);
        if (!pair.isEmpty()
            && pair.getLast() instanceof Variable network
            && Equality.spans(turned, pair.getFirst(), network)
            && joinsManyRowsToLists(turned)
            && gains(groups, turned, test, network)) {
          return groups.mapInputs(_ -> inTwoSteps(turned, test, network));
        }
      }
    }
    return node;
  }

  private static boolean joinsManyRowsToLists(Node.Join join) {
    Node lists = join.right();
    return !Home.isConstant(join.left())
        && Uniqueness.mostRows(join.left()) == Long.MAX_VALUE
        && Home.runs(lists)
        && Copy.isFaithful(lists)
        && !lists.contains(part -> part instanceof Node.Scan scan && !scan.definition().isList());
  }

  /**
   * Listings that are not told apart merge on their way as it is. And all of a network's matches
   * will meet at one reducer, so they must merge too, unless their group would bring them there.
   */
  private static boolean gains(Node.Aggregate groups, Node.Join join, Term test, Variable network) {
    List<Term> keys = new ArrayList<>(groups.keys().values());
    join.conditions().stream()
        .filter(condition -> !condition.equals(test))
        .forEach(condition -> keys.addAll(condition.variables()));
    List<Term> toldApart = new ArrayList<>(keys);
    groups.measures().values().stream()
        .filter(measure -> !measure.isMergeable())
        .forEach(measure -> toldApart.addAll(measure.terms()));
    boolean needsListings =
        Terms.variables(toldApart).stream()
            .filter(column -> join.right().outputs().contains(column) && !column.equals(network))
            .anyMatch(column -> Variety.of(column) != Variety.FEW);
    List<Term> ofMatches = groups.keys().containsValue(network) ? keys : toldApart;
    return needsListings
        && ofMatches.stream()
            .filter(term -> !term.readsOnly(join.right().outputs()))
            .noneMatch(term -> Variety.of(term).atLeast(Variety.MANY));
  }

  private static Node inTwoSteps(Node.Join join, Term test, Variable network) {
    Copy networks =
        Copy.of(
            Node.Aggregate.distinct(join.right(), List.of(network), Node.Aggregate.Step.GROUPED));
    Term same = Terms.test(Operator.EQUAL, networks.term(network), network);
    return join.with(
        join.with(join.left(), networks.node(), List.of(networks.term(test))),
        join.right(),
        join.conditions().stream().map(each -> each.equals(test) ? same : each).toList());
  }
}
