package org.muster.sql.passes;

import java.util.List;
import java.util.stream.Stream;
import org.muster.sql.tree.Equality;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Term;

/**
 * A join across sites, seen as a side whose rows matter only where they have a match, and the side
 * that they must match. The first is called large and the other small, which is what a hint hopes.
 */
record Sides(Node.Join join, boolean largeIsLeft) {
  /** The ways in which the node can be seen so. */
  static List<Sides> of(Node node) {
    if (!(node instanceof Node.Join join)
        || join.kind() == Node.Join.Kind.FULL
        || Home.runs(join)) {
      return List.of();
    }
    return Stream.of(new Sides(join, true), new Sides(join, false))
        .filter(sides -> !sides.largeIsLeft || join.kind().needsMatch())
        .filter(sides -> !Home.isConstant(sides.large()) && !Home.isConstant(sides.small()))
        .toList();
  }

  Node large() {
    return largeIsLeft ? join.left() : join.right();
  }

  Node small() {
    return largeIsLeft ? join.right() : join.left();
  }

  /** The same sides of the same join, after its inputs have been rewritten. */
  Sides in(Node rewritten) {
    return new Sides((Node.Join) rewritten, largeIsLeft);
  }

  Node.Join withLarge(Node large) {
    return largeIsLeft ? join.with(large, small()) : join.with(small(), large);
  }

  /** Whether the first term reads only the large side, and the second only the small one. */
  boolean spans(Term ofLarge, Term ofSmall) {
    return largeIsLeft
        ? Equality.spans(join, ofLarge, ofSmall)
        : Equality.spans(join, ofSmall, ofLarge);
  }
}
