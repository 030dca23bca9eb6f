package org.muster.engine.filter;

import java.util.Arrays;
import java.util.List;
import org.muster.core.plan.FilterBitmap;
import org.muster.core.plan.Type;
import org.muster.core.query.Batch;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.ordering.KeyHashes;
import org.muster.engine.rows.packing.Batches;

/**
 * The addresses that a site reported to a build. They are kept whole, and not as hashes, because an
 * attacker who found a collision could otherwise make every site withhold one address.
 */
final class SortedAddresses {
  static final SortedAddresses NONE = new SortedAddresses(Rows.empty(addressFields()));

  private final long[] families;
  private final long[] highs;
  private final long[] lows;
  private final int size;

  private SortedAddresses(Rows sorted) {
    size = sorted.size();
    families = sorted.vector(0).values();
    highs = sorted.vector(1).values();
    lows = sorted.vector(2).values();
  }

  /** Reads a batch whose first column is an address that is never NULL. */
  static SortedAddresses of(List<Type> types, Batch batch) {
    Rows all = Rows.empty(addressFields());
    all.vectors().forEach(vector -> vector.reserve((int) batch.getRows()));
    new Batches(Field.of(types), List.of(batch)).read().forEachRemaining(all::append);
    return new SortedAddresses(
        batch.getSorted()
            ? all
            : all.pick(new KeyHashes(Rows.numbers(0, 3)).order(all).rows(), all.size()));
  }

  private static List<Field> addressFields() {
    return Field.of(Type.newBuilder().setKind(Type.Kind.INET).build());
  }

  /** The bucket of an address, as the operator {@code BUCKET} gives it. */
  static int bucketOf(long family, long high, long low) {
    return KeyHashes.bucket(
        KeyHashes.include(KeyHashes.include(KeyHashes.include(0, family), high), low),
        FilterBitmap.BUCKETS);
  }

  int size() {
    return size;
  }

  long bytes() {
    return 3L * Long.BYTES * size;
  }

  int[] buckets() {
    int[] buckets = new int[size];
    Arrays.setAll(buckets, at -> bucketOf(families[at], highs[at], lows[at]));
    return buckets;
  }

  /** For each of these addresses, whether the others have it too. */
  boolean[] sharedWith(SortedAddresses others) {
    boolean[] shared = new boolean[size];
    Cursor cursor = others.new Cursor();
    for (int at = 0; at < size; at++) {
      shared[at] = cursor.find(families[at], highs[at], lows[at]) >= 0;
    }
    return shared;
  }

  /** Finds addresses in any order, but in constant time if they ascend, as a site's groups do. */
  final class Cursor {
    /** The place of the first address that is after the one last sought. */
    private int next;

    /** The address's place, or -1. */
    int find(long family, long high, long low) {
      int first = next > 0 && compare(next - 1, family, high, low) >= 0 ? 0 : next;
      int end = first;
      for (int step = 1; end < size; step *= 2) {
        int order = compare(end, family, high, low);
        if (order == 0) {
          next = end + 1;
          return end;
        } else if (order > 0) {
          break;
        }
        first = end + 1;
        end = Math.min(size, end + step);
      }
      while (first < end) {
        int middle = (first + end) >>> 1;
        int order = compare(middle, family, high, low);
        if (order == 0) {
          next = middle + 1;
          return middle;
        } else if (order < 0) {
          first = middle + 1;
        } else {
          end = middle;
        }
      }
      next = first;
      return -1;
    }

    private int compare(int at, long family, long high, long low) {
      if (families[at] != family) {
        return Long.compare(families[at], family);
      }
      return highs[at] != high ? Long.compare(highs[at], high) : Long.compare(lows[at], low);
    }
  }
}
