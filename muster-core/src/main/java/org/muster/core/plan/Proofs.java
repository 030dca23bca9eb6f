package org.muster.core.plan;

/** What peers agree on about plans that follow a hint, and so must prove their result. */
public final class Proofs {
  /** The failure of a query that has {@code Plan.counterexamples}. */
  public static final String FAILED = "the hint may have left out rows that the answer needs";

  private Proofs() {}
}
