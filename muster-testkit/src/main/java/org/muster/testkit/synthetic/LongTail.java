package org.muster.testkit.synthetic;

/** Draws ranks from a range, each with a chance in proportion to 1/rank (Zipf's law). */
final class LongTail {
  private static final int QUANTILES = 1024;

  private final int[] rankAtQuantile = new int[QUANTILES + 1];

  LongTail(int firstRank, int lastRank) {
    for (int quantile = 0; quantile <= QUANTILES; quantile++) {
      double growth = StrictMath.pow((double) lastRank / firstRank, (double) quantile / QUANTILES);
      rankAtQuantile[quantile] = (int) (firstRank * growth);
    }
  }

  /** Uses the ten highest bits of the roll, and its low half. */
  int rank(long roll) {
    int quantile = (int) (roll >>> 54);
    int from = rankAtQuantile[quantile];
    return from + Dice.below(roll, rankAtQuantile[quantile + 1] - from);
  }
}
