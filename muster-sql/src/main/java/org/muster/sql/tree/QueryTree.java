package org.muster.sql.tree;

import java.util.List;

/** A whole statement: its tree, and the columns that it shows, with their names. */
public record QueryTree(Node root, List<Variable> columns, List<String> names) {
  public QueryTree withRoot(Node newRoot) {
    return new QueryTree(newRoot, columns, names);
  }
}
