package org.muster.sql.passes;

/**
 * How generous hints are. Wider ones fail less often, but send more rows and disclose more.
 *
 * @param leaders a ranking is scouted as if it asked for this many times its rows
 * @param spareCandidates a ranking has two candidates for each of those rows, and this many more
 * @param reported the least number of groups that each site reports to a ranking's scout
 * @param manyGroups a ranking of more groups than this at each site starts with more candidates
 * @param joinKeys the most keys that a join's hint may hold
 * @param bucketsPerKey about one in this many other keys gets through a hint by chance
 */
public record Margins(
    int leaders,
    int spareCandidates,
    int reported,
    int joinKeys,
    int bucketsPerKey,
    double manyGroups) {
  /** Chosen by counting over 3,000 sites. See journal/hint-then-prove.md. */
  public static final Margins STANDARD = new Margins(1, 60, 1_000, 200, 128, 120_000);

  private static final int WIDENING = 3;

  /** With more candidates, a scout sees past a longer run of ties. */
  Margins withMoreCandidates() {
    return new Margins(
        leaders, spareCandidates * (1 + WIDENING), reported, joinKeys, bucketsPerKey, manyGroups);
  }

  Margins widened() {
    return new Margins(
        leaders * WIDENING,
        spareCandidates * WIDENING,
        reported * WIDENING,
        joinKeys,
        bucketsPerKey,
        manyGroups);
  }
}
