package org.muster.sql.rewrite;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.QueryTree;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;

/**
 * Rewrites that rely on each pseudonym occurring at one site only.
 *
 * <p>A site that masks its own hosts shows them as addresses in {@link Pseudonyms#RANGE}, in blocks
 * that no other site uses. Nearly every flow has such a host at one end. Whatever a query does with
 * the rows of one such address can therefore be finished at the site that has them.
 *
 * <p>A site that does not mask can log a forged packet from that range, though. So the plan proves
 * the assumption: each site lists the prefixes of the pseudonyms that the rewrites rely on, and a
 * prefix that two sites list is a counterexample.
 */
public final class OwnHosts {
  /** What a plan can leave to the site that owns a host. */
  public enum Use {
    /** See {@link SplitOffOwnHosts}. */
    AS_KEYS,
    /** See {@link CountOwnHostsAtHome}. */
    IN_DISTINCT_COUNTS
  }

  /**
   * An optimized query, and trees that must have no row for its answer to be right.
   *
   * @param counterexamples optimized trees
   */
  public record Conditional(QueryTree query, List<Node> counterexamples) {}

  /** The usual size of a site's IPv6 network. Its block, or any smaller one, is then one prefix. */
  private static final int PREFIX_BITS = 48;

  private final Variable prefix = new Variable("prefix", SqlType.CIDR, Variety.MANY);
  private final Variable site = Variable.holding(Terms.SITE_NAME);
  private final List<Node.Union.Branch> listings = new ArrayList<>();

  private OwnHosts() {}

  /** The same object if none of the uses applies. */
  public static Conditional rewrite(Conditional original, Collection<Use> uses) {
    if (uses.isEmpty()) {
      return original;
    }
    OwnHosts hosts = new OwnHosts();
    QueryTree query = original.query();
    Node root = hosts.rewrite(query.root(), uses);
    List<Node> counterexamples = new ArrayList<>();
    original.counterexamples().forEach(tree -> counterexamples.add(hosts.rewrite(tree, uses)));
    if (hosts.listings.isEmpty()) {
      return original;
    }
    counterexamples.add(hosts.sharedPrefixes());
    return new Conditional(query.withRoot(root), counterexamples);
  }

  private Node rewrite(Node tree, Collection<Use> uses) {
    Node node = uses.contains(Use.AS_KEYS) ? new SplitOffOwnHosts(this).rewrite(tree) : tree;
    if (uses.contains(Use.IN_DISTINCT_COUNTS)) {
      node = Optimizer.upward(node, new CountOwnHostsAtHome(this));
    }
    return Optimizer.narrow(node, tree.outputs());
  }

  /** Whether any of the addresses is a pseudonym. It is never NULL. */
  static Term anyIsOwn(List<Term> addresses) {
    Term range = new Constant(SqlType.CIDR, Pseudonyms.RANGE);
    return Terms.or(
        addresses.stream()
            .map(each -> Terms.coalesce(Terms.test(Operator.IP_IN, each, range), Constant.FALSE))
            .toList());
  }

  /**
   * Adds these rows to the proof. Where that holds, any two rows that were added, and that have the
   * same addresses of which one is a pseudonym, are at the same site.
   *
   * @param rows a tree that runs at home, and of which a copy is faithful
   */
  void relyOn(Node rows, List<Term> addresses) {
    addresses.forEach(address -> listPrefixes(rows, address));
  }

  /** A key that reads only one address is computed once for each address, not for each row. */
  private void listPrefixes(Node rows, Term address) {
    Copy copy = Copy.of(rows);
    Term pseudonym = copy.term(address);
    Term bits = Constant.integer(PREFIX_BITS);
    Term ownPrefix = Apply.of(Operator.SUBNET, SqlType.CIDR, pseudonym, Constant.integer(0), bits);
    Map<Variable, Term> keys =
        ImmutableMap.of(
            Variable.holding(prefix), ownPrefix, Variable.holding(site), Terms.SITE_NAME);
    Node listed =
        new Node.Aggregate(
            where(copy.node(), anyIsOwn(List.of(pseudonym))),
            keys,
            ImmutableMap.of(),
            Node.Aggregate.Step.GROUPED);
    listings.add(new Node.Union.Branch(listed, List.copyOf(keys.keySet())));
  }

  /** The rows that pass the test, in one filter with any that they have just passed. */
  static Node where(Node rows, Term test) {
    return rows instanceof Node.Filter filter
        ? new Node.Filter(filter.input(), Terms.and(filter.condition(), test))
        : new Node.Filter(rows, test);
  }

  private Node sharedPrefixes() {
    Aggregation sites =
        new Aggregation(
            Aggregation.Kind.COUNT, SqlType.BIGINT, List.of(site), true, Constant.TRUE, List.of());
    Variable listers = sites.newColumn();
    Node prefixes =
        new Node.Aggregate(
            new Node.Union(List.of(prefix, site), listings),
            Terms.identity(List.of(prefix)),
            ImmutableMap.of(listers, sites),
            Node.Aggregate.Step.GROUPED);
    return Optimizer.narrow(
        new Node.Filter(prefixes, Terms.test(Operator.GREATER, listers, Constant.bigint(1))),
        List.of(listers));
  }
}
