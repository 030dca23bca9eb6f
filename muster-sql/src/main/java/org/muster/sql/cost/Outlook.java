package org.muster.sql.cost;

/** What an estimate assumes wherever the sample does not tell. */
enum Outlook {
  /** What is likely, in a pact whose sites have a third of a core, and some a thin link. */
  EXPECTED(0.3, 0.1, 2e6, 1e8, 2.5e6),

  /**
   * What is cheapest in a pact so large that it must resemble the one for which Muster was
   * designed: the peers make the best of a third of a core, and no link is thin.
   */
  BEST_IN_LARGE_PACT(0.001, 0.1, 3.3e6, 3e8, 125e6),

  /** What is cheapest in any other pact: this site is the largest, and the peers are fast. */
  BEST_IN_SMALL_PACT(0.001, 0.01, 3e7, 1e9, 125e6);

  /** The share of rows that pass a test which cannot be tried on the sample. */
  final double unknownSelectivity;

  /** The chance that another site sees an outside address that this site sees. */
  final double sharedAddresses;

  /** How fast one peer groups, sorts or joins. */
  final double rowsPerSecond;

  /** How fast one peer tries the pairs of rows that agree on a join's keys. */
  final double pairsPerSecond;

  /** How fast the slowest site that matters can send. */
  final double bytesPerSecond;

  Outlook(
      double unknownSelectivity,
      double sharedAddresses,
      double rowsPerSecond,
      double pairsPerSecond,
      double bytesPerSecond) {
    this.unknownSelectivity = unknownSelectivity;
    this.sharedAddresses = sharedAddresses;
    this.rowsPerSecond = rowsPerSecond;
    this.pairsPerSecond = pairsPerSecond;
    this.bytesPerSecond = bytesPerSecond;
  }

  boolean isHopeful() {
    return this != EXPECTED;
  }
}
