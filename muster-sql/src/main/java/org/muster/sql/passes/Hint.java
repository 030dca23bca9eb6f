package org.muster.sql.passes;

import java.util.List;
import java.util.Optional;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Term;

/** One place in a query where a hint could keep rows at home. */
interface Hint {
  /**
   * One thing that the scout finds out.
   *
   * @param rows an optimized tree
   * @param number an integer from 0 to below the number of buckets, or NULL for nothing
   */
  record Probe(Node rows, Term number) {}

  /**
   * The target as it runs with a hint.
   *
   * @param replacement gives the target's rows, unless there is a counterexample
   * @param counterexamples an optimized tree
   */
  record Followed(Node replacement, Node counterexamples) {}

  /** The node that the hint replaces. */
  Node target();

  /** The most numbers that the probes can give. */
  int mostFindings(Margins margins);

  List<Probe> probes(Margins margins, int buckets);

  /**
   * Empty if the findings would keep too little at home.
   *
   * @param target the target, in whose inputs other hints may have been followed
   * @param findings for each probe, its numbers. Nothing about them can be relied on
   */
  Optional<Followed> follow(
      Node target, List<List<Integer>> findings, Margins margins, int buckets);

  /**
   * Whether a scout with wider margins could do better than these findings, which were of no use.
   */
  default boolean needsWiderScout(List<List<Integer>> findings) {
    return false;
  }

  /** Findings that can be followed, for EXPLAIN. */
  List<List<Integer>> example();

  /** What the scout looks for and what the second pass proves, in a sentence or two. */
  String describe(Margins margins);
}
