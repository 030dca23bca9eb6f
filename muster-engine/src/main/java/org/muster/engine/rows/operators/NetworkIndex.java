package org.muster.engine.rows.operators;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import java.util.stream.IntStream;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * Finds all the rows of a list whose network holds an address. Two networks are either apart or
 * nested, so those rows form a chain from the innermost network outwards. It is immutable, and
 * threads may share it.
 */
public final class NetworkIndex {
  /** In the place of an entry, at the end of a chain. */
  public static final int NONE = -1;

  private final NetworkSet outermost = new NetworkSet();
  private final long[] families;
  private final long[] highs;
  private final long[] lows;
  private final long[] lengths;

  /** Each entry's row. Entries are in order of their first address, and then widest first. */
  private final int[] rows;

  /** For each entry, the last one before it whose network holds its own, or is the same. */
  private final int[] next;

  /** The same, but passing over repeats of its own network. */
  private final int[] wider;

  /** Indexes a column of networks, or of addresses, each of which is then a network of one. */
  public NetworkIndex(List<Vector> column) {
    Vector family = column.getFirst();
    Vector length = column.size() > 3 ? column.get(3) : wholeLengths(family);
    outermost.accept(new Rows(List.of(family, column.get(1), column.get(2), length)));
    outermost.finish();
    families = family.values();
    highs = column.get(1).values();
    lows = column.get(2).values();
    lengths = length.values();
    rows = IntStream.range(0, family.size()).filter(row -> !family.isNull(row)).toArray();
    IntArrays.mergeSort(rows, this::compare);
    next = new int[rows.length];
    wider = new int[rows.length];
    for (int entry = 0; entry < rows.length; entry++) {
      int row = rows[entry];
      next[entry] = outwardsFrom(entry - 1, families[row], highs[row], lows[row]);
      boolean repeats = entry > 0 && compare(rows[entry - 1], row) == 0;
      wider[entry] = repeats ? wider[entry - 1] : next[entry];
    }
  }

  /** Says more quickly whether there is any match at all. */
  public NetworkSet outermost() {
    return outermost;
  }

  /** The first entry of the chain for one row of a column of addresses. */
  public int first(List<Vector> addresses, int row) {
    long family = addresses.get(0).value(row);
    long high = addresses.get(1).value(row);
    long low = addresses.get(2).value(row);
    int from = 0;
    for (int to = rows.length; from < to; ) {
      int middle = (from + to) >>> 1;
      if (compareStart(rows[middle], family, high, low) <= 0) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return outwardsFrom(from - 1, family, high, low);
  }

  public int next(int entry) {
    return next[entry];
  }

  public int rowOf(int entry) {
    return rows[entry];
  }

  public long bytes() {
    return outermost.bytes() + (3L * Integer.BYTES + Long.BYTES) * rows.length;
  }

  private static Vector wholeLengths(Vector family) {
    Vector lengths = new Vector(Field.UTINYINT);
    lengths.grow(family.size());
    for (int row = 0; row < family.size(); row++) {
      lengths.values()[row] = family.value(row) == 4 ? 32 : 128;
    }
    return lengths;
  }

  private int outwardsFrom(int start, long family, long high, long low) {
    int entry = start;
    while (entry != NONE && !holds(rows[entry], family, high, low)) {
      entry = wider[entry];
    }
    return entry;
  }

  private boolean holds(int row, long family, long high, long low) {
    int sharedBits =
        highs[row] != high
            ? Long.numberOfLeadingZeros(highs[row] ^ high)
            : Long.SIZE + Long.numberOfLeadingZeros(lows[row] ^ low);
    return families[row] == family && sharedBits >= lengths[row] + (family == 4 ? 96 : 0);
  }

  private int compare(int one, int other) {
    int byStart = compareStart(one, families[other], highs[other], lows[other]);
    return byStart != 0 ? byStart : Long.compare(lengths[one], lengths[other]);
  }

  private int compareStart(int row, long family, long high, long low) {
    if (families[row] != family) {
      return Long.compare(families[row], family);
    }
    return highs[row] != high
        ? Long.compareUnsigned(highs[row], high)
        : Long.compareUnsigned(lows[row], low);
  }
}
