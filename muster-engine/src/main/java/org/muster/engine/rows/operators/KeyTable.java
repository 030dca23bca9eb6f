package org.muster.engine.rows.operators;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.muster.core.plan.Type;
import org.muster.core.runtime.Interruption;
import org.muster.core.runtime.SplitMix;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * A hash table that numbers distinct keys from zero, in the order in which it first sees them. Keys
 * are equal if their bits are, and NULL equals NULL. It serves grouping, joins and IN lists.
 */
public final class KeyTable {
  /** A key's NULLs are the bits of one number. */
  public static final int MOST_FIELDS = Long.SIZE;

  /** Whoever sends packets chooses the keys, so they must not know which ones collide. */
  private final long seed = ThreadLocalRandom.current().nextLong();

  /** An empty vector for each field, which holds the dictionary if the field is text. */
  private final Rows dictionaries;

  /** The numbers that a key takes: one for each field, and one for its NULLs. */
  private final int width;

  /** Each is zero, or 32 bits of a key's hash above its number plus one. At most half are used. */
  private long[] slots = new long[256];

  private long[] keys;
  private int count;
  private long[] hashes = {};
  private long[] nullBits = {};

  public KeyTable(List<Field> fields) {
    dictionaries = Rows.empty(fields);
    width = fields.size() + 1;
    keys = new long[width * capacity()];
  }

  /** Whether equal values of these types have equal bits. */
  public static boolean suits(List<Type> types) {
    return Field.of(types).size() <= MOST_FIELDS
        && types.stream()
            .noneMatch(
                type -> type.getKind() == Type.Kind.DOUBLE || type.getKind() == Type.Kind.DECIMAL);
  }

  public int count() {
    return count;
  }

  /** The number of keys that it has room for until it next grows. */
  public int capacity() {
    return slots.length / 2;
  }

  public long bytes() {
    return (long) Long.BYTES * (slots.length + keys.length + 2L * hashes.length)
        + dictionaries.bytes();
  }

  /** Writes the number of each row's key, and gives new keys the next numbers. */
  public void add(List<Vector> fields, int[] numbers) {
    long[][] lanes = lanesOf(fields, true);
    for (int row = 0, size = fields.getFirst().size(); row < size; row++) {
      int slot = slotOf(lanes, row);
      int number = (int) slots[slot] - 1;
      numbers[row] = number >= 0 ? number : insert(lanes, row, slot);
    }
  }

  /** Writes the number of each row's key, or -1 if it is not in the table. */
  public void find(List<Vector> fields, int[] numbers) {
    long[][] lanes = lanesOf(fields, false);
    for (int row = 0, size = fields.getFirst().size(); row < size; row++) {
      numbers[row] = (int) slots[slotOf(lanes, row)] - 1;
    }
  }

  /** A copy of the keys with these numbers. */
  public List<Vector> keys(int[] numbers) {
    Rows copy = Rows.empty(dictionaries.fields());
    long[][] lanes = new long[width - 1][];
    for (int field = 0; field < lanes.length; field++) {
      copy.vector(field).grow(numbers.length);
      dictionaries.vector(field).dictionary().forEach(copy.vector(field)::intern);
      lanes[field] = copy.vector(field).values();
    }
    for (int row = 0; row < numbers.length; row++) {
      int start = numbers[row] * width;
      for (int field = 0; field < lanes.length; field++) {
        lanes[field][row] = keys[start + field];
      }
      for (long nulls = keys[start + width - 1]; nulls != 0; nulls &= nulls - 1) {
        copy.vector(Long.numberOfTrailingZeros(nulls)).setNull(row);
      }
    }
    return copy.vectors();
  }

  /** The rows as {@link #width} arrays of numbers. It also computes their hashes. */
  private long[][] lanesOf(List<Vector> fields, boolean adding) {
    Interruption.check();
    int size = fields.getFirst().size();
    if (hashes.length < size) {
      hashes = new long[size];
      nullBits = new long[size];
    }
    Arrays.fill(nullBits, 0, size, 0);
    Arrays.fill(hashes, 0, size, seed);
    long[][] lanes = new long[width][];
    for (int field = 0; field < fields.size(); field++) {
      Vector vector = fields.get(field);
      Vector dictionary = dictionaries.vector(field);
      lanes[field] =
          vector.field() == Field.VARCHAR
              ? vector.placesIn(adding ? dictionary::intern : dictionary::placeOf)
              : vector.narrowValues();
      boolean[] nulls = vector.nulls();
      for (int row = 0; nulls != null && row < size; row++) {
        nullBits[row] |= (nulls[row] ? 1L : 0) << field;
      }
    }
    lanes[width - 1] = nullBits;
    for (long[] lane : lanes) {
      mixIn(lane, hashes, size);
    }
    return lanes;
  }

  private static void mixIn(long[] lane, long[] hashes, int size) {
    for (int row = 0; row < size; row++) {
      long hash = hashes[row] ^ lane[row];
      hashes[row] = (hash ^ (hash >>> 29)) * SplitMix.GOLDEN_RATIO;
    }
  }

  /** The slot that holds the row's key, or the empty one where it belongs. */
  private int slotOf(long[][] lanes, int row) {
    long hash = hashes[row] >>> Integer.SIZE;
    int mask = slots.length - 1;
    int slot = (int) hash & mask;
    for (long entry = slots[slot]; entry != 0; entry = slots[slot]) {
      if (entry >>> Integer.SIZE == hash && holds((int) entry - 1, lanes, row)) {
        break;
      }
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private boolean holds(int number, long[][] lanes, int row) {
    int start = number * width;
    long differences = (keys[start] ^ lanes[0][row]) | (keys[start + 1] ^ lanes[1][row]);
    for (int lane = 2; lane < width; lane++) {
      differences |= keys[start + lane] ^ lanes[lane][row];
    }
    return differences == 0;
  }

  private int insert(long[][] lanes, int row, int slot) {
    for (int lane = 0; lane < width; lane++) {
      keys[count * width + lane] = lanes[lane][row];
    }
    slots[slot] = (hashes[row] & -1L << Integer.SIZE) | ++count;
    if (count == capacity()) {
      grow();
    }
    return count - 1;
  }

  private void grow() {
    long[] larger = new long[2 * slots.length];
    for (long entry : slots) {
      if (entry != 0) {
        int slot = (int) (entry >>> Integer.SIZE) & (larger.length - 1);
        while (larger[slot] != 0) {
          slot = (slot + 1) & (larger.length - 1);
        }
        larger[slot] = entry;
      }
    }
    slots = larger;
    keys = Arrays.copyOf(keys, Math.multiplyExact(width, capacity()));
  }
}
