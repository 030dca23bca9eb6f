package org.muster.data.synthetic;

/**
 * The sources that many sites see: ten attackers, and scanners whose reach falls off as 1/rank. Of
 * 3,000 full-size sites, the first 60,000 scanners or so touch more than 40, and many are near that
 * line on either side.
 */
public final class Population {
  public static final int ATTACKERS = 10;

  private static final int QUANTILES = 1024;
  private static final int SCANNERS_PER_NETWORK = 6;

  private final long attackerKey;
  private final long scannerKey;
  private final int scannerNetworks;
  private final int[] rankAtQuantile = new int[QUANTILES + 1];

  public Population(LogDesign scenario) {
    attackerKey = Dice.roll(scenario.seed(), -1);
    scannerKey = Dice.roll(scenario.seed(), -2);
    int firstRank = scenario.scaled(64);
    int lastRank = scenario.scaled(262_144);
    scannerNetworks = Math.ceilDiv(lastRank, SCANNERS_PER_NETWORK);
    for (int quantile = 0; quantile <= QUANTILES; quantile++) {
      double growth = StrictMath.pow((double) lastRank / firstRank, (double) quantile / QUANTILES);
      rankAtQuantile[quantile] = (int) (firstRank * growth);
    }
  }

  /** Nine attackers share three /24s. The tenth is IPv6. */
  public long attacker(int number) {
    long network = Dice.roll(attackerKey, number / 3) >>> 32;
    return number == ATTACKERS - 1
        ? Addresses.version6(network, 0x0166)
        : Addresses.version4(network, 10 + 23L * number);
  }

  /** A scanner, drawn in proportion to its reach. */
  long scanner(long roll) {
    int quantile = (int) (roll >>> 54);
    int from = rankAtQuantile[quantile];
    int rank = from + Dice.below(roll, rankAtQuantile[quantile + 1] - from);
    return Addresses.inNetwork(
        Dice.roll(scannerKey, rank % scannerNetworks), Dice.roll(~scannerKey, rank));
  }

  /** A source that hardly any other site will see. */
  static long stranger(long roll) {
    return Addresses.inNetwork(roll, (roll * 0x9E3779B97F4A7C15L) >>> 48);
  }
}
