package org.muster.sql.tree;

/**
 * A tree that is computed once, however many {@link Node.Shared} leaves read it. Two computations
 * are the same only if they are the same object.
 */
public final class Computation {
  private final Node root;
  private final int height;

  /** The tree must not read the columns of an enclosing query. */
  public Computation(Node root) {
    this.root = root;
    height = 1 + heightWithin(root);
  }

  /** As it was bound. It is optimized once it is known what all its readers need. */
  public Node root() {
    return root;
  }

  /** It is greater than that of any computation which this one reads. */
  public int height() {
    return height;
  }

  private static int heightWithin(Node node) {
    return node instanceof Node.Shared shared
        ? shared.computation().height
        : node.inputs().stream().mapToInt(Computation::heightWithin).max().orElse(0);
  }
}
