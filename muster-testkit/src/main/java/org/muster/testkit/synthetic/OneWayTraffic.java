package org.muster.testkit.synthetic;

import java.util.List;
import java.util.function.Consumer;
import org.muster.core.plan.Table;

/**
 * The traffic of the attack load: inbound rows with no replies. Attackers send 30% of the rows, and
 * the rest come evenly from {@link Slots} that hold scanners and strangers.
 *
 * <p>Releases are compared on these rows, so they must not change.
 */
final class OneWayTraffic implements TrafficModel {
  private static final double MEDIAN_SLOTS = 11_140;
  private static final int ATTACKER_PERCENT = 30;
  private static final int SCANNER_PERCENT = 23;

  private final long originMillis;
  private final int number;
  private final long key;
  private final Population population;
  private final long[] attackers = new long[Population.ATTACKERS];
  private final Slots slots;
  private final Pace flows;
  private final Pace firewallRows;

  OneWayTraffic(LogDesign scenario, int number, long key, Population population, double density) {
    originMillis = scenario.originMillis();
    this.number = number;
    this.key = key;
    this.population = population;
    for (int attacker = 0; attacker < attackers.length; attacker++) {
      attackers[attacker] = population.attacker(attacker);
    }
    slots = new Slots(key, scenario.scaled(MEDIAN_SLOTS * SiteLogs.size(number)));
    flows =
        Pace.perWindow(
            MEDIAN_FLOWS_PER_WINDOW * scenario.scale() * SiteLogs.size(number) * density);
    firewallRows = new Pace(flows.perSlice() * FIREWALL_ROWS_PER_FLOW);
  }

  @Override
  public void scan(Table table, long slice, long startMillis, Consumer<Event> visitor) {
    long tableKey = Dice.roll(key, table == Table.FLOWS ? -1 : -2);
    OneWayEvent row = new OneWayEvent(this);
    Pace pace = table == Table.FLOWS ? flows : firewallRows;
    pace.forEach(
        slice,
        startMillis,
        (item, millis) -> {
          row.moveTo(millis, Dice.roll(tableKey, item));
          visitor.accept(row);
        });
  }

  @Override
  public List<AddressBlock> networks() {
    return List.of(new AddressBlock(ownHost(0, false), 24), new AddressBlock(ownHost(0, true), 48));
  }

  @Override
  public long localStranger(long roll) {
    for (long attempt = 0; attempt < 8; attempt++) {
      long slotKey = slots.pick(Dice.roll(roll, attempt));
      if (!holdsScanners(slotKey)) {
        return Population.stranger(Slots.tenant(slotKey, 0));
      }
    }
    return Population.stranger(roll);
  }

  @Override
  public List<Listing> extraListings() {
    return List.of();
  }

  long ownHost(int host, boolean version6) {
    return version6 ? Addresses.version6(number, host) : 10L << 24 | (number & 0xFFFFL) << 8 | host;
  }

  long source(long roll, long millis) {
    if (Dice.below(roll >>> 32, 100) < ATTACKER_PERCENT) {
      return attackers[Dice.below(roll, attackers.length)];
    }
    long slotKey = slots.pick(roll);
    long tenant = Slots.tenant(slotKey, millis - originMillis);
    return holdsScanners(slotKey) ? population.scanner(tenant) : Population.stranger(tenant);
  }

  private static boolean holdsScanners(long slotKey) {
    return Dice.below(slotKey >>> 32, 100) < SCANNER_PERCENT;
  }
}
