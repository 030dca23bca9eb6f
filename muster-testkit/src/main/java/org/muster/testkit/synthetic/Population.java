package org.muster.testkit.synthetic;

/**
 * The sources that many sites see: ten attackers, and scanners whose reach falls off as 1/rank. Of
 * 3,000 full-size sites, the first 60,000 scanners or so touch more than 40, and many are near that
 * line on either side.
 */
public final class Population {
  public static final int ATTACKERS = 10;

  private static final int HOUR_MILLIS = 3_600_000;
  private static final int SCANNERS_PER_NETWORK = 6;

  private final long attackerKey;
  private final long scannerKey;
  private final int scannerNetworks;
  private final LongTail scannerRanks;

  public Population(LogDesign scenario) {
    attackerKey = Dice.roll(scenario.seed(), -1);
    scannerKey = Dice.roll(scenario.seed(), -2);
    int lastRank = scenario.scaled(262_144);
    scannerNetworks = Math.ceilDiv(lastRank, SCANNERS_PER_NETWORK);
    scannerRanks = new LongTail(scenario.scaled(64), lastRank);
  }

  /** Nine attackers share three /24s. The tenth is IPv6. These are the addresses at the origin. */
  public long attacker(int number) {
    return attacker(number, 0);
  }

  /**
   * An attacker moves to another network every two to five days, but not within a day of the
   * origin.
   */
  long attacker(int number, long sinceOriginMillis) {
    long stayMillis = (2 + number / 3) * 24L * HOUR_MILLIS;
    long moves = Math.floorDiv(sinceOriginMillis + stayMillis / 2, stayMillis);
    long network = Dice.roll(attackerKey + moves, number / 3) >>> 32;
    return number == ATTACKERS - 1
        ? Addresses.version6(network, 0x0166)
        : Addresses.version4(network, 10 + 23L * number);
  }

  /**
   * A scanner, drawn in proportion to its reach. The scanners of a network last for 6 hours to 16
   * days, and are then replaced by others with the same reach.
   */
  long scanner(long roll, long sinceOriginMillis) {
    int rank = scannerRanks.rank(roll);
    long life = Dice.roll(~attackerKey, rank % scannerNetworks);
    int lifeMillis = (6 * HOUR_MILLIS) << Dice.below(life >>> 32, 7);
    long generation = Math.floorDiv(sinceOriginMillis + Dice.below(life, lifeMillis), lifeMillis);
    return scannerOfRank(rank, generation);
  }

  /** One of the scanners that are active at the origin. */
  long scanner(long roll) {
    return scannerOfRank(scannerRanks.rank(roll), 0);
  }

  private long scannerOfRank(int rank, long generation) {
    return Addresses.inNetwork(
        Dice.roll(scannerKey + generation, rank % scannerNetworks), Dice.roll(~scannerKey, rank));
  }

  /** A source that hardly any other site will see. */
  static long stranger(long roll) {
    return Addresses.inNetwork(roll, (roll * 0x9E3779B97F4A7C15L) >>> 48);
  }
}
