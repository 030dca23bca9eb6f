package org.muster.sql.distribute;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Prefixes;
import org.muster.sql.distribute.PlacedTree.Where;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Equality;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Node.Exchange.Route;
import org.muster.sql.tree.Node.Join.Kind;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Uniqueness;
import org.muster.sql.tree.Variable;

/**
 * Places a join that cannot run at home. Whatever the method, each left row is in one place and
 * meets all its matches there. So only a right side is ever copied, and never that of a full join.
 */
record JoinPlacer(Shipping shipping, Node.Join join, PlacedTree left, PlacedTree right) {
  private static final long SMALL_ROWS = 10_000;

  /** What a side is, from the cheapest to copy to the dearest. */
  private enum CopyingCost {
    CONSTANT,
    SMALL,
    NETWORKS,
    MERGED,
    RAW
  }

  /** The condition, if there is one, that an address on the left lies in a network on the right. */
  static Optional<Apply> containment(Node.Join join) {
    return join.conditions().stream()
        .filter(condition -> condition.is(Operator.IP_IN))
        .map(Apply.class::cast)
        .filter(
            test ->
                Equality.spans(join, test.argument(0), test.argument(1))
                    || (join.kind() == Kind.INNER
                        && Equality.spans(join, test.argument(1), test.argument(0))))
        .findFirst();
  }

  @SuppressWarnings("ArgumentSelectionDefectChecker") // The sides are meant to swap.
  PlacedTree place() {
    boolean copiesRight = join.kind() != Kind.FULL;
    if (left.isWhole() && right.isWhole()) {
      return joined(new PlacedTree(left.node(), Where.ONE_PEER), right);
    }
    if (right.where() == Where.ANYWHERE && copiesRight) {
      return joined(left, right);
    }
    if (join.kind() == Kind.INNER && shouldSwap()) {
      return new JoinPlacer(shipping, join.with(join.right(), join.left()), right, left).place();
    }
    List<Equality> equalities = Equality.of(join);
    if (left.where() == Where.ANYWHERE && copiesRight) {
      return onOnePeer();
    }
    if (!equalities.isEmpty()) {
      boolean onlyRightMoves = copiesRight && isSmall(right) && left.where() == Where.PARTITIONS;
      return onlyRightMoves ? copyingRight() : byEquality(equalities);
    }
    if (!copiesRight) {
      return onOnePeer();
    }
    return containment(join)
        .filter(_ -> !isSmall(right))
        .map(this::byContainment)
        .orElseGet(() -> left.isWhole() ? onOnePeer() : copyingRight());
  }

  /** An inner join wants on its right the side that is better copied. */
  private boolean shouldSwap() {
    return copyingCost(left, join.left()).compareTo(copyingCost(right, join.right())) < 0;
  }

  private CopyingCost copyingCost(PlacedTree side, Node written) {
    if (side.where() == Where.ANYWHERE || isSmall(side)) {
      return side.where() == Where.ANYWHERE ? CopyingCost.CONSTANT : CopyingCost.SMALL;
    }
    if (containment(join)
        .filter(test -> test.argument(1).readsOnly(written.outputs()))
        .isPresent()) {
      return CopyingCost.NETWORKS;
    }
    return side.isWhole() || Shipping.mergeOf(side.node()) != null
        ? CopyingCost.MERGED
        : CopyingCost.RAW;
  }

  private static boolean isSmall(PlacedTree side) {
    return Uniqueness.mostRows(side.node()) <= SMALL_ROWS;
  }

  private PlacedTree onOnePeer() {
    return joined(
        sendLeft(left, Shipping.GATHER), sendRight(right, Shipping.GATHER, Constant.TRUE));
  }

  private PlacedTree copyingRight() {
    PlacedTree scattered = left;
    if (left.where() != Where.PARTITIONS) {
      Node.Aggregate merge = Shipping.mergeOf(left.node());
      scattered =
          sendLeft(
              left,
              shipping.together(merge == null ? left.node().outputs() : merge.keys().keySet()));
    }
    return joined(
        scattered,
        sendRight(
            right, scattered.isWhole() ? Shipping.GATHER : Shipping.BROADCAST, Constant.TRUE));
  }

  /** Rehashes the sides that are not already partitioned by the join's keys. */
  private PlacedTree byEquality(List<Equality> equalities) {
    Optional<List<Equality>> asLeftIs = matching(left, equalities, Equality::left);
    Optional<List<Equality>> asRightIs = matching(right, equalities, Equality::right);
    Optional<Equality> address =
        equalities.stream().filter(each -> shipping.prefers(each.left())).findFirst();
    List<Equality> keys =
        asLeftIs.or(() -> asRightIs).or(() -> address.map(List::of)).orElse(equalities);
    boolean byPrefix =
        asLeftIs.isPresent()
            ? left.byPrefix()
            : asRightIs.isPresent() ? right.byPrefix() : address.isPresent();
    // Rows that merge on the way leave one for each key and cell, however hot the key.
    boolean spread =
        left.where() == Where.SITES
            && right.where() == Where.SITES
            && join.kind() != Kind.FULL
            && !byPrefix
            && Shipping.mergeOf(left.node()) == null;

    PlacedTree first = left;
    if (asLeftIs.isEmpty()) {
      Keyed keyed = Keyed.of(left, keys.stream().map(Equality::left).toList());
      first = sendLeft(keyed.rows, keyed.route(byPrefix, spread));
    }
    PlacedTree second = right;
    if (!asRightIs.equals(Optional.of(keys)) || right.byPrefix() != byPrefix) {
      Keyed keyed = Keyed.of(right, keys.stream().map(Equality::right).toList());
      second = sendRight(keyed.rows, keyed.route(byPrefix, spread), Constant.TRUE);
    }
    return joined(spread ? new PlacedTree(first.node(), Where.PARTITIONS) : first, second);
  }

  /** One equality for each key by which the side is partitioned, if there is one for all. */
  private static Optional<List<Equality>> matching(
      PlacedTree side, List<Equality> equalities, Function<Equality, Term> term) {
    List<Equality> found =
        side.keys().stream()
            .flatMap(
                key -> equalities.stream().filter(each -> key.contains(term.apply(each))).limit(1))
            .toList();
    return side.where() == Where.PARTITIONS
            && !found.isEmpty()
            && found.size() == side.keys().size()
        ? Optional.of(found)
        : Optional.empty();
  }

  /** A network within one prefix goes where its addresses go. The few wider ones go everywhere. */
  private PlacedTree byContainment(Apply test) {
    PlacedTree addresses = left;
    if (!left.byPrefix() || !left.keepsTogether(List.of(test.argument(0)))) {
      Keyed keyed = Keyed.of(left, List.of(test.argument(0)));
      addresses = sendLeft(keyed.rows, keyed.route(true, false));
    }
    Keyed networks = Keyed.of(right, List.of(test.argument(1)));
    Variable network = networks.keys.getFirst();
    Term wide = Terms.isWiderThan(network, Prefixes.IPV4_BITS, Prefixes.IPV6_BITS);
    List<Variable> columns = networks.rows.node().outputs();
    List<Node.Union.Branch> branches =
        Stream.of(
                sendRight(networks.rows, networks.route(true, false), Terms.not(wide)),
                sendRight(networks.rows, Shipping.BROADCAST, wide))
            .map(part -> new Node.Union.Branch(part.node(), List.<Term>copyOf(columns)))
            .toList();
    return joined(addresses, new PlacedTree(new Node.Union(columns, branches), Where.PARTITIONS));
  }

  private static PlacedTree sendLeft(PlacedTree side, Route route) {
    return Shipping.sendMerged(side, route, Shipping.mergeOf(side.node()));
  }

  /** Sends the rows that pass the test. A side that is only searched needs no repeats. */
  private PlacedTree sendRight(PlacedTree side, Route route, Term test) {
    Node rows = side.node();
    Node merge = Shipping.mergeOf(rows);
    if (merge == null
        && join.kind().onlyTests()
        && !Uniqueness.holds(rows, Set.copyOf(rows.outputs()))
        && !side.isWhole()) {
      Node distinct = Node.Aggregate.distinct(rows, rows.outputs(), Node.Aggregate.Step.PARTIAL);
      merge = Shipping.mergeOf(distinct);
      // Blocklists repeat between sites, but hardly within one.
      boolean onlyLists =
          !rows.contains(
              part ->
                  part instanceof Node.Shared
                      || (part instanceof Node.Scan scan && !scan.definition().isList()));
      rows = onlyLists && !rows.outputs().isEmpty() ? rows : distinct;
    }
    return Shipping.sendMerged(side.with(rows.filter(List.of(test))), route, merge);
  }

  private PlacedTree joined(PlacedTree first, PlacedTree second) {
    Node node = join.with(first.node(), second.node());
    if (join.kind() == Kind.FULL) {
      return new PlacedTree(node, first.where());
    }
    List<Set<Variable>> keys = new ArrayList<>();
    for (Set<Variable> key : first.keys()) {
      Set<Variable> twins = new LinkedHashSet<>(key);
      if (join.kind() == Kind.INNER) {
        twins.addAll(
            Uniqueness.plain(
                Equality.of(join).stream()
                    .filter(each -> key.contains(each.left()))
                    .map(Equality::right)
                    .toList()));
      }
      keys.add(twins);
    }
    return new PlacedTree(node, first.where(), keys, first.byPrefix());
  }

  /** A side with a column for each of the terms by which it is to be hashed. */
  private record Keyed(PlacedTree rows, List<Variable> keys) {
    static Keyed of(PlacedTree side, List<Term> terms) {
      Map<Variable, Term> added = new LinkedHashMap<>();
      List<Variable> keys = terms.stream().map(term -> Terms.assign(added, term)).toList();
      if (side.node() instanceof Node.Aggregate partial
          && partial.step() == Node.Aggregate.Step.PARTIAL) {
        // As further keys, they leave the rows able to merge.
        Map<Variable, Term> more = new LinkedHashMap<>(partial.keys());
        added.forEach((column, term) -> more.put(column, term.substitute(partial.keys())));
        return new Keyed(
            side.with(
                new Node.Aggregate(partial.input(), more, partial.measures(), partial.step())),
            keys);
      }
      return new Keyed(side.with(side.node().extend(added)), keys);
    }

    Route route(boolean byPrefix, boolean spread) {
      return new Route(Exchange.Distribution.HASH, keys, byPrefix, spread);
    }
  }
}
