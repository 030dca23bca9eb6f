package org.muster.sql.rewrite;

import com.google.common.collect.ImmutableList;
import com.google.common.math.LongMath;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Equality;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Nodes;
import org.muster.sql.tree.Preaggregation;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;

/**
 * Divides groups, windows and joins that have an address among their keys into a union of two
 * parts. The part in which such an address is a pseudonym gets the site as a further key, and so
 * runs at home. The other part runs as it did. See {@link OwnHosts}.
 *
 * <p>What follows them is done in each part too, as far as a limit or a partial aggregate. So a
 * ranking of conversations sends only each site's first rows.
 */
record SplitOffOwnHosts(OwnHosts hosts) {
  /** Divides the highest operators that can be divided. */
  Node rewrite(Node node) {
    if (node instanceof Node.Exchange || Home.runs(node)) {
      return node;
    }
    if (canBeSplit(node)) {
      return split(node, rows -> rows);
    }
    if (node instanceof Node.Sort sort && sort.limit() != null && canBeSplit(sort.input())) {
      long count = LongMath.saturatedAdd(sort.offset(), sort.limit());
      return sort.mapInputs(
          input -> split(input, rows -> new Node.Sort(rows, sort.order(), 0, count)));
    }
    if (node instanceof Node.Aggregate groups && merges(groups) && canBeSplit(groups.input())) {
      return splitBelow(groups);
    }
    return node.mapInputs(this::rewrite);
  }

  private Node splitBelow(Node.Aggregate groups) {
    Preaggregation partial = new Preaggregation(groups.input());
    Map<Variable, Term> keys = Nodes.mapValues(groups.keys(), partial::key);
    Map<Variable, Aggregation> measures =
        Nodes.mapValues(groups.measures(), measure -> measure.merging(partial.measure(measure)));
    Node.Aggregate subtotals = partial.build();
    return Preaggregation.finish(
        groups, split(groups.input(), rows -> subtotals.mapInputs(_ -> rows)), keys, measures);
  }

  private static boolean merges(Node.Aggregate groups) {
    return groups.measures().values().stream().allMatch(Aggregation::isMergeable);
  }

  private static boolean canBeSplit(Node rows) {
    return keysForSplitting(rows) > 0;
  }

  /**
   * By how many addresses the rows would be split. A row stays at home if any of those is a
   * pseudonym, so an aggregate that can add up the parts gives way to an input that has more.
   */
  private static int keysForSplitting(Node rows) {
    if (isRowByRow(rows)) {
      return keysForSplitting(rows.inputs().getFirst());
    }
    int keys = Home.runs(rows) ? 0 : addressKeys(rows).size();
    boolean givesWay =
        keys > 0
            && rows instanceof Node.Aggregate groups
            && merges(groups)
            && keysForSplitting(groups.input()) > keys;
    return givesWay ? 0 : keys;
  }

  private static boolean isRowByRow(Node node) {
    return node instanceof Node.Filter || node instanceof Node.Project;
  }

  /** The columns by whose values the operator, and all below it, can be divided. */
  private static List<Term> addressKeys(Node node) {
    // Both sides of a join may show the same key.
    Map<List<Term>, Term> keys = new LinkedHashMap<>();
    node.outputs().stream()
        .filter(column -> column.type().equals(SqlType.INET) && passesThrough(node, column))
        .forEach(column -> keys.putIfAbsent(inInputs(node, column), column));
    return List.copyOf(keys.values());
  }

  /** The union of both parts, each with the same last step. */
  private Node split(Node rows, UnaryOperator<Node> lastStep) {
    Node rest = lastStep.apply(inPart(rows, keyed -> withoutOwn(keyed, addressKeys(keyed))));
    Copy own =
        Copy.of(lastStep.apply(inPart(rows, keyed -> onlyOwn(keyed, addressKeys(keyed)).rows())));
    List<Variable> columns = rest.outputs();
    Copy other = Copy.of(rest);
    return new Node.Union(
        columns,
        List.of(
            new Node.Union.Branch(own.node(), columns.stream().map(own::term).toList()),
            new Node.Union.Branch(other.node(), columns.stream().map(other::term).toList())));
  }

  private static Node inPart(Node rows, UnaryOperator<Node> part) {
    return isRowByRow(rows) ? rows.mapInputs(input -> inPart(input, part)) : part.apply(rows);
  }

  /** Whether the node's rows with one value of the key come from rows with that value alone. */
  private static boolean passesThrough(Node node, Term key) {
    List<Term> below = inInputs(node, key);
    for (int place = 0; place < below.size(); place++) {
      Node input = node.inputs().get(place);
      boolean canBeTested = Home.runs(input) && Copy.isFaithful(input);
      if (!Terms.cannotFail(below.get(place))
          || !(canBeTested || passesThrough(input, below.get(place)))) {
        return false;
      }
    }
    return !below.isEmpty();
  }

  /** The key as each input has it, if the operator never mixes its values. Otherwise empty. */
  private static List<Term> inInputs(Node node, Term key) {
    return switch (node) {
      case Node.Filter _ -> List.of(key);
      case Node.Project project -> List.of(key.substitute(project.assignments()));
      case Node.Aggregate groups
          when key.readsOnly(groups.keys().keySet())
              && groups.step() != Node.Aggregate.Step.SCALAR ->
          List.of(key.substitute(groups.keys()));
      case Node.Window window when key.readsOnly(window.partition()) -> List.of(key);
      case Node.Join join when join.kind() != Node.Join.Kind.FULL ->
          Equality.of(join).stream()
              .filter(
                  pair ->
                      pair.left().equals(key)
                          || (pair.right().equals(key) && join.kind() == Node.Join.Kind.INNER))
              .findFirst()
              .map(pair -> List.of(pair.left(), pair.right()))
              .orElse(List.of());
      default -> List.of();
    };
  }

  /** Whether the test for pseudonyms is made on this node's rows, and not further down. */
  private static boolean isBottom(Node node, List<Term> keys) {
    return (node instanceof Node.Filter filter && filter.input() instanceof Node.Scan)
        || !keys.stream().allMatch(key -> passesThrough(node, key));
  }

  private static List<Term> inInput(Node node, int place, List<Term> keys) {
    return keys.stream().map(key -> inInputs(node, key).get(place)).toList();
  }

  private static Node withoutOwn(Node node, List<Term> keys) {
    if (isBottom(node, keys)) {
      return OwnHosts.where(node, Terms.not(OwnHosts.anyIsOwn(keys)));
    }
    return node instanceof Node.Join join
        ? join.with(
            withoutOwn(join.left(), inInput(join, 0, keys)),
            withoutOwn(join.right(), inInput(join, 1, keys)))
        : node.mapInputs(input -> withoutOwn(input, inInput(node, 0, keys)));
  }

  private AtEachSite onlyOwn(Node node, List<Term> keys) {
    if (isBottom(node, keys)) {
      hosts.relyOn(node, keys);
      return AtEachSite.of(OwnHosts.where(node, OwnHosts.anyIsOwn(keys)));
    }
    AtEachSite input = onlyOwn(node.inputs().getFirst(), inInput(node, 0, keys));
    Variable site = input.site();
    Node rows =
        switch (node) {
          case Node.Project project ->
              new Node.Project(input.rows(), with(project.assignments(), site));
          case Node.Aggregate groups ->
              new Node.Aggregate(
                  input.rows(), with(groups.keys(), site), groups.measures(), groups.step());
          case Node.Window window ->
              new Node.Window(
                  input.rows(),
                  ImmutableList.<Variable>builder().addAll(window.partition()).add(site).build(),
                  window.functions());
          case Node.Join join -> {
            AtEachSite right = onlyOwn(join.right(), inInput(join, 1, keys));
            Node.Join local = input.join(join.kind(), right, join.conditions());
            yield join.with(local.left(), local.right(), local.conditions());
          }
          default -> node.mapInputs(_ -> input.rows());
        };
    return new AtEachSite(rows, site);
  }

  private static Map<Variable, Term> with(Map<Variable, Term> assignments, Variable column) {
    Map<Variable, Term> more = new LinkedHashMap<>(assignments);
    more.put(column, column);
    return more;
  }
}
