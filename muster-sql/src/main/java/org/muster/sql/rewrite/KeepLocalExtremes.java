package org.muster.sql.rewrite;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Equality;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Nodes;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;

/**
 * A row that holds the greatest value in the pact also holds the greatest at its own site. So where
 * rows are joined to their own maximum, as in {@code ts = (SELECT max(ts) ...)}, a site sends only
 * those that hold its local maximum. The same goes for a minimum, and for each group of a key.
 */
final class KeepLocalExtremes implements Rule {
  @Override
  public Node apply(Node node) {
    if (!(node instanceof Node.Join join) || !join.kind().needsMatch() || Home.runs(join)) {
      return node;
    }
    Optional<Node> left = reducedLeft(join);
    if (left.isPresent()) {
      return join.with(left.get(), join.right());
    }
    return join.kind() == Node.Join.Kind.INNER
        ? reducedLeft(join.with(join.right(), join.left()))
            .<Node>map(right -> join.with(join.left(), right))
            .orElse(node)
        : node;
  }

  private static Optional<Node> reducedLeft(Node.Join join) {
    List<Equality> equalities = Equality.of(join);
    Source rows = Source.of(join.left());
    Source groups = Source.of(join.right());
    if (!(rows.node instanceof Node.Scan scan)
        || !(groups.node instanceof Node.Aggregate aggregate)
        || aggregate.step() == Node.Aggregate.Step.PARTIAL) {
      return Optional.empty();
    }
    Source grouped = Source.of(aggregate.input());
    if (!(grouped.node instanceof Node.Scan other) || other.table() != scan.table()) {
      return Optional.empty();
    }
    Map<Variable, Variable> twins = twins(other, scan);
    UnaryOperator<Term> overRows = term -> grouped.resolve(term).substitute(twins);
    // The extreme must be taken over all of the left side's rows, and perhaps over more.
    if (!grouped.conditions.stream()
        .allMatch(each -> rows.conditions.contains(each.substitute(twins)))) {
      return Optional.empty();
    }
    List<Term> keys = new ArrayList<>();
    Set<Variable> keysFound = new HashSet<>();
    Aggregation extreme = null;
    for (Equality equality : equalities) {
      if (groups.resolve(equality.right()) instanceof Variable column
          && Terms.cannotFail(equality.left())) {
        Term own = rows.resolve(equality.left());
        Term key = aggregate.keys().get(column);
        Aggregation measure = aggregate.measures().get(column);
        if (key != null && overRows.apply(key).equals(own)) {
          keys.add(equality.left());
          keysFound.add(column);
        } else if (measure != null
            && isExtreme(measure)
            && overRows.apply(measure.argument()).equals(own)) {
          extreme = Aggregation.of(measure.kind(), measure.type(), equality.left());
        }
      }
    }
    return extreme == null || !keysFound.equals(aggregate.keys().keySet())
        ? Optional.empty()
        : Optional.of(holding(join.left(), keys, extreme));
  }

  /** The rows that hold the extreme of their key at their site. */
  private static Node holding(Node rows, List<Term> keys, Aggregation extreme) {
    Copy copy = Copy.of(rows);
    AtEachSite copied = AtEachSite.of(copy.node());
    Map<Variable, Term> groupedBy = Terms.identity(List.of(copied.site()));
    Variable value = extreme.newColumn();
    List<Term> conditions = new ArrayList<>();
    conditions.add(Terms.test(Operator.IS_NOT_DISTINCT_FROM, extreme.argument(), value));
    for (Term key : keys) {
      conditions.add(
          Terms.test(Operator.IS_NOT_DISTINCT_FROM, key, Terms.assign(groupedBy, copy.term(key))));
    }
    Node extremes =
        new Node.Aggregate(
            copied.rows(),
            groupedBy,
            Map.of(value, extreme.mapTerms(copy::term)),
            Node.Aggregate.Step.GROUPED);
    Node kept =
        AtEachSite.of(rows)
            .join(Node.Join.Kind.SEMI, new AtEachSite(extremes, copied.site()), conditions);
    return new Node.Project(kept, Terms.identity(rows.outputs()));
  }

  private static boolean isExtreme(Aggregation measure) {
    return (measure.kind() == Aggregation.Kind.MIN || measure.kind() == Aggregation.Kind.MAX)
        && measure.filter().equals(Constant.TRUE);
  }

  /** For each column of one scan, the same column of another scan, if that reads it too. */
  private static Map<Variable, Variable> twins(Node.Scan one, Node.Scan other) {
    Map<Variable, Variable> twins = new HashMap<>();
    one.columns()
        .forEach(
            (column, position) ->
                other.columns().entrySet().stream()
                    .filter(each -> each.getValue().equals(position))
                    .forEach(each -> twins.put(column, each.getKey())));
    return twins;
  }

  /** What lies below some projections and filters, with their terms written over its columns. */
  private record Source(Node node, Map<Variable, Term> definitions, List<Term> conditions) {
    static Source of(Node top) {
      return switch (top) {
        case Node.Project project -> {
          Source below = of(project.input());
          yield new Source(
              below.node, Nodes.mapValues(project.assignments(), below::resolve), below.conditions);
        }
        case Node.Filter filter -> {
          Source below = of(filter.input());
          List<Term> conditions = new ArrayList<>(below.conditions);
          conditions.addAll(Terms.conjuncts(below.resolve(filter.condition())));
          yield new Source(below.node, below.definitions, conditions);
        }
        default -> new Source(top, Map.of(), List.of());
      };
    }

    Term resolve(Term term) {
      return term.substitute(definitions);
    }
  }
}
