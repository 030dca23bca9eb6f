package org.muster.sql.rewrite;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Computation;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Nodes;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Ties;
import org.muster.sql.tree.Variable;

/**
 * Has an aggregate or a window computed once, if the query has it twice and its result may differ
 * from one run to the next. A sum of doubles does, in its last bit, and a join on it would then
 * find no match.
 *
 * <p>The binder copies a tree for each use of a WITH query, for the outer values of a correlated
 * subquery, for each grouping set, and for the NULLs of an IN. An analyst may also write one twice.
 * So the copies are found by comparing trees, before any rewrite has made them differ.
 */
final class ComputeOnce {
  /** The nth column that a tree defines. Trees that are alike get the same variables for those. */
  private record Position(int number, SqlType type) {}

  /** Aggregates of the same groups are alike, whatever their measures. */
  private record Groups(Node input, Set<Term> keys, Node.Aggregate.Step step) {}

  /**
   * One of some nodes that are alike.
   *
   * @param renamed the common variable for each column of the node's tree
   * @param meanings what each output holds, in terms of those variables
   */
  private record Occurrence(
      Node node, Map<Variable, Variable> renamed, Map<Variable, Object> meanings) {}

  private final Map<Position, Variable> commonColumns = new HashMap<>();
  private final Map<Object, List<Occurrence>> byShape = new LinkedHashMap<>();
  private final IdentityHashMap<Node, Node> leaves = new IdentityHashMap<>();

  private ComputeOnce() {}

  /** The tree must be as it was bound, and only these of its columns are needed. */
  static Node share(Node root, List<Variable> needed) {
    List<Node> unsettled = unsettledIn(root);
    if (unsettled.size() < 2) {
      return root;
    }
    // A copy counts only if something reads what may differ, once the query has been simplified.
    Set<Variable> read = new HashSet<>();
    unsettledIn(Optimizer.filterEarly(root, needed))
        .forEach(node -> read.addAll(Ties.unsettled(node)));
    Predicate<Occurrence> isRead = each -> !Collections.disjoint(Ties.unsettled(each.node), read);

    ComputeOnce sharing = new ComputeOnce();
    unsettled.forEach(sharing::classify);
    sharing.byShape.values().stream()
        .filter(alike -> alike.stream().filter(isRead).count() > 1)
        .forEach(sharing::share);
    return sharing.withLeaves(root);
  }

  /** The same rows, as a tree of which every copy gives the same. */
  static Node repeatable(Node rows) {
    if (!Ties.hasUnsettled(rows)) {
      return Ties.breakAll(rows);
    }
    Map<Variable, Variable> renamed = new HashMap<>();
    Computation computation = new Computation(Nodes.copy(rows, renamed));
    Map<Variable, Variable> columns = new LinkedHashMap<>();
    rows.outputs().forEach(column -> columns.put(column, requireNonNull(renamed.get(column))));
    return new Node.Shared(computation, columns);
  }

  /** Inputs come first, so a computation is made before any that reads it. */
  private static List<Node> unsettledIn(Node node) {
    List<Node> found = new ArrayList<>();
    node.inputs().forEach(input -> found.addAll(unsettledIn(input)));
    if (!Ties.unsettled(node).isEmpty()) {
      found.add(node);
    }
    return found;
  }

  private void classify(Node node) {
    Map<Variable, Variable> renamed = new LinkedHashMap<>();
    Node common =
        Nodes.copy(
            node,
            renamed,
            column ->
                commonColumns.computeIfAbsent(
                    new Position(renamed.size(), column.type()), _ -> Variable.holding(column)));
    Map<Variable, Object> meanings = new LinkedHashMap<>();
    Object shape = common;
    if (common instanceof Node.Aggregate groups) {
      shape = new Groups(groups.input(), Set.copyOf(groups.keys().values()), groups.step());
      for (Variable column : node.outputs()) {
        Variable own = renamed.get(column);
        meanings.put(
            column,
            groups.keys().containsKey(own)
                ? groups.keys().get(own)
                : requireNonNull(groups.measures().get(own)));
      }
    } else {
      node.outputs().forEach(column -> meanings.put(column, requireNonNull(renamed.get(column))));
    }
    byShape
        .computeIfAbsent(shape, _ -> new ArrayList<>())
        .add(new Occurrence(node, renamed, meanings));
  }

  /** The first of them is computed, with the measures of the others too. */
  private void share(List<Occurrence> alike) {
    Occurrence first = alike.getFirst();
    Map<Object, Variable> holders = new HashMap<>();
    first.meanings.forEach((column, meaning) -> holders.putIfAbsent(meaning, column));
    Node all = first.node.mapInputs(this::withLeaves);
    if (all instanceof Node.Aggregate groups) {
      all = withOtherMeasures(groups, alike, holders);
    }
    Map<Variable, Variable> renamed = new HashMap<>();
    Computation computation = new Computation(Nodes.copy(all, renamed));
    for (Occurrence each : alike) {
      Map<Variable, Variable> columns = new LinkedHashMap<>();
      each.meanings.forEach(
          (column, meaning) ->
              columns.put(column, requireNonNull(renamed.get(holders.get(meaning)))));
      leaves.put(each.node, new Node.Shared(computation, columns));
    }
  }

  private static Node withOtherMeasures(
      Node.Aggregate first, List<Occurrence> alike, Map<Object, Variable> holders) {
    Map<Variable, Variable> inFirst = new HashMap<>();
    alike.getFirst().renamed.forEach((column, common) -> inFirst.put(common, column));
    Map<Variable, Aggregation> measures = new LinkedHashMap<>(first.measures());
    for (Occurrence each : alike) {
      for (Object meaning : each.meanings.values()) {
        if (meaning instanceof Aggregation measure && !holders.containsKey(measure)) {
          Variable column = measure.newColumn();
          holders.put(measure, column);
          measures.put(column, measure.mapTerms(term -> term.substitute(inFirst)));
        }
      }
    }
    return new Node.Aggregate(first.input(), first.keys(), measures, first.step());
  }

  private Node withLeaves(Node node) {
    Node leaf = leaves.get(node);
    return leaf == null ? node.mapInputs(this::withLeaves) : leaf;
  }
}
