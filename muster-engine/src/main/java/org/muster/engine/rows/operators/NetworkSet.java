package org.muster.engine.rows.operators;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.engine.kernels.SortedNetworks;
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

  private static final SortedNetworks NONE =
      new SortedNetworks(new long[0], new long[0], new long[0], new long[0]);
  private static final int LEAST_PENDING = 100_000;

  /** For each known network, while it is sorted again with a quarter as many new ones. */
  private static final int BYTES_WHILE_GROWING = 104;

  // As SortedNetworks describes them.
  private long[] families = {};
  private long[] highs = {};
  private long[] lows = {};
  private long[] lengths = {};

  private SortedNetworks sorted = NONE;
  private Rows pending = Rows.empty(FIELDS);

  private final Object identity = new Object();
  private final LongConsumer heap;
  private long claimedBytes;

  /** For networks that are few, or whose room is counted elsewhere. */
  public NetworkSet() {
    this(_ -> {});
  }

  /**
   * The consumer hears of the bytes that a large set is about to take, or gives back. It may throw.
   */
  public NetworkSet(LongConsumer heap) {
    this.heap = heap;
  }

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
    for (int from = 0; from < run.size(); from += LEAST_PENDING) {
      pending.append(new Rows(parts), from, Math.min(run.size(), from + LEAST_PENDING));
      // Sorting the known networks again for every short run would take quadratic time.
      if (pending.size() >= Math.max(LEAST_PENDING, families.length / 4)) {
        addPending();
      }
    }
  }

  /** Must be called after the last rows, before any search. */
  public void finish() {
    addPending();
    claim(Long.BYTES * FIELDS.size());
  }

  private void addPending() {
    claim(BYTES_WHILE_GROWING);
    Rows run = pending;
    pending = Rows.empty(run.fields());
    int first = families.length;
    int count = first + run.size();
    Rows all = Rows.empty(List.of(Field.BIGINT, Field.BIGINT, Field.BIGINT, Field.BIGINT));
    // The old arrays can then be collected one by one.
    sorted = NONE;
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
      int last = order[Math.max(0, kept - 1)];
      if (kept == 0
          || families[last] != families[row]
          || SortedNetworks.sharedBits(highs[last] ^ highs[row], lows[last] ^ lows[row])
              < lengths[last]) {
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
    sorted = new SortedNetworks(families, highs, lows, lengths);
  }

  /** For each of some addresses, whether a network holds it. None holds NULL. */
  public Vector holds(Rows addresses) {
    Vector held = new Vector(Field.BOOLEAN);
    held.grow(addresses.size());
    sorted.mark(
        addresses.vector(0).values(),
        addresses.vector(1).values(),
        addresses.vector(2).values(),
        held.size(),
        held.values());
    return held;
  }

  /**
   * A bit for each of some IPv4 addresses and then of some IPv6 ones, set if a network holds it.
   */
  public BitSet holdsEach(int[] ipv4, long[] ipv6Highs, long[] ipv6Lows) {
    return BitSet.valueOf(sorted.holdsEach(ipv4, ipv6Highs, ipv6Lows));
  }

  /** For a caller that has its addresses in arrays. */
  public SortedNetworks sorted() {
    return sorted;
  }

  /** Names this very set, without holding on to its networks. */
  public Object identity() {
    return identity;
  }

  public long bytes() {
    return sorted.bytes();
  }

  private void claim(int bytesPerNetwork) {
    long bytes = (long) bytesPerNetwork * Math.max(0, families.length - LEAST_PENDING);
    heap.accept(bytes - claimedBytes);
    claimedBytes = bytes;
  }

  private static long[] joined(long[] known, Vector more, Vector into) {
    into.grow(known.length + more.size());
    System.arraycopy(known, 0, into.values(), 0, known.length);
    System.arraycopy(more.values(), 0, into.values(), known.length, more.size());
    return into.values();
  }
}
