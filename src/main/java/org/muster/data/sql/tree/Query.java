package org.muster.data.sql.tree;

import java.util.List;

/** A whole statement: its tree, and the columns that it shows, with their names. */
public record Query(Node root, List<Variable> columns, List<String> names) {
  public Query withRoot(Node newRoot) {
    return new Query(newRoot, columns, names);
  }
}
