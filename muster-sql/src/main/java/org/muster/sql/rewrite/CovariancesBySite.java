package org.muster.sql.rewrite;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Nodes;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;
import org.muster.sql.tree.WindowFunction;

/**
 * Computes covariances, and variances of doubles, from one row for each site and group. A
 * covariance is the mean of the sites' own, plus the covariance of their means (Chan, Golub and
 * LeVeque). Each site gives its mean as its least value and an excess over that, so that no digits
 * are lost when the values are large and close together.
 */
final class CovariancesBySite {
  private static final Constant ZERO = Constant.floating(0);

  /** An argument of a covariance. The two arguments of one are NULL in the same rows. */
  private record Operand(Term value, Term filter) {}

  /**
   * The columns for one operand.
   *
   * @param excess at the site, each value less the least
   * @param count how many values the site has
   * @param deviation how far the site's mean is from the group's
   */
  private record Moments(Term excess, Term count, Term deviation) {}

  private final Node.Aggregate aggregate;
  private final Map<Operand, Moments> moments = new HashMap<>();

  // The steps, in the order in which they run. The first two run at the sites.
  private final Map<Variable, WindowFunction> leastAtSite = new LinkedHashMap<>();
  private final Map<Aggregation, Variable> ofSite = new LinkedHashMap<>();
  private final Map<Variable, WindowFunction> leastInGroup = new LinkedHashMap<>();
  private final Map<Variable, WindowFunction> sumsInGroup = new LinkedHashMap<>();
  private final Map<Aggregation, Variable> ofGroup = new LinkedHashMap<>();

  private CovariancesBySite(Node.Aggregate aggregate) {
    this.aggregate = aggregate;
  }

  /** Empty if the aggregate has no covariance, or must have its rows in one place anyway. */
  static Optional<Node> split(Node.Aggregate aggregate) {
    Collection<Aggregation> measures = aggregate.measures().values();
    boolean splits =
        measures.stream().anyMatch(CovariancesBySite::isCovariance)
            && measures.stream().allMatch(each -> isCovariance(each) || each.isMergeable())
            && Home.runs(aggregate.input())
            && !Home.runs(aggregate)
            && Variety.greatest(aggregate.keys().values()) != Variety.NEARLY_UNIQUE;
    return splits ? Optional.of(new CovariancesBySite(aggregate).build()) : Optional.empty();
  }

  private static boolean isCovariance(Aggregation measure) {
    return measure.kind() == Aggregation.Kind.COVARIANCE && !measure.distinct();
  }

  private Node build() {
    Map<Variable, Term> partition = new LinkedHashMap<>();
    Map<Variable, Term> keys =
        Nodes.mapValues(aggregate.keys(), key -> Terms.assign(partition, key));
    Map<Variable, Term> results = Terms.identity(keys.keySet());
    aggregate.measures().forEach((column, measure) -> results.put(column, result(measure)));

    AtEachSite local = AtEachSite.of(aggregate.input().extend(partition));
    List<Variable> group = List.copyOf(partition.keySet());
    List<Variable> groupAtSite = Stream.concat(group.stream(), Stream.of(local.site())).toList();
    Node bySite =
        new Node.Aggregate(
            new Node.Window(local.rows(), groupAtSite, leastAtSite),
            Terms.identity(groupAtSite),
            Aggregation.byColumn(ofSite),
            Node.Aggregate.Step.GROUPED);
    Node withMeans =
        new Node.Window(new Node.Window(bySite, group, leastInGroup), group, sumsInGroup);
    return new Node.Project(
        new Node.Aggregate(withMeans, keys, Aggregation.byColumn(ofGroup), aggregate.step()),
        results);
  }

  private Term result(Aggregation measure) {
    if (!isCovariance(measure)) {
      Term merged = column(ofGroup, measure.merging(column(ofSite, measure)));
      return measure.kind() == Aggregation.Kind.COUNT
          ? Terms.coalesce(merged, Constant.bigint(0))
          : merged;
    }
    Moments x = moments(new Operand(measure.arguments().getFirst(), measure.filter()));
    Moments y = moments(new Operand(measure.arguments().getLast(), measure.filter()));
    Term own =
        column(
            ofSite,
            Aggregation.of(measure.kind(), measure.type(), x.excess, y.excess)
                .where(measure.filter()));
    Term between = Terms.compute(Operator.MULTIPLY, x.deviation, y.deviation);
    Term weighted =
        Terms.compute(Operator.MULTIPLY, x.count, Terms.compute(Operator.ADD, own, between));
    return ratio(column(ofGroup, sum(weighted)), column(ofGroup, sum(x.count)));
  }

  private Moments moments(Operand operand) {
    return moments.computeIfAbsent(operand, this::addMoments);
  }

  private Moments addMoments(Operand operand) {
    Term least = over(leastAtSite, min(operand.value).where(operand.filter));
    Term excess = Terms.compute(Operator.SUBTRACT, operand.value, least);
    Aggregation counting = Aggregation.of(Aggregation.Kind.COUNT, SqlType.BIGINT, operand.value);
    Term count = Terms.cast(column(ofSite, counting.where(operand.filter)), SqlType.DOUBLE);
    Term siteLeast = column(ofSite, min(least));
    // The site's mean, less the least value in the whole group.
    Term mean =
        Terms.compute(
            Operator.ADD,
            Terms.compute(Operator.SUBTRACT, siteLeast, over(leastInGroup, min(siteLeast))),
            ratio(column(ofSite, sum(excess).where(operand.filter)), count));
    Term groupMean =
        ratio(
            over(sumsInGroup, sum(Terms.compute(Operator.MULTIPLY, count, mean))),
            over(sumsInGroup, sum(count)));
    return new Moments(excess, count, Terms.compute(Operator.SUBTRACT, mean, groupMean));
  }

  private static Term column(Map<Aggregation, Variable> step, Aggregation measure) {
    return step.computeIfAbsent(measure, Aggregation::newColumn);
  }

  private static Term over(Map<Variable, WindowFunction> step, Aggregation measure) {
    WindowFunction call = WindowFunction.of(measure, List.of(), WindowFunction.Frame.UP_TO_PEERS);
    Variable column = call.newColumn();
    step.put(column, call);
    return column;
  }

  private static Aggregation min(Term value) {
    return Aggregation.of(Aggregation.Kind.MIN, SqlType.DOUBLE, value);
  }

  private static Aggregation sum(Term value) {
    return Aggregation.of(Aggregation.Kind.SUM, SqlType.DOUBLE, value);
  }

  /** NULL if there are no values. */
  private static Term ratio(Term total, Term count) {
    return Terms.compute(
        Operator.DIVIDE, total, Terms.onlyIf(Terms.test(Operator.GREATER, count, ZERO), count));
  }
}
