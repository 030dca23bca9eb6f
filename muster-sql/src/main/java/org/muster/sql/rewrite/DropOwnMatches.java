package org.muster.sql.rewrite;

import java.util.List;
import java.util.Set;
import org.muster.sql.tree.Equality;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;

/**
 * Begins an anti join across sites at home. A row that matches a row of its own site has a match in
 * the pact, whichever other sites are covered, so it need not be sent. Most sources that are not
 * new to the pact are not new to the site either.
 */
final class DropOwnMatches implements Rule {
  @Override
  public Node apply(Node node) {
    if (!(node instanceof Node.Join join)
        || join.kind() != Node.Join.Kind.ANTI
        || !CutOffAtOwnMatches.hasOwnMatches(join)
        || Equality.of(join).size() != join.conditions().size()) {
      return node;
    }
    Copy right = Copy.of(join.right());
    List<Term> conditions = join.conditions().stream().map(right::term).toList();
    Set<Variable> compared = Terms.variables(conditions);
    compared.retainAll(right.node().outputs());
    // With fewer values, grouping alone leaves few rows.
    if (!Variety.greatest(compared).atLeast(Variety.MANY)) {
      return node;
    }
    // The site forms these groups anyway, to send them.
    AtEachSite rows = AtEachSite.of(right.node());
    compared.add(rows.site());
    Node seen = Node.Aggregate.distinct(rows.rows(), compared, Node.Aggregate.Step.GROUPED);
    Node unmatched =
        AtEachSite.of(join.left())
            .join(Node.Join.Kind.ANTI, new AtEachSite(seen, rows.site()), conditions);
    return join.with(
        new Node.Project(unmatched, Terms.identity(join.left().outputs())), join.right());
  }
}
