package org.muster.sql.explain;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Call.Operator;
import org.muster.core.query.Cautions.Masking;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Order;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.WindowFunction;

/**
 * Finds whether masking can change more in an answer than how a host is spelt. Any use of a masked
 * value can, except to show it, or to tell an address from others of the same site: one site gives
 * a host the same pseudonym in all of its records. Texts that spell a host in two ways become
 * equal.
 */
final class MaskingEffects {
  private static final ImmutableList<IpNetwork> PRIVATE_NETWORKS =
      Stream.of("10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10", "fc00::/7")
          .map(IpNetwork::parse)
          .collect(ImmutableList.toImmutableList());

  /** These pass a value on whole. */
  private static final ImmutableSet<Operator> SHOWING =
      ImmutableSet.of(
          Operator.CAST,
          Operator.HOST,
          Operator.CONCAT,
          Operator.CASE,
          Operator.COALESCE,
          Operator.FAIL_IF);

  private final Origins origins;
  private Masking worst = Masking.HARMLESS;

  MaskingEffects(Origins origins) {
    this.origins = origins;
  }

  Masking worst() {
    return worst;
  }

  void inspect(Node node, List<Comparison> comparisons) {
    comparisons.stream()
        .filter(comparison -> isAffected(comparison, node))
        .forEach(
            comparison ->
                note(
                    comparison.constants().stream().anyMatch(MaskingEffects::isPrivate)
                        ? Masking.PRIVATE
                        : Masking.COMPARED));
    if (groupsOrSorts(node) || node.terms().stream().anyMatch(this::computes)) {
      note(Masking.GROUPED);
    }
  }

  private void note(Masking effect) {
    worst = Comparators.max(worst, effect);
  }

  private boolean computes(Term term) {
    return term instanceof Apply apply
        && ((origins.isTraced(apply)
                && (!SHOWING.contains(apply.operator()) || apply.type().isNumber()))
            || apply.arguments().stream().anyMatch(this::computes));
  }

  private boolean groupsOrSorts(Node node) {
    return switch (node) {
      case Node.Sort sort -> sorts(sort.order());
      case Node.Aggregate aggregate -> {
        Collection<Term> keys = aggregate.keys().values();
        yield mixesSites(keys, keys)
            || aggregate.measures().values().stream().anyMatch(each -> isAffected(each, keys));
      }
      case Node.Window window ->
          mixesSites(window.partition(), window.partition())
              || window.functions().values().stream()
                  .anyMatch(call -> isAffected(call, window.partition()));
      default -> false;
    };
  }

  private boolean sorts(List<Order> order) {
    return order.stream().map(Order::term).anyMatch(origins::isTraced);
  }

  private boolean isAffected(WindowFunction call, Collection<? extends Term> keys) {
    return sorts(call.order())
        || (call.aggregation() != null && isAffected(call.aggregation(), keys));
  }

  private boolean isAffected(Aggregation measure, Collection<? extends Term> keys) {
    return sorts(measure.order())
        || switch (measure.kind()) {
          case COUNT, STRING_AGG -> measure.distinct() && mixesSites(measure.arguments(), keys);
          default -> measure.arguments().stream().anyMatch(origins::isTraced);
        };
  }

  private boolean isAffected(Comparison comparison, Node node) {
    List<Term> subjects = comparison.subjects();
    if (subjects.stream().noneMatch(origins::isTraced)) {
      return false;
    }
    if (subjects.size() == 1) {
      boolean seeks =
          comparison.isEquality()
              || (comparison.operator() == Operator.IP_IN
                  && !subjects.getFirst().type().equals(SqlType.CIDR));
      return !comparison.constants().stream()
          .allMatch(each -> seeks && liesIn(Pseudonyms.RANGE, each));
    }
    Set<List<Node>> scans = scansOf(subjects);
    return !comparison.isEquality()
        || subjects.stream().map(this::addressColumnOf).anyMatch(Optional::isEmpty)
        || (scans.size() > 1 && node.terms().stream().noneMatch(term -> equatesSites(term, scans)));
  }

  /**
   * Whether one of the values is masked, and is not a stored address whose site is among the keys.
   */
  private boolean mixesSites(Collection<? extends Term> values, Collection<? extends Term> keys) {
    Set<List<Node>> bySite = scansOf(keys.stream().filter(this::isSite).toList());
    return values.stream()
        .filter(origins::isTraced)
        .map(this::addressColumnOf)
        .anyMatch(origin -> origin.isEmpty() || !bySite.contains(origin.get().scans()));
  }

  private Optional<Origins.Origin> addressColumnOf(Term term) {
    return origins.originOf(term).filter(_ -> term.type().isAddress());
  }

  private boolean equatesSites(Term term, Set<List<Node>> scans) {
    List<Term> sides = term.argumentsOf(Operator.EQUAL);
    // An IN of rows is bound to its test, and to a search for rows where that test is NULL.
    return Stream.of(Operator.AND, Operator.IS_NULL)
            .flatMap(around -> term.argumentsOf(around).stream())
            .anyMatch(inner -> equatesSites(inner, scans))
        || (sides.stream().allMatch(this::isSite) && scansOf(sides).equals(scans));
  }

  private boolean isSite(Term term) {
    return origins.nameOf(term).equals("site");
  }

  private Set<List<Node>> scansOf(Collection<? extends Term> terms) {
    return terms.stream()
        .flatMap(term -> origins.originOf(term).stream())
        .map(Origins.Origin::scans)
        .collect(Collectors.toSet());
  }

  private static boolean isPrivate(Object constant) {
    return PRIVATE_NETWORKS.stream().anyMatch(network -> liesIn(network, constant));
  }

  private static boolean liesIn(IpNetwork range, Object constant) {
    return switch (constant) {
      case IpAddress address -> range.contains(address);
      case IpNetwork network -> range.contains(network.address());
      default -> false;
    };
  }
}
