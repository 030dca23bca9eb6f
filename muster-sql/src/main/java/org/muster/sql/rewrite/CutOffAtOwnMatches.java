package org.muster.sql.rewrite;

import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Terms;

/**
 * Bounds the first N rows of a semi join across sites. A row that matches a row of its own site has
 * a match in the pact, whichever other sites are covered. So once a site has N such rows, no row
 * that sorts after the Nth can be among the first N, and the site keeps those at home.
 */
final class CutOffAtOwnMatches implements Rule {
  @Override
  public Node apply(Node node) {
    return CutOff.of(node)
        .map(
            cutOff ->
                node.mapInputs(input -> cutOff.belowProjections(input, CutOffAtOwnMatches::apply)))
        .orElse(node);
  }

  private static Node apply(CutOff cutOff, Node node) {
    if (!(node instanceof Node.Join join)
        || join.kind() != Node.Join.Kind.SEMI
        || !cutOff.canBeComputed()
        || !hasOwnMatches(join)) {
      return node;
    }
    Copy left = Copy.of(join.left());
    Copy right = Copy.of(join.right());
    AtEachSite own = AtEachSite.of(left.node());
    Node matches =
        own.join(
            Node.Join.Kind.SEMI,
            AtEachSite.of(right.node()),
            join.conditions().stream().map(each -> right.term(left.term(each))).toList());
    return join.with(
        cutOff.apply(join.left(), new AtEachSite(matches, own.site()), left.term(cutOff.value())),
        join.right());
  }

  /** Whether a site can find some of the matches of a join across sites by itself. */
  static boolean hasOwnMatches(Node.Join join) {
    return !Home.runs(join)
        && Home.runs(join.left())
        && Home.runs(join.right())
        && Copy.isFaithful(join)
        && join.conditions().stream().allMatch(Terms::cannotFail)
        // A join that compares sites is there to rule out a site's own rows.
        && Terms.variables(join.conditions()).stream()
            .noneMatch(Home.siteColumns(join.right()).orElseThrow()::contains);
  }
}
