package org.muster.sql.rewrite;

import org.muster.sql.tree.Node;

/** A rewrite of the top of a tree. It gives back the same object when it does not apply. */
interface Rule {
  Node apply(Node node);
}
