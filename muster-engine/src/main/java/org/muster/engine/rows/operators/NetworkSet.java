package org.muster.engine.rows.operators;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.engine.rows.Bits;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.ordering.RowOrder;

/**
 * Says whether any of some networks holds an address, by one search. Two networks are either apart
 * or nested, so it is enough to keep the outermost ones in order.
 */
public final class NetworkSet implements RowSink {
  /** A bound on the heap that one query can take. */
  private static final int MAX_NETWORKS = 2_000_000;

  private static final List<Field> FIELDS =
      List.of(Field.UTINYINT, Field.UBIGINT, Field.UBIGINT, Field.UTINYINT);

  private static final int NEARBY = 8;
  private static final long IPV4_MASK = 0xffff_ffffL;

  private static final int LEAST_PENDING = 100_000;

  // Each half of an address has its top bit flipped, so that it compares as a signed number.
  private long[] families = {};
  private long[] highs = {};
  private long[] lows = {};

  /** As if every network were IPv6. */
  private long[] lengths = {};

  /**
   * For each block of IPv4 addresses and one more, the first network that starts in it or later.
   */
  private int[] firstOfBlock = {};

  private int blockShift;

  /**
   * A bit for each of some finer blocks of IPv4 addresses, which is set if a network reaches into
   * it. Most addresses are in no network, and this rules them out with one read of memory.
   */
  private long[] touched = {0};

  private int touchedShift = Integer.SIZE;

  private Rows pending = Rows.empty(FIELDS);

  public static NetworkSet of(List<IpNetwork> networks) {
    NetworkSet set = new NetworkSet();
    set.accept(rowsOf(networks));
    set.finish();
    return set;
  }

  private static Rows rowsOf(List<IpNetwork> networks) {
    List<Vector> parts = Rows.empty(FIELDS).vectors();
    parts.forEach(part -> part.grow(networks.size()));
    for (int row = 0; row < networks.size(); row++) {
      IpAddress first = networks.get(row).address();
      parts.get(0).values()[row] = first.family();
      parts.get(1).values()[row] = first.high();
      parts.get(2).values()[row] = first.low();
      parts.get(3).values()[row] = networks.get(row).bits();
    }
    return new Rows(parts);
  }

  /** The outermost networks, unless there are more than so many. */
  public Optional<List<IpNetwork>> networks(int most) {
    if (families.length > most) {
      return Optional.empty();
    }
    List<IpNetwork> networks = new ArrayList<>();
    for (int i = 0; i < families.length; i++) {
      if (families[i] != 0) {
        IpAddress first =
            new IpAddress((int) families[i], highs[i] ^ Long.MIN_VALUE, lows[i] ^ Long.MIN_VALUE);
        networks.add(IpNetwork.holding(first, (int) lengths[i] - (128 - first.width())));
      }
    }
    return Optional.of(networks);
  }

  /** The same, as rows of one CIDR column. */
  public Optional<Rows> asRows(int most) {
    return networks(most).map(NetworkSet::rowsOf);
  }

  /** Takes rows of one CIDR or INET column. NULL has family 0, as no address has. */
  @Override
  public void accept(Rows run) {
    List<Vector> parts = new ArrayList<>(run.vectors());
    if (parts.size() < FIELDS.size()) {
      Vector whole = new Vector(Field.UTINYINT);
      whole.grow(run.size());
      Arrays.setAll(whole.values(), row -> run.vector(0).value(row) == 4 ? 32 : 128);
      parts.add(whole);
    }
    pending.append(new Rows(parts));
    // Sorting the known networks again for every short run would take quadratic time.
    if (pending.size() > Math.max(LEAST_PENDING, families.length)) {
      finish();
    }
  }

  /** Must be called after the last rows, before any search. */
  public void finish() {
    Rows run = pending;
    pending = Rows.empty(run.fields());
    int first = families.length;
    int count = first + run.size();
    Rows all = Rows.empty(List.of(Field.BIGINT, Field.BIGINT, Field.BIGINT, Field.BIGINT));
    families = joined(families, run.vector(0), all.vector(0));
    highs = joined(highs, run.vector(1), all.vector(1));
    lows = joined(lows, run.vector(2), all.vector(2));
    lengths = joined(lengths, run.vector(3), all.vector(3));
    for (int row = first; row < count; row++) {
      highs[row] ^= Long.MIN_VALUE;
      lows[row] ^= Long.MIN_VALUE;
      lengths[row] += families[row] == 4 ? 96 : 0;
    }

    int[] order = new RowOrder().sort(all, new int[] {0, 1, 2, 3});
    int kept = 0;
    for (int row : order) {
      if (kept == 0 || !holds(order[kept - 1], families[row], highs[row], lows[row])) {
        order[kept++] = row;
      }
    }
    if (kept > MAX_NETWORKS) {
      throw new QueryException("ip_in has more than 2,000,000 separate networks to look in");
    }
    Rows outermost = Rows.empty(all.fields());
    outermost.append(all, order, 0, kept);
    families = outermost.vector(0).values();
    highs = outermost.vector(1).values();
    lows = outermost.vector(2).values();
    lengths = outermost.vector(3).values();
    indexBlocks();
    markTouchedBlocks();
  }

  /** There are about as many blocks as networks, so a search in one takes a step or two. */
  private void indexBlocks() {
    int blockBits = Math.min(Bits.length(families.length), 16);
    blockShift = Integer.SIZE - blockBits;
    firstOfBlock = new int[(1 << blockBits) + 1];
    for (int block = 0, network = 0; block < firstOfBlock.length; block++) {
      long before = (((long) block << blockShift) ^ Long.MIN_VALUE);
      while (network < families.length
          && (families[network] < 4 || (families[network] == 4 && lows[network] < before))) {
        network++;
      }
      firstOfBlock[block] = network;
    }
  }

  /** There are at least 32 bits for each network, up to half a megabyte in all. */
  private void markTouchedBlocks() {
    int blockBits = Math.clamp(Bits.length(families.length) + 5, 6, 22);
    touchedShift = Integer.SIZE - blockBits;
    touched = new long[1 << (blockBits - 6)];
    for (int network = 0; network < families.length; network++) {
      if (families[network] == 4) {
        long first = lows[network] & IPV4_MASK;
        long last = first | (IPV4_MASK >>> (lengths[network] - 96));
        for (long block = first >>> touchedShift; block <= last >>> touchedShift; block++) {
          touched[(int) (block >>> 6)] |= 1L << block;
        }
      }
    }
  }

  /** For each of some addresses, whether a network holds it. None holds NULL. */
  public Vector holds(Rows addresses) {
    Vector held = new Vector(Field.BOOLEAN);
    held.grow(addresses.size());
    long[] addressFamilies = addresses.vector(0).values();
    long[] addressHighs = addresses.vector(1).values();
    long[] addressLows = addresses.vector(2).values();
    int candidate = -1;
    for (int row = 0, size = held.size(); row < size; row++) {
      long family = addressFamilies[row];
      long block = (addressLows[row] & IPV4_MASK) >>> touchedShift;
      if (family == 4 && (touched[(int) (block >>> 6)] >>> block & 1) == 0) {
        continue;
      }

      long high = addressHighs[row] ^ Long.MIN_VALUE;
      long low = addressLows[row] ^ Long.MIN_VALUE;
      candidate = lastAtOrBefore(family, high, low, candidate);
      held.values()[row] =
          family != 0 && candidate >= 0 && holds(candidate, family, high, low) ? 1 : 0;
    }
    return held;
  }

  /**
   * A bit for each of some IPv4 addresses and then of some IPv6 ones, set if a network holds it.
   */
  public BitSet holdsEach(int[] ipv4, long[] ipv6Highs, long[] ipv6Lows) {
    BitSet held = new BitSet(ipv4.length + ipv6Highs.length);
    long[] blocks = touched;
    int shift = touchedShift;
    for (int place = 0; place < ipv4.length; place++) {
      long low = ipv4[place] & IPV4_MASK;
      long block = low >>> shift;
      if ((blocks[(int) (block >>> 6)] >>> block & 1) != 0 && holdsAddress(4, 0, low)) {
        held.set(place);
      }
    }
    for (int place = 0; place < ipv6Highs.length; place++) {
      if (holdsAddress(6, ipv6Highs[place], ipv6Lows[place])) {
        held.set(ipv4.length + place);
      }
    }
    return held;
  }

  private boolean holdsAddress(long family, long high, long low) {
    int network = lastAtOrBefore(family, high ^ Long.MIN_VALUE, low ^ Long.MIN_VALUE, -1);
    return network >= 0 && holds(network, family, high ^ Long.MIN_VALUE, low ^ Long.MIN_VALUE);
  }

  public long bytes() {
    return 4L * Long.BYTES * families.length
        + (long) Integer.BYTES * firstOfBlock.length
        + (long) Long.BYTES * touched.length;
  }

  private static long[] joined(long[] known, Vector more, Vector into) {
    into.grow(known.length + more.size());
    System.arraycopy(known, 0, into.values(), 0, known.length);
    System.arraycopy(more.values(), 0, into.values(), known.length, more.size());
    return into.values();
  }

  /**
   * An IPv4 address is sought in its block. Others usually come in order, so the networks just
   * after the last answer are tried first.
   */
  private int lastAtOrBefore(long family, long high, long low, int last) {
    int from = 0;
    int to = families.length;
    long block = (low ^ Long.MIN_VALUE) >>> blockShift;
    if (family == 4 && block >= 0 && block < firstOfBlock.length - 1) {
      from = firstOfBlock[(int) block];
      to = firstOfBlock[(int) block + 1];
    } else if (family == 6 && last < firstOfBlock[firstOfBlock.length - 1]) {
      from = firstOfBlock[firstOfBlock.length - 1];
    } else if (last < 0 || isAtOrBefore(last, family, high, low)) {
      from = last + 1;
      for (int end = Math.min(to, from + NEARBY); from < end; from++) {
        if (!isAtOrBefore(from, family, high, low)) {
          return from - 1;
        }
      }
    }
    while (from < to) {
      int middle = (from + to) >>> 1;
      if (isAtOrBefore(middle, family, high, low)) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from - 1;
  }

  private boolean isAtOrBefore(int network, long family, long high, long low) {
    if (families[network] != family) {
      return families[network] < family;
    }
    return highs[network] != high ? highs[network] < high : lows[network] <= low;
  }

  private boolean holds(int network, long family, long high, long low) {
    int sharedBits =
        highs[network] != high
            ? Long.numberOfLeadingZeros(highs[network] ^ high)
            : Long.SIZE + Long.numberOfLeadingZeros(lows[network] ^ low);
    return families[network] == family && sharedBits >= lengths[network];
  }
}
