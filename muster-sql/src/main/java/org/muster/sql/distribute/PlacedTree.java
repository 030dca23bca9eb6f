package org.muster.sql.distribute;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Prefixes;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Variable;

/**
 * A tree, and where its rows are. Rows that agree on one column from each set of {@code keys} are
 * in the same place; with no sets, nothing is known.
 */
record PlacedTree(Node node, Where where, List<Set<Variable>> keys, boolean byPrefix) {

  enum Where {
    /** It reads no table, so every peer can compute all of it. */
    ANYWHERE,
    SITES,
    PARTITIONS,
    ONE_PEER
  }

  PlacedTree {
    keys = keys.stream().anyMatch(Set::isEmpty) ? List.of() : keys;
  }

  PlacedTree(Node node, Where where) {
    this(node, where, List.of(), false);
  }

  /** Another tree in the same place, whose rows keep the columns that matter. */
  PlacedTree with(Node other) {
    return new PlacedTree(other, where, keys, byPrefix);
  }

  /** Another tree in the same place, whose columns are these terms over the present ones. */
  PlacedTree with(Node other, Map<Variable, Term> assignments) {
    List<Set<Variable>> carried =
        keys.stream()
            .<Set<Variable>>map(
                key ->
                    new LinkedHashSet<>(
                        Maps.filterValues(assignments, term -> follows(term, key)).keySet()))
            .toList();
    return new PlacedTree(other, where, carried, byPrefix);
  }

  boolean isWhole() {
    return where == Where.ANYWHERE || where == Where.ONE_PEER;
  }

  /** Whether rows that agree on the terms are all in one place. */
  boolean keepsTogether(Collection<? extends Term> terms) {
    return isWhole()
        || (!keys.isEmpty()
            && keys.stream().allMatch(key -> terms.stream().anyMatch(term -> follows(term, key))));
  }

  /** Whether the term is a subnet that lies within one prefix. */
  static boolean isWithinPrefix(Term term) {
    List<Term> arguments = term.argumentsOf(Operator.SUBNET);
    return !arguments.isEmpty()
        && arguments.get(1) instanceof Constant ipv4Bits
        && ipv4Bits.asLong() >= Prefixes.IPV4_BITS
        && arguments.get(2) instanceof Constant ipv6Bits
        && ipv6Bits.asLong() >= Prefixes.IPV6_BITS;
  }

  private boolean follows(Term term, Set<Variable> key) {
    return key.contains(
        byPrefix && isWithinPrefix(term) ? term.argumentsOf(Operator.SUBNET).getFirst() : term);
  }
}
