package org.muster.testkit.synthetic;

import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpNetwork;

/** The logs of one synthetic site: its batches, its blocklist, and the rows of its traffic. */
public final class SiteLogs {
  /** The site whose {@link #size} is 1. */
  public static final int MEDIAN_SITE = 0;

  private final LogDesign scenario;
  private final int number;
  private final Population population;
  private final long key;
  private final TrafficModel traffic;
  private final TrafficModel longHistory;
  private final int longBatches;
  private final long sliceZeroMillis;

  SiteLogs(LogDesign scenario, int number) {
    this.scenario = scenario;
    this.number = number;
    population = new Population(scenario);
    key = Dice.roll(scenario.seed(), number);
    traffic = traffic(1, flood());
    boolean hasLongHistory = scenario.hasLongHistory(number);
    // A flood has not lasted for a week.
    longHistory = hasLongHistory ? traffic(LongHistory.density(scenario), 0) : traffic;
    longBatches = hasLongHistory ? LongHistory.BATCHES.size() : 0;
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

  /** The number of the site with the greatest {@link #size} in a pact of so many. */
  public static int largestAmong(int sites) {
    return IntStream.range(0, sites)
        .boxed()
        .max(Comparator.comparingDouble(SiteLogs::size))
        .orElseThrow();
  }

  /** About how many flows the site logs in 15 minutes. */
  public double flowsPerWindow() {
    return TrafficModel.MEDIAN_FLOWS_PER_WINDOW * scenario.scale() * size(number) + flood();
  }

  private int flood() {
    return scenario.twoWay() == null ? 0 : scenario.twoWay().floodAt(number);
  }

  public int number() {
    return number;
  }

  public Batch batch(long sequence) {
    return sequence > longBatches
        ? Batch.numbered(sequence - longBatches, scenario)
        : new Batch(
            LongHistory.BATCHES.get((int) sequence - 1),
            -LongHistory.LENGTH.toMillis() / Batch.SLICE_MILLIS,
            firstOrdinarySlice());
  }

  /** How many batches the site's {@link LongHistory} has, before the ordinary ones. */
  public int longBatches() {
    return longBatches;
  }

  long sliceAt(long millis) {
    return Math.floorDiv(millis - sliceZeroMillis, Batch.SLICE_MILLIS);
  }

  /** When the last of a batch's rows has happened, so that it can be ingested. */
  public long dueMillis(Batch batch) {
    return batch.second().isEmpty()
        ? startOf(batch.endSlice())
        : startOf(batch.firstSlice()) + (batch.second().getAsInt() + 1) * 1000L;
  }

  /** The second of its slice in which a row is committed. A reply can be dated after its slice. */
  int secondOf(Event row, long slice) {
    return Math.clamp((row.millis() - startOf(slice)) / 1000, 0, Batch.SECONDS_PER_SLICE - 1);
  }

  public List<Listing> blocklist() {
    return new Blocklists(scenario, population).of(traffic, key);
  }

  /** The site's own networks, for its configuration. */
  public List<IpNetwork> networks() {
    return traffic.networks().stream().map(AddressBlock::real).toList();
  }

  public boolean isTwoWay() {
    return scenario.twoWay() != null;
  }

  /** Visits a batch of flows or firewall rows, one slice after another. */
  public void scan(Batch batch, Consumer<Event> visitor) {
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
    OptionalInt second = batch.second();
    Consumer<Event> wanted =
        row -> {
          if (row.millis() >= fromMillis
              && (second.isEmpty() || second.getAsInt() == secondOf(row, batch.firstSlice()))) {
            visitor.accept(row);
          }
        };
    for (long slice = batch.firstSlice(); slice < batch.endSlice(); slice++) {
      long start = startOf(slice);
      if (start + Batch.SLICE_MILLIS > fromMillis) {
        (slice < firstOrdinarySlice() ? longHistory : traffic)
            .scan(
                batch.table(),
                slice,
                start,
                start >= fromMillis && second.isEmpty() ? visitor : wanted);
      }
    }
  }

  /** Density is the number of rows against the usual, from the same sources. */
  private TrafficModel traffic(double density, int flood) {
    return scenario.twoWay() == null
        ? new OneWayTraffic(scenario, number, key, population, density)
        : new TwoWayTraffic(scenario, flood, number, key, population, density);
  }

  private long firstOrdinarySlice() {
    return -scenario.historyMinutes() * 60_000L / Batch.SLICE_MILLIS;
  }

  private long startOf(long slice) {
    return sliceZeroMillis + slice * Batch.SLICE_MILLIS;
  }
}
