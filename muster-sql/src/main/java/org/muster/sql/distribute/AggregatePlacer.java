package org.muster.sql.distribute;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Nodes;
import org.muster.sql.tree.Preaggregation;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Uniqueness;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;

/**
 * Places an aggregate: where its input is if groups are whole there, and otherwise in two steps.
 */
record AggregatePlacer(Placer placer, Shipping shipping) {
  PlacedTree place(Node.Aggregate aggregate) {
    PlacedTree input = placer.place(aggregate.input());
    if (aggregate.step() == Node.Aggregate.Step.PARTIAL
        || input.keepsTogether(aggregate.keys().values())) {
      return input.with(Placer.over(aggregate, input), aggregate.keys());
    }
    boolean shrinks =
        aggregate.measures().values().stream()
            .allMatch(measure -> measure.isMergeable() || measure.distinct());
    return placer.place(shrinks ? inTwoSteps(aggregate, input) : afterExchange(aggregate, input));
  }

  private Node inTwoSteps(Node.Aggregate aggregate, PlacedTree input) {
    Preaggregation partial = new Preaggregation(input.node());
    Map<Variable, Term> keys = Nodes.mapValues(aggregate.keys(), partial::key);
    // Adding up distinct counts is wrong once other distinct values split a group's rows.
    boolean addsUp =
        aggregate.measures().values().stream()
            .allMatch(measure -> !measure.distinct() || isDisjoint(measure, aggregate, input));
    Map<Variable, Aggregation> measures =
        Nodes.mapValues(
            aggregate.measures(),
            measure ->
                measure.isMergeable() || addsUp
                    ? measure.merging(partial.measure(measure))
                    : overValues(measure, partial));
    Set<Variable> groups = Uniqueness.plain(keys.values());
    Node.Aggregate sent = partial.build();
    List<Variable> values = List.copyOf(Sets.difference(sent.keys().keySet(), groups));
    Node.Exchange.Route route;
    if (values.size() == 1 && spreadsBetter(values.getFirst(), groups, measures.values())) {
      route = shipping.together(values);
    } else {
      // Few rows are better gathered at once than rehashed first, which costs a hop.
      boolean tiny =
          Variety.greatest(groups) == Variety.FEW
              && values.size() <= 1
              && !Variety.greatest(values).atLeast(Variety.MANY);
      route = tiny ? Shipping.GATHER : shipping.together(addressFirst(spreading(groups)));
    }
    return Preaggregation.finish(
        aggregate,
        Shipping.send(input.with(beginningWith(route.keys(), sent)), route).node(),
        keys,
        measures);
  }

  /**
   * Rows are sorted by their route's keys before they are packed. Addresses pack tightly in one
   * long run, and a site makes its groups in their order.
   */
  private static Collection<Variable> addressFirst(Collection<Variable> keys) {
    return keys.stream()
        .sorted(
            Comparator.comparingInt(
                key -> key.type().isAddress() ? 0 : Variety.of(key) == Variety.FEW ? 1 : 2))
        .toList();
  }

  /** Aggregators can merge sorted runs without hashing them, if the first column is in order. */
  private static Node.Aggregate beginningWith(List<Variable> first, Node.Aggregate groups) {
    Map<Variable, Term> keys = Terms.identity(first);
    keys.putAll(groups.keys());
    return new Node.Aggregate(groups.input(), keys, groups.measures(), groups.step());
  }

  /**
   * A first key with many values spreads the groups well enough without further keys that have few.
   * A later step that groups by that key alone then needs no exchange.
   */
  private static Collection<Variable> spreading(Set<Variable> groups) {
    List<Variable> varied = groups.stream().filter(key -> Variety.of(key) != Variety.FEW).toList();
    boolean enough =
        varied.size() == 1
            && Variety.of(varied.getFirst()).atLeast(Variety.MANY)
            && varied.getFirst().equals(groups.iterator().next());
    return enough ? varied : groups;
  }

  /** Whether no two places can count the same value for one group, as with distinct sites. */
  private static boolean isDisjoint(
      Aggregation measure, Node.Aggregate aggregate, PlacedTree input) {
    return adds(measure)
        && input.keepsTogether(
            ImmutableList.copyOf(Iterables.concat(aggregate.keys().values(), measure.arguments())));
  }

  /** With few groups and many values, one peer should not have to hold all values of a group. */
  private static boolean spreadsBetter(
      Variable value, Set<Variable> groups, Collection<Aggregation> measures) {
    return Variety.of(value).atLeast(Variety.MANY)
        && !Variety.greatest(groups).atLeast(Variety.MANY)
        && measures.stream()
            .allMatch(
                measure ->
                    !measure.distinct() || (adds(measure) && measure.arguments().contains(value)));
  }

  private static boolean adds(Aggregation measure) {
    return measure.kind() == Aggregation.Kind.COUNT || measure.kind() == Aggregation.Kind.SUM;
  }

  /** The distinct values become keys. Those that the filter rules out need not be told apart. */
  private static Aggregation overValues(Aggregation measure, Preaggregation partial) {
    if (adds(measure)
        && measure.arguments().size() == 1
        && !measure.filter().equals(Constant.TRUE)) {
      return measure
          .where(Constant.TRUE)
          .mapTerms(
              term ->
                  term.equals(measure.argument())
                      ? partial.key(Terms.onlyIf(measure.filter(), term))
                      : term);
    }
    return measure.mapTerms(partial::key);
  }

  private Node afterExchange(Node.Aggregate aggregate, PlacedTree input) {
    Map<Variable, Term> columns = new LinkedHashMap<>();
    UnaryOperator<Term> toColumn =
        term -> term instanceof Constant ? term : Terms.assign(columns, term);
    Map<Variable, Term> keys = Nodes.mapValues(aggregate.keys(), toColumn);
    columns.putAll(
        Terms.identity(
            Terms.variables(
                aggregate.measures().values().stream()
                    .flatMap(measure -> measure.terms().stream())
                    .toList())));
    PlacedTree sent =
        Shipping.send(
            input.with(new Node.Project(input.node(), columns)),
            shipping.together(Uniqueness.plain(keys.values())));
    return new Node.Aggregate(sent.node(), keys, aggregate.measures(), aggregate.step());
  }
}
