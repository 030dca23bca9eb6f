package org.muster.engine.rows.ordering;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Prefixes;
import org.muster.core.runtime.SplitMix;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * Hashes keys the same way at every peer. Changing it would split equal keys between partitions.
 */
public final class KeyHashes {
  private static final long OF_NULL = 0x6e756c6c6e756c6cL;

  private final int[] keys;
  private final boolean byPrefix;
  private long[] room = {};

  public KeyHashes(Exchange exchange) {
    keys = Field.positions(exchange.getTypesList(), exchange.getKeysList());
    byPrefix = exchange.getByPrefix();
    QueryException.checkPlan(
        !byPrefix || (exchange.getKeysCount() == 1 && keys.length > 1),
        "only an address has a prefix");
  }

  public KeyHashes(int[] fields) {
    keys = fields;
    byPrefix = false;
  }

  /** An order that brings equal keys together. */
  public RowOrder order(Rows rows) {
    return RowOrder.startingWith(rows, keys);
  }

  /** The array may be longer than the rows, and is overwritten by the next call. */
  public long[] of(Rows rows) {
    if (room.length < rows.size()) {
      room = new long[Math.max(rows.size(), room.length * 5 / 4)];
    }
    if (byPrefix) {
      hashPrefixes(rows, room);
    } else {
      hashValues(rows, room);
    }
    return room;
  }

  private void hashPrefixes(Rows rows, long[] hashes) {
    Vector families = rows.vector(keys[0]);
    Vector highs = rows.vector(keys[1]);
    Vector lows = rows.vector(keys[2]);
    for (int row = 0, count = rows.size(); row < count; row++) {
      hashes[row] =
          mix(
              families.value(row) == 4
                  ? ~(lows.value(row) >>> (Integer.SIZE - Prefixes.IPV4_BITS))
                  : highs.value(row) >>> (Long.SIZE - Prefixes.IPV6_BITS));
    }
  }

  private void hashValues(Rows rows, long[] hashes) {
    int count = rows.size();
    int key = 0;
    long start = 0;
    for (; key < keys.length && isOneNumber(rows.vector(keys[key])); key++) {
      start = include(start, rows.vector(keys[key]).value(0));
    }
    Arrays.fill(hashes, 0, count, start);
    for (; key < keys.length; key++) {
      include(hashes, rows.vector(keys[key]));
    }
    for (int row = 0; row < count; row++) {
      hashes[row] = mix(hashes[row]);
    }
  }

  /** Takes one more field of each row's key into the hashes of the fields before it. */
  public static void include(long[] hashes, Vector vector) {
    long[] values = comparable(vector);
    boolean plain = vector.nulls() == null && vector.carries() == null;
    for (int row = 0, count = vector.size(); row < count; row++) {
      long value =
          plain ? values[row] : vector.isNull(row) ? OF_NULL : values[row] + 31 * vector.carry(row);
      hashes[row] = include(hashes[row], value);
    }
  }

  private static boolean isOneNumber(Vector vector) {
    return vector.repeats() && vector.field() != Field.DOUBLE;
  }

  /** The same for one plain value. */
  static long include(long hash, long value) {
    long product = (hash + value) * SplitMix.GOLDEN_RATIO;
    return product ^ (product >>> Integer.SIZE);
  }

  /** The bucket of a key whose fields have all been {@linkplain #include included}, from zero. */
  public static int bucket(long included, int buckets) {
    return partition(mix(included), buckets);
  }

  public static int partition(long hash, int partitions) {
    return (int) (((hash >>> Integer.SIZE) * partitions) >>> Integer.SIZE);
  }

  /** Numbers that are equal whenever the values are, in any vector. */
  private static long[] comparable(Vector vector) {
    if (vector.field() != Field.VARCHAR && vector.field() != Field.DOUBLE) {
      return vector.values();
    }
    long[] texts =
        vector.dictionary().stream()
            .mapToLong(
                text ->
                    Hashing.farmHashFingerprint64()
                        .hashString(text, StandardCharsets.UTF_8)
                        .asLong())
            .toArray();
    long[] numbers = new long[vector.size()];
    for (int row = 0; row < numbers.length; row++) {
      long value = vector.values()[row];
      if (vector.field() == Field.DOUBLE) {
        // Adding zero turns -0 into 0, and the conversion makes all NaNs one.
        numbers[row] = Double.doubleToLongBits(Double.longBitsToDouble(value) + 0.0);
      } else if (!vector.isNull(row)) {
        numbers[row] = texts[(int) value];
      }
    }
    return numbers;
  }

  private static long mix(long value) {
    return SplitMix.at(value, 0);
  }
}
