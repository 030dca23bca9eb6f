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

  /** Keys are stored in chunks of this many, so that none is copied when the table grows. */
  private static final int CHUNK = 512;

  /** Whoever sends packets chooses the keys, so they must not know which ones collide. */
  private final long seed = ThreadLocalRandom.current().nextLong();

  /** An empty vector for each field, which holds the dictionary if the field is text. */
  private final Rows dictionaries;

  private final KeyLayout layout;

  /** The number of words that a key takes. */
  private final int width;

  /** Each is zero, or 32 bits of a key's hash above its number plus one. At most half are used. */
  private long[] slots = new long[256];

  private long[][] chunks = new long[1][];
  private int count;

  // The rows at hand: their packed words, their hashes, and what their first slots hold.
  private long[][] words;
  private long[] hashes = {};
  private long[] entries = {};

  public KeyTable(List<Field> fields) {
    dictionaries = Rows.empty(fields);
    layout = new KeyLayout(fields);
    width = layout.words();
    words = new long[width][0];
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
    return (long) Long.BYTES
            * (slots.length + (long) width * capacity() + (2L + width) * hashes.length)
        + dictionaries.bytes();
  }

  /** Writes the number of each row's key, and gives new keys the next numbers. */
  public void add(List<Vector> fields, int[] numbers) {
    int size = prepare(fields, true);
    for (int row = 0; row < size; row++) {
      int number = (int) entries[row] - 1;
      if (!matches(entries[row], row)) {
        int slot = slotOf(row);
        number = slots[slot] == 0 ? insert(row, slot) : (int) slots[slot] - 1;
      }
      numbers[row] = number;
    }
  }

  /** Writes the number of each row's key, or -1 if it is not in the table. */
  public void find(List<Vector> fields, int[] numbers) {
    int size = prepare(fields, false);
    for (int row = 0; row < size; row++) {
      long entry = entries[row];
      numbers[row] = (int) (entry == 0 || matches(entry, row) ? entry : slots[slotOf(row)]) - 1;
    }
  }

  /** A copy of the keys with these numbers. */
  public List<Vector> keys(int[] numbers) {
    long[][] packed = new long[width][numbers.length];
    for (int word = 0; word < width; word++) {
      long[] target = packed[word];
      for (int row = 0; row < numbers.length; row++) {
        target[row] = chunks[numbers[row] / CHUNK][numbers[row] % CHUNK * width + word];
      }
    }
    Rows copy = Rows.empty(dictionaries.fields());
    for (int field = 0; field < copy.vectors().size(); field++) {
      Vector vector = copy.vector(field);
      layout.unpack(field, packed, numbers.length, vector);
      if (vector.field() == Field.VARCHAR) {
        vector.translateTexts(dictionaries.vector(field).dictionary(), 0);
      }
    }
    return copy.vectors();
  }

  /** Makes these the rows at hand, and says how many they are. */
  private int prepare(List<Vector> fields, boolean adding) {
    Interruption.check();
    int size = fields.getFirst().size();
    if (hashes.length < size) {
      hashes = new long[size];
      entries = new long[size];
      words = new long[width][size];
    }
    for (long[] word : words) {
      Arrays.fill(word, 0, size, 0);
    }
    for (int field = 0; field < fields.size(); field++) {
      Vector vector = fields.get(field);
      Vector dictionary = dictionaries.vector(field);
      long[] values =
          vector.field() == Field.VARCHAR
              ? vector.placesIn(adding ? dictionary::intern : dictionary::placeOf)
              : vector.narrowValues();
      layout.pack(field, values, vector.nulls(), size, words);
    }
    Arrays.fill(hashes, 0, size, seed);
    for (long[] word : words) {
      mixIn(word, hashes, size);
    }
    // In a loop without branches, the processor waits for many cache misses at once.
    for (int row = 0; row < size; row++) {
      entries[row] = slots[(int) (hashes[row] >>> Integer.SIZE) & (slots.length - 1)];
    }
    return size;
  }

  private static void mixIn(long[] lane, long[] hashes, int size) {
    for (int row = 0; row < size; row++) {
      long hash = hashes[row] ^ lane[row];
      hashes[row] = (hash ^ (hash >>> 29)) * SplitMix.GOLDEN_RATIO;
    }
  }

  /** The slot that holds the row's key, or the empty one where it belongs. */
  private int slotOf(int row) {
    int mask = slots.length - 1;
    int slot = (int) (hashes[row] >>> Integer.SIZE) & mask;
    while (slots[slot] != 0 && !matches(slots[slot], row)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  /** Whether what a slot holds is the row's key. */
  private boolean matches(long entry, int row) {
    if (entry == 0 || (entry ^ hashes[row]) >>> Integer.SIZE != 0) {
      return false;
    }
    int number = (int) entry - 1;
    long[] chunk = chunks[number / CHUNK];
    int start = number % CHUNK * width;
    long differences = chunk[start] ^ words[0][row];
    for (int word = 1; word < width; word++) {
      differences |= chunk[start + word] ^ words[word][row];
    }
    return differences == 0;
  }

  private int insert(int row, int slot) {
    if (count % CHUNK == 0) {
      chunks[count / CHUNK] = new long[CHUNK * width];
    }
    long[] chunk = chunks[count / CHUNK];
    for (int word = 0; word < width; word++) {
      chunk[count % CHUNK * width + word] = words[word][row];
    }
    slots[slot] = (hashes[row] & (-1L << Integer.SIZE)) | ++count;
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
    chunks = Arrays.copyOf(chunks, Math.ceilDiv(capacity(), CHUNK));
  }
}
