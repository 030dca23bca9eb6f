package org.muster.testkit.synthetic;

import java.util.ArrayList;
import java.util.List;

/**
 * Blocklists of 20,000 networks at full size. Nine tenths come from four of eight shared feeds,
 * which overlap because all of them list the busiest scanners. The rest are the site's own.
 */
final class Blocklists {
  private static final int FEEDS = 8;
  private static final int FEEDS_PER_SITE = 4;
  private static final int FEED_SIZE = 4_500;
  private static final int LOCAL_SIZE = 2_000;
  private static final int OLDEST_MILLIS = 21 * 86_400_000;

  private final LogDesign scenario;
  private final Population population;

  Blocklists(LogDesign scenario, Population population) {
    this.scenario = scenario;
    this.population = population;
  }

  List<Listing> of(TrafficModel site, long siteKey) {
    List<Listing> listings = new ArrayList<>();
    long key = Dice.roll(siteKey, -3);
    int firstFeed = Dice.below(key, FEEDS);
    int oddStride = 1 + 2 * Dice.below(key >>> 32, FEEDS / 2);
    for (int taken = 0; taken < FEEDS_PER_SITE; taken++) {
      addFeed((firstFeed + taken * oddStride) % FEEDS, listings);
    }
    for (int entry = 0; entry < scenario.scaled(LOCAL_SIZE); entry++) {
      long roll = Dice.roll(key, entry);
      long address = site.localStranger(roll);
      AddressBlock network =
          entry % 4 == 0
              ? AddressBlock.around(address, 24, 64)
              : AddressBlock.around(address, 32, 128);
      listings.add(listing(network, "seen here", roll));
    }
    listings.addAll(site.extraListings());
    return listings;
  }

  private void addFeed(int feed, List<Listing> listings) {
    long key = Dice.roll(Dice.roll(scenario.seed(), -3), feed);
    String reason = "feed-" + feed;
    listings.add(listing(AddressBlock.around(population.attacker(feed), 32, 128), reason, key));
    listings.add(listing(AddressBlock.around(population.attacker(feed + 2), 24, 48), reason, key));
    for (int entry = 2; entry < scenario.scaled(FEED_SIZE); entry++) {
      long roll = Dice.roll(key, entry);
      long pick = Dice.roll(roll, 0);
      long address = entry % 2 == 0 ? population.scanner(pick) : Population.stranger(pick);
      listings.add(listing(widen(address, Dice.below(roll >>> 32, 100)), reason, roll));
    }
  }

  private static AddressBlock widen(long address, int percent) {
    if (percent < 60) {
      return AddressBlock.around(address, 32, 128);
    }
    if (percent < 90) {
      return AddressBlock.around(address, 24, 48);
    }
    return AddressBlock.around(address, 16 + (percent - 90) % 8, 39 + percent - 90);
  }

  private Listing listing(AddressBlock network, String reason, long roll) {
    return new Listing(network, reason, scenario.originMillis() - Dice.below(roll, OLDEST_MILLIS));
  }
}
