package org.muster.data.sql.rewrite;

import org.muster.data.sql.tree.Node;

/** A LIMIT without an order of its own keeps the first rows of the ordered subquery below it. */
final class MergeLimitIntoSort implements Rule {
  @Override
  public Node apply(Node node) {
    if (!(node instanceof Node.Sort limit) || !limit.order().isEmpty()) {
      return node;
    }
    if (limit.input() instanceof Node.Project project) {
      return project.mapInputs(input -> limit.mapInputs(_ -> input));
    }
    if (limit.input() instanceof Node.Sort sort && sort.keepsAllRows()) {
      return new Node.Sort(sort.input(), sort.order(), limit.offset(), limit.limit());
    }
    return node;
  }
}
