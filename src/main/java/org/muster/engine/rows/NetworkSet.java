package org.muster.engine.rows;

import java.util.List;

/**
 * Says whether any of some networks holds an address, by one binary search. Two networks are either
 * apart or nested, so it is enough to keep the outermost ones in order.
 */
public final class NetworkSet implements RowSink {
  /** A bound on the heap that one query can take. */
  private static final int MAX_NETWORKS = 4_000_000;

  private static final int[] ALL_FIELDS = {0, 1, 2, 3};

  // Four numbers for each network: its family, the halves of its first address with the top bit
  // flipped so that they compare as signed numbers, and its length as if it were IPv6.
  private Rows networks =
      Rows.empty(List.of(Field.BIGINT, Field.BIGINT, Field.BIGINT, Field.BIGINT));

  /** Takes rows of one CIDR column. */
  @Override
  public void accept(Rows run) {
    List<Vector> parts = networks.vectors();
    int first = networks.size();
    parts.forEach(part -> part.grow(run.size()));
    for (int row = 0; row < run.size(); row++) {
      // NULL has family 0, as no address has.
      long family = run.vector(0).values()[row];
      parts.get(0).values()[first + row] = family;
      parts.get(1).values()[first + row] = run.vector(1).values()[row] ^ Long.MIN_VALUE;
      parts.get(2).values()[first + row] = run.vector(2).values()[row] ^ Long.MIN_VALUE;
      parts.get(3).values()[first + row] = run.vector(3).values()[row] + (family == 4 ? 96 : 0);
    }
    keepOutermost();
    if (networks.size() > MAX_NETWORKS) {
      throw new QueryException("ip_in has more than 4,000,000 separate networks to look in");
    }
  }

  /** Which rows of a vector of addresses some network holds. NULL is in none. */
  public Vector holds(Rows addresses) {
    long[] families = addresses.vector(0).values();
    long[] highs = addresses.vector(1).values();
    long[] lows = addresses.vector(2).values();
    Vector held = new Vector(Field.BOOLEAN);
    held.grow(addresses.size());
    for (int row = 0; row < held.size(); row++) {
      long high = highs[row] ^ Long.MIN_VALUE;
      long low = lows[row] ^ Long.MIN_VALUE;
      int candidate = lastAtOrBefore(families[row], high, low);
      if (families[row] != 0 && candidate >= 0 && holds(candidate, families[row], high, low)) {
        held.values()[row] = 1;
      }
    }
    return held;
  }

  public long bytes() {
    return networks.bytes();
  }

  private void keepOutermost() {
    long[] families = networks.vector(0).values();
    long[] highs = networks.vector(1).values();
    long[] lows = networks.vector(2).values();
    int[] order = RowOrder.of(networks, ALL_FIELDS);
    int kept = 0;
    for (int row : order) {
      if (kept == 0 || !holds(order[kept - 1], families[row], highs[row], lows[row])) {
        order[kept++] = row;
      }
    }
    Rows outermost = Rows.empty(networks.fields());
    outermost.append(networks, order, 0, kept);
    networks = outermost;
  }

  private int lastAtOrBefore(long family, long high, long low) {
    long[] families = networks.vector(0).values();
    long[] highs = networks.vector(1).values();
    long[] lows = networks.vector(2).values();
    int from = 0;
    int to = networks.size();
    while (from < to) {
      int middle = (from + to) >>> 1;
      boolean atOrBefore =
          families[middle] != family
              ? families[middle] < family
              : highs[middle] != high ? highs[middle] < high : lows[middle] <= low;
      from = atOrBefore ? middle + 1 : from;
      to = atOrBefore ? to : middle;
    }
    return from - 1;
  }

  private boolean holds(int network, long family, long high, long low) {
    long highDifference = networks.vector(1).values()[network] ^ high;
    int sharedBits =
        highDifference != 0
            ? Long.numberOfLeadingZeros(highDifference)
            : Long.SIZE + Long.numberOfLeadingZeros(networks.vector(2).values()[network] ^ low);
    return networks.vector(0).values()[network] == family
        && sharedBits >= networks.vector(3).values()[network];
  }
}
