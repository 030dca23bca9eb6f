package org.muster.sql.decorrelate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Nodes;
import org.muster.sql.tree.Ranking;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Ties;
import org.muster.sql.tree.Variable;

/**
 * Removes the references that a join's right side makes to its left side.
 *
 * <p>Mostly they lift into the join's conditions. Otherwise the right side is computed at once for
 * every combination of outer values (the domain), with those values as further columns, and joined
 * back on them: the method of Neumann and Kemper, "Unnesting Arbitrary Queries".
 */
public final class Decorrelation {
  /** Rows for all outer values, and the column that holds each outer column's value. */
  private record Unnested(Node node, Map<Variable, Variable> columns) {
    Term localize(Term term) {
      return term.substitute(columns);
    }

    Unnested with(Node other) {
      return new Unnested(other, columns);
    }
  }

  private final Node left;
  private final Set<Variable> outer;
  private boolean copiedLeft;

  private Decorrelation(Node left, Set<Variable> outer) {
    this.left = left;
    this.outer = outer;
  }

  /**
   * An outer column's value, as a term that is not itself a column. A subquery that selects or
   * groups by it then makes a new column, rather than seeming to define the outer one.
   */
  public static Term outerReference(Variable column) {
    return Terms.compute(Operator.COALESCE, column);
  }

  public static Node join(Node.Join written) {
    Set<Variable> outer = Nodes.freeVariables(written.right());
    outer.retainAll(written.left().outputs());
    if (outer.isEmpty()) {
      return written;
    }
    Map<Term, Variable> references = Maps.uniqueIndex(outer, Decorrelation::outerReference);
    Node.Join join =
        written.with(
            written.left(),
            Nodes.mapAllTerms(written.right(), term -> term.replace(references::get)));
    List<Term> conditions = new ArrayList<>(join.conditions());
    HoistedSubquery hoisted = HoistedSubquery.from(join.right(), outer);
    if (join.kind().onlyTests() && hoisted.isFreeOf(outer)) {
      conditions.replaceAll(condition -> condition.substitute(hoisted.definitions()));
      conditions.addAll(hoisted.conditions());
      return join.with(join.left(), hoisted.rest(), conditions);
    }
    // The domain is a copy of the left side.
    Node left = Ties.breakAll(join.left());
    Decorrelation decorrelation = new Decorrelation(left, outer);
    Unnested right = decorrelation.unnest(join.right());
    right.columns.forEach((column, inner) -> conditions.add(same(column, inner)));
    return join.with(decorrelation.copiedLeft ? left : join.left(), right.node, conditions);
  }

  /** How to read each count when an outer join found no group for it. */
  public static Map<Variable, Term> zeroForMissingCounts(Map<Variable, Aggregation> measures) {
    Map<Variable, Term> counts = new LinkedHashMap<>();
    measures.forEach(
        (column, measure) -> {
          if (measure.kind() == Aggregation.Kind.COUNT) {
            counts.put(column, Terms.coalesce(column, Constant.bigint(0)));
          }
        });
    return counts;
  }

  private Unnested unnest(Node node) {
    HoistedSubquery hoisted = HoistedSubquery.from(node, outer);
    if (hoisted.isFreeOf(outer)) {
      return unnestHoisted(node, hoisted);
    }
    return switch (node) {
      case Node.Join join -> unnestJoin(join);
      case Node.Union union -> unnestUnion(union);
      case Node.Aggregate aggregate when aggregate.step() == Node.Aggregate.Step.SCALAR ->
          unnestScalar(aggregate);
      default -> unnestOver(node, unnest(node.inputs().getFirst()));
    };
  }

  /** Where each outer column is equated with an inner term, that term stands in for the domain. */
  private Unnested unnestHoisted(Node node, HoistedSubquery hoisted) {
    Map<Variable, Term> standIns = new HashMap<>();
    for (Term condition : hoisted.conditions()) {
      List<Term> pair = condition.argumentsOf(Operator.EQUAL);
      for (int i = 0; i < pair.size(); i++) {
        if (pair.get(i) instanceof Variable column
            && outer.contains(column)
            && Collections.disjoint(pair.get(1 - i).variables(), outer)) {
          standIns.putIfAbsent(column, pair.get(1 - i));
        }
      }
    }
    Node rows = hoisted.rest();
    if (standIns.size() < outer.size()) {
      Unnested domain = domain();
      standIns.putAll(domain.columns);
      rows = new Node.Join(Node.Join.Kind.INNER, rows, domain.node, List.of());
    }
    Map<Variable, Term> assignments =
        Nodes.mapValues(
            Terms.identity(node.outputs()),
            term -> term.substitute(hoisted.definitions()).substitute(standIns));
    Map<Variable, Variable> columns = newColumns();
    columns.forEach((column, inner) -> assignments.put(inner, column.substitute(standIns)));
    List<Term> conditions =
        hoisted.conditions().stream().map(condition -> condition.substitute(standIns)).toList();
    return new Unnested(new Node.Project(rows.filter(conditions), assignments), columns);
  }

  private Unnested unnestOver(Node node, Unnested input) {
    List<Variable> carried = List.copyOf(input.columns.values());
    return input.with(
        switch (node.mapInputs(_ -> input.node).mapTerms(input::localize)) {
          case Node.Project project ->
              new Node.Project(project.input(), carrying(project.assignments(), carried));
          case Node.Aggregate aggregate ->
              new Node.Aggregate(
                  aggregate.input(),
                  carrying(aggregate.keys(), carried),
                  aggregate.measures(),
                  Node.Aggregate.Step.GROUPED);
          case Node.Window window ->
              new Node.Window(
                  window.input(),
                  ImmutableSet.copyOf(Iterables.concat(carried, window.partition())).asList(),
                  window.functions());
          case Node.Sort sort ->
              Ranking.keep(sort.input(), carried, sort.order(), sort.offset(), sort.limit());
          case Node other -> other;
        });
  }

  /** An aggregate without GROUP BY gives a row even for outer values that have no input. */
  private Unnested unnestScalar(Node.Aggregate aggregate) {
    Map<Variable, Aggregation> measures = new LinkedHashMap<>();
    Map<Variable, Term> results = new LinkedHashMap<>();
    aggregate
        .measures()
        .forEach(
            (column, measure) -> {
              Variable grouped = Variable.holding(column);
              measures.put(grouped, measure);
              results.put(column, grouped);
            });
    Unnested groups =
        unnestOver(
            new Node.Aggregate(aggregate.input(), aggregate.keys(), measures, aggregate.step()),
            unnest(aggregate.input()));
    Unnested domain = domain();
    Node joined =
        new Node.Join(Node.Join.Kind.LEFT, domain.node, groups.node, sameValues(domain, groups));
    return domain.with(
        joined.extend(
            Nodes.mapValues(results, term -> term.substitute(zeroForMissingCounts(measures)))));
  }

  private Unnested unnestJoin(Node.Join join) {
    boolean full = join.kind() == Node.Join.Kind.FULL;
    Unnested first = unnest(join.left());
    if (!full && Collections.disjoint(Nodes.freeVariables(join.right()), outer)) {
      return first.with(join.with(first.node, join.right()).mapTerms(first::localize));
    }
    Unnested second = unnest(join.right());
    List<Term> conditions = new ArrayList<>(sameValues(first, second));
    join.conditions().forEach(condition -> conditions.add(first.localize(condition)));
    Node joined = join.with(first.node, second.node, conditions);
    if (!full) {
      return first.with(joined);
    }
    Map<Variable, Variable> columns = newColumns();
    Map<Variable, Term> either = new LinkedHashMap<>();
    columns.forEach(
        (column, inner) ->
            either.put(inner, Terms.coalesce(first.localize(column), second.localize(column))));
    return new Unnested(joined.extend(either), columns);
  }

  private Unnested unnestUnion(Node.Union union) {
    Map<Variable, Variable> columns = newColumns();
    List<Node.Union.Branch> branches = new ArrayList<>();
    for (Node.Union.Branch branch : union.branches()) {
      Unnested input = unnest(branch.input());
      branches.add(
          new Node.Union.Branch(
              input.node,
              Stream.concat(branch.values().stream(), outer.stream())
                  .map(input::localize)
                  .toList()));
    }
    return new Unnested(
        new Node.Union(
            ImmutableList.copyOf(Iterables.concat(union.outputs(), columns.values())), branches),
        columns);
  }

  /** The distinct outer values, or more. Earlier subqueries' joins are not copied. */
  private Unnested domain() {
    copiedLeft = true;
    Node source = left;
    while (source instanceof Node.Join join
        && join.kind() != Node.Join.Kind.FULL
        && join.left().outputs().containsAll(outer)) {
      source = join.left();
    }
    Map<Variable, Variable> renamed = new HashMap<>();
    Node copy =
        Nodes.copy(Node.Aggregate.distinct(source, outer, Node.Aggregate.Step.GROUPED), renamed);
    return new Unnested(copy, Maps.toMap(outer, column -> requireNonNull(renamed.get(column))));
  }

  private Map<Variable, Variable> newColumns() {
    return Maps.toMap(outer, Variable::holding);
  }

  private List<Term> sameValues(Unnested one, Unnested other) {
    return outer.stream()
        .map(column -> same(one.localize(column), other.localize(column)))
        .toList();
  }

  private static Term same(Term one, Term other) {
    return Terms.test(Operator.IS_NOT_DISTINCT_FROM, one, other);
  }

  private static Map<Variable, Term> carrying(
      Map<Variable, Term> assignments, List<Variable> carried) {
    Map<Variable, Term> more = new LinkedHashMap<>(assignments);
    more.putAll(Terms.identity(carried));
    return more;
  }
}
