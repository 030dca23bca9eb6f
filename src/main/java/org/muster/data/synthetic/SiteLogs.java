package org.muster.data.synthetic;

import java.util.List;
import java.util.function.Consumer;
import org.muster.core.plan.Table;

/**
 * The logs of one synthetic site.
 *
 * <p>Attackers send 30% of the rows. The rest come evenly from a fixed number of slots. Each slot
 * holds a scanner or a stranger for 15 minutes and then another, so a longer window sees more
 * sources, as in real logs.
 */
public final class SiteLogs {
  private static final int WINDOW_MILLIS = 15 * 60_000;
  private static final double MEDIAN_FLOWS_PER_WINDOW = 300_000;
  private static final double MEDIAN_SLOTS = 11_140;
  private static final double FIREWALL_ROWS_PER_FLOW = 0.15;
  private static final int ATTACKER_PERCENT = 30;
  private static final int SCANNER_PERCENT = 23;

  private final LogDesign scenario;
  private final int number;
  private final Population population;
  private final long[] attackers = new long[Population.ATTACKERS];
  private final long key;
  private final int slots;
  private final double flowsPerSlice;
  private final long sliceZeroMillis;

  SiteLogs(LogDesign scenario, int number) {
    this.scenario = scenario;
    this.number = number;
    population = new Population(scenario);
    for (int attacker = 0; attacker < attackers.length; attacker++) {
      attackers[attacker] = population.attacker(attacker);
    }
    key = Dice.roll(scenario.seed(), number);
    slots = scenario.scaled(MEDIAN_SLOTS * size(number));
    flowsPerSlice =
        MEDIAN_FLOWS_PER_WINDOW
            * scenario.scale()
            * size(number)
            * Batch.SLICE_MILLIS
            / WINDOW_MILLIS;
    // Sites' slices are staggered, or the whole pact would write to its disks at one instant.
    sliceZeroMillis = scenario.originMillis() - Dice.below(key, Batch.SLICE_MILLIS);
  }

  /**
   * A site's traffic against the median site's, from a fifth to five times. Steps of the golden
   * ratio spread even a handful of sites over that range.
   */
  public static double size(int number) {
    return StrictMath.pow(25, (number * 0.6180339887498949 + 0.5) % 1 - 0.5);
  }

  public int number() {
    return number;
  }

  public Batch batch(long sequence) {
    return Batch.numbered(sequence, scenario);
  }

  /** When the last of a batch's rows has happened, so that it can be ingested. */
  public long dueMillis(Batch batch) {
    return startOf(batch.endSlice());
  }

  public List<Listing> blocklist() {
    return new Blocklists(scenario, population).of(this, key);
  }

  /** Visits a batch of flows or firewall rows, in order of time. */
  void scan(Batch batch, Consumer<Event> visitor) {
    scan(batch, Long.MIN_VALUE, visitor);
  }

  /** Visits a table's rows from some time on, in the snapshot that has this sequence. */
  public void scan(Table table, long sequence, long fromMillis, Consumer<Event> visitor) {
    for (long earlier = 1; earlier <= sequence; earlier++) {
      Batch batch = batch(earlier);
      if (batch.table() == table && dueMillis(batch) > fromMillis) {
        scan(batch, fromMillis, visitor);
      }
    }
  }

  private void scan(Batch batch, long fromMillis, Consumer<Event> visitor) {
    boolean flows = batch.table() == Table.FLOWS;
    long tableKey = Dice.roll(key, flows ? -1 : -2);
    double rate = flows ? flowsPerSlice : flowsPerSlice * FIREWALL_ROWS_PER_FLOW;
    Event row = new Event(this);
    for (long slice = batch.firstSlice(); slice < batch.endSlice(); slice++) {
      long start = startOf(slice);
      if (start + Batch.SLICE_MILLIS <= fromMillis) {
        continue;
      }
      long firstRow = (long) Math.floor(slice * rate);
      int count = (int) ((long) Math.floor((slice + 1) * rate) - firstRow);
      double spacing = (double) Batch.SLICE_MILLIS / count;
      for (int index = 0; index < count; index++) {
        long millis = start + (long) (index * spacing);
        if (millis >= fromMillis) {
          row.moveTo(millis, Dice.roll(tableKey, firstRow + index));
          visitor.accept(row);
        }
      }
    }
  }

  long source(long roll, long millis) {
    int percent = Dice.below(roll >>> 32, 100);
    if (percent < ATTACKER_PERCENT) {
      return attackers[Dice.below(roll, attackers.length)];
    }
    long slotKey = Dice.roll(key, Dice.below(roll, slots));
    long age = millis - scenario.originMillis() + Dice.below(slotKey, WINDOW_MILLIS);
    long tenant = Dice.roll(slotKey, Math.floorDiv(age, WINDOW_MILLIS));
    return Dice.below(slotKey >>> 32, 100) < SCANNER_PERCENT
        ? population.scanner(tenant)
        : Population.stranger(tenant);
  }

  /** A stranger that this site sees around the origin. */
  long localStranger(long roll) {
    for (long attempt = 0; attempt < 8; attempt++) {
      long slotKey = Dice.roll(key, Dice.below(Dice.roll(roll, attempt), slots));
      if (Dice.below(slotKey >>> 32, 100) >= SCANNER_PERCENT) {
        return Population.stranger(Dice.roll(slotKey, 0));
      }
    }
    return Population.stranger(roll);
  }

  private long startOf(long slice) {
    return sliceZeroMillis + slice * Batch.SLICE_MILLIS;
  }
}
