package org.muster.engine.rows.ordering;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Prefixes;
import org.muster.engine.kernels.Dealing;
import org.muster.engine.kernels.ValueCopies;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * Hashes keys the same way at every peer. Changing it would split equal keys between partitions.
 */
public final class KeyHashes {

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
    for (int from = 0, to; from < rows.size(); from = to) {
      to = endOfStretch(families, from);
      if (families.value(from) == 4) {
        long[] lows = rows.vector(keys[2]).values();
        Dealing.prefixes(lows, from, to, Integer.SIZE - Prefixes.IPV4_BITS, -1, hashes);
      } else {
        long[] highs = rows.vector(keys[1]).values();
        Dealing.prefixes(highs, from, to, Long.SIZE - Prefixes.IPV6_BITS, 0, hashes);
      }
    }
    Dealing.mix(hashes, rows.size());
  }

  /** The first row after this one that holds another number. */
  private static int endOfStretch(Vector vector, int from) {
    int size = vector.size();
    int equal =
        vector.repeats()
            ? -1
            : Arrays.mismatch(vector.values(), from, size - 1, vector.values(), from + 1, size);
    return equal < 0 ? size : from + 1 + equal;
  }

  private void hashValues(Rows rows, long[] hashes) {
    int count = rows.size();
    int key = 0;
    long start = 0;
    for (; key < keys.length && isOneNumber(rows.vector(keys[key])); key++) {
      start = Dealing.include(start, rows.vector(keys[key]).value(0));
    }
    ValueCopies.fill(hashes, 0, count, start);
    for (; key < keys.length; key++) {
      include(hashes, rows.vector(keys[key]));
    }
    Dealing.mix(hashes, count);
  }

  /** Takes one more field of each row's key into the hashes of the fields before it. */
  public static void include(long[] hashes, Vector vector) {
    long[] values = comparable(vector);
    if (vector.nulls() == null && vector.carries() == null) {
      Dealing.include(hashes, values, vector.size());
    } else {
      Dealing.include(hashes, values, vector.nulls(), vector.carries(), vector.size());
    }
  }

  private static boolean isOneNumber(Vector vector) {
    return vector.repeats() && vector.field() != Field.DOUBLE;
  }

  /** The bucket of a key whose fields have all been {@linkplain #include included}, from zero. */
  public static int bucket(long included, int buckets) {
    return Dealing.partition(Dealing.mix(included), buckets);
  }

  /** Numbers that are equal whenever the values are, in any vector. */
  private static long[] comparable(Vector vector) {
    if (vector.field() != Field.VARCHAR && vector.field() != Field.DOUBLE) {
      return vector.values();
    }
    long[] values = vector.values();
    long[] numbers = new long[vector.size()];
    if (vector.field() == Field.DOUBLE) {
      // Adding zero turns -0 into 0, and the conversion makes all NaNs one.
      Arrays.setAll(
          numbers, row -> Double.doubleToLongBits(Double.longBitsToDouble(values[row]) + 0.0));
    } else if (!vector.dictionary().isEmpty()) {
      long[] texts =
          vector.dictionary().stream()
              .mapToLong(
                  text ->
                      Hashing.farmHashFingerprint64()
                          .hashString(text, StandardCharsets.UTF_8)
                          .asLong())
              .toArray();
      ValueCopies.lookUp(values, numbers.length, texts, numbers);
    }
    return numbers;
  }
}
