package org.muster.engine.rows.operators;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Type;
import org.muster.core.runtime.Interruption;
import org.muster.engine.kernels.KeySort;
import org.muster.engine.kernels.KeyWords;
import org.muster.engine.kernels.Probing;
import org.muster.engine.kernels.ValueCopies;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.KeyLayout.Lane;

/**
 * A hash table that numbers distinct keys from zero, in the order in which it first sees them. Keys
 * are equal if their bits are, and NULL equals NULL. It serves grouping, joins and IN lists.
 *
 * <p>Rows are taken some thousands at a time. To find keys, loops without branches first try each
 * row's own slot, so that the processor can wait for many cache misses at once. Only the other rows
 * are then probed one by one.
 */
public final class KeyTable {
  public static final int MOST_FIELDS = 64;
  private static final int ROWS_AT_A_TIME = 4096;

  /** Until it has this many slots, a table is kept emptier, since it fits in the cache anyway. */
  private static final int FEW_SLOTS = 1 << 17;

  /** A mispredicted branch costs what avoiding branches does for about so many rows. */
  private static final int ROWS_PER_MISPREDICTION = 6;

  /** The quick compiler fills an array one element at a time, but copies with vectors. */
  private static final int[] NO_SLOTS = new int[4096];

  /** Whoever sends packets chooses the keys, so they must not know which ones collide. */
  private final long seed = ThreadLocalRandom.current().nextLong();

  /** An empty vector for each field, which holds the dictionary if the field is text. */
  private final Rows dictionaries;

  /** Absent until the first key comes. */
  private @Nullable KeyLayout layout;

  /** For each word of the layout, that word of every key, by the key's number. */
  private long[][] keys = {};

  /**
   * The number of a key, or zero for an empty slot. Key 0 is not entered: a row that finds an empty
   * slot is compared with it anyway.
   */
  private int[] slots = new int[64];

  private int count;
  private boolean fewWereNew;

  /** Those added since it was last cleared, and in the time before that. */
  private long addedRows;

  private long lastRows;

  /**
   * Whether, in that time, few rows had a key that another had, or that was not its code's first.
   */
  private boolean mostWereNew = true;

  private int firstCode;
  private int codeCount;
  private int firstCount;
  private int[] firstOfCode = {};

  // The rows at hand: their packed words, their hashes, and the places of those that need probing.
  private long[][] words = {};
  private long[] hashes = {};
  private long[] differences = {};
  private int[] unresolved = {};
  private int[] found = {};
  private int[] ofOthers = {};

  public KeyTable(List<Field> fields) {
    dictionaries = Rows.empty(fields);
  }

  /** Whether equal values of these types have equal bits. */
  public static boolean suits(List<Type> types) {
    for (int column = 0, count = types.size(); column < count; column++) {
      Type.Kind kind = types.get(column).getKind();
      if (kind == Type.Kind.DOUBLE || kind == Type.Kind.DECIMAL) {
        return false;
      }
    }
    return Field.of(types).size() <= MOST_FIELDS;
  }

  public int count() {
    return count;
  }

  /** The number of keys that it has room for until it next grows. */
  private int capacity() {
    return keys.length == 0 ? 0 : keys[0].length;
  }

  public long bytes() {
    return (long) Integer.BYTES * (slots.length + firstOfCode.length)
        + Long.BYTES * ((long) keys.length * capacity() + (3L + keys.length) * hashes.length)
        + dictionaries.bytes();
  }

  /** Writes the number of each row's key, and gives new keys the next numbers. */
  public void add(List<Vector> fields, int[] numbers) {
    List<Lane> lanes = lanesOf(fields, true);
    addedRows += fields.getFirst().size();
    for (int from = 0, size = fields.getFirst().size(); from < size; from += ROWS_AT_A_TIME) {
      int to = Math.min(size, from + ROWS_AT_A_TIME);
      makeRoomAtHand(to - from);
      if (layout == null || !layout.pack(lanes, from, to, words)) {
        layOutAnew(lanes, from, to);
      }
      if (count == 0) {
        for (int word = 0; word < keys.length; word++) {
          keys[word][0] = words[word][0];
        }
        count = 1;
      }
      if (keys.length == 1) {
        makeRoom(count + to - from + 1);
        if (codeCount > 0) {
          long[] codes = lanes.getFirst().values();
          addByCode(from == 0 ? codes : Arrays.copyOfRange(codes, from, to), to - from);
        } else {
          addWords(to - from, found);
        }
      } else {
        codeCount = 0;
        addSeveralWords(to - from);
      }
      System.arraycopy(found, 0, numbers, from, to - from);
    }
  }

  /**
   * Promises an empty table that, until it is cleared, the first field will be a code within a
   * range, and no key will be sought. The first key of each code may then be kept in an array. In a
   * flood, hardly any has a second. Where many do, hashing all the rows is quicker.
   */
  public void expectCodes(int from, int to) {
    if (!mostWereNew || to - from < lastRows / 2) {
      return;
    }
    firstCode = from;
    codeCount = to - from;
    firstCount = 0;
    firstOfCode = firstOfCode.length < codeCount ? new int[codeCount] : firstOfCode;
    clear(firstOfCode, codeCount);
  }

  /** Widens the range of {@link #expectCodes}, unless the table has stopped using it. */
  void expectCodesUpTo(int to) {
    if (codeCount > 0 && to - firstCode > codeCount) {
      int known = codeCount;
      codeCount = to - firstCode;
      firstOfCode =
          firstOfCode.length < codeCount ? Arrays.copyOf(firstOfCode, 2 * codeCount) : firstOfCode;
      ValueCopies.fill(firstOfCode, known, codeCount, 0);
    }
  }

  private void addByCode(long[] codes, int rows) {
    KeyWords.firstDigit(codes, rows, firstCode, found);
    long counts = Probing.addFirsts(words[0], found, rows, firstOfCode, keys[0], count, unresolved);
    int others = (int) counts;
    firstCount += (int) (counts >> 32) - count;
    count = (int) (counts >> 32);
    addWords(others, ofOthers);
    Probing.scatter(ofOthers, others, unresolved, found);
  }

  private void addWords(int rows, int[] numbers) {
    int known = count;
    count =
        fewWereNew
            ? Probing.addFew(words[0], rows, seed, slots, keys[0], count, numbers)
            : Probing.add(words[0], rows, seed, slots, keys[0], count, numbers);
    fewWereNew = count - known <= rows / ROWS_PER_MISPREDICTION;
  }

  private void addSeveralWords(int rows) {
    int missing = tryOwnSlots(rows);
    makeRoom(count + missing);
    count = Probing.addSome(words, hashes, unresolved, missing, slots, keys, count, found);
  }

  /** Writes the number of each row's key, or -1 if it is not in the table. */
  public void find(List<Vector> fields, int[] numbers) {
    List<Lane> lanes = lanesOf(fields, false);
    int size = fields.getFirst().size();
    if (layout == null) {
      ValueCopies.fill(numbers, 0, size, -1);
      return;
    }
    for (int from = 0; from < size; from += ROWS_AT_A_TIME) {
      int to = Math.min(size, from + ROWS_AT_A_TIME);
      makeRoomAtHand(to - from);
      boolean allFit = layout.pack(lanes, from, to, words);
      int missing = tryOwnSlots(to - from);
      Probing.findSome(words, seed, unresolved, missing, slots, keys, found);
      System.arraycopy(found, 0, numbers, from, to - from);
      if (!allFit) {
        layout.markMisfits(lanes, from, to, numbers);
      }
    }
  }

  /** Fills empty vectors with the keys that have the first so many of these numbers. */
  public void copyKeys(int[] numbers, int size, List<Vector> fields) {
    unpack(numbers, size, fields);
    for (int field = 0; field < fields.size(); field++) {
      if (fields.get(field).field() == Field.VARCHAR) {
        fields.get(field).translateTexts(dictionaries.vector(field).dictionary(), 0);
      }
    }
  }

  /**
   * The keys' numbers, by their first field unless that is text. They are nearly always in the
   * order of the further fields too, with NULLs last: whenever all are numbers and fit in a word.
   */
  public int[] order(KeySort sort) {
    if (codeCount > 0 && firstCount > count - count / 4 && firstCount > codeCount / 8) {
      return sort.order(keys[0], count, firstOfCode, codeCount);
    }
    return sort.order(count == 0 ? hashes : keys[0], count);
  }

  /** Forgets all keys, and keeps its room. */
  public void clear() {
    if (addedRows > 0) {
      mostWereNew = (codeCount > 0 ? firstCount : count) >= addedRows * 3 / 4;
      lastRows = addedRows;
      addedRows = 0;
    }
    clear(slots, count == 0 ? 0 : slots.length);
    count = 0;
    codeCount = 0;
  }

  private static void clear(int[] numbers, int length) {
    for (int from = 0; from < length; from += NO_SLOTS.length) {
      System.arraycopy(NO_SLOTS, 0, numbers, from, Math.min(NO_SLOTS.length, length - from));
    }
  }

  /** As {@link #copyKeys}, but a text is still its place in this table's dictionary. */
  private void unpack(int[] numbers, int size, List<Vector> fields) {
    for (int field = 0; layout != null && field < fields.size(); field++) {
      layout.unpack(field, keys, numbers, size, fields.get(field));
    }
  }

  private List<Lane> lanesOf(List<Vector> fields, boolean adding) {
    List<Lane> lanes = new ArrayList<>();
    for (Vector vector : fields) {
      Vector dictionary = dictionaries.vector(lanes.size());
      long[] values =
          vector.field() == Field.VARCHAR
              ? vector.placesIn(adding ? dictionary::intern : dictionary::placeOf)
              : vector.narrowValues();
      lanes.add(new Lane(values, vector.nulls()));
    }
    return lanes;
  }

  private void makeRoomAtHand(int rows) {
    Interruption.check();
    if (hashes.length < rows) {
      int room = Math.min(ROWS_AT_A_TIME, 2 * rows);
      hashes = new long[room];
      differences = new long[room];
      unresolved = new int[room];
      found = new int[room];
      ofOthers = new int[room];
      words = new long[words.length][room];
    }
  }

  /** Changes to a layout that these rows fit as well as the known keys do, and packs them in it. */
  private void layOutAnew(List<Lane> lanes, int from, int to) {
    List<Vector> fields = Rows.empty(dictionaries.fields()).vectors();
    unpack(Rows.numbers(0, count), count, fields);
    List<Lane> known = new ArrayList<>();
    for (Vector field : fields) {
      known.add(new Lane(field.values(), field.nulls()));
    }
    layout = new KeyLayout(layout, known, count, lanes, from, to);
    keys = new long[layout.words()][Math.max(1, capacity())];
    layout.pack(known, 0, count, keys);
    enterAll(slots.length);
    words = new long[layout.words()][hashes.length];
    layout.pack(lanes, from, to, words);
  }

  /**
   * Writes what the slot of each row at hand holds. Notes the rows for which that is another key,
   * and counts them.
   */
  private int tryOwnSlots(int size) {
    if (keys.length == 1) {
      return Probing.tryOwnSlots(words[0], size, seed, slots, keys[0], found, unresolved);
    }
    hash(words, 0, size, hashes);
    Probing.readSlots(slots, hashes, size, found);
    for (int word = 0; word < keys.length; word++) {
      Probing.compare(keys[word], words[word], size, found, word == 0 ? 0 : -1, differences);
    }
    return Probing.selectNonZero(differences, size, unresolved);
  }

  private void hash(long[][] packed, int from, int to, long[] target) {
    Probing.hash(packed[0], from, to, seed, target);
    for (int word = 1; word < packed.length; word++) {
      Probing.hashFurther(packed[word], from, to, target);
    }
  }

  private void makeRoom(int needed) {
    if (needed > capacity()) {
      int length = Math.max(needed, 2 * capacity());
      for (int word = 0; word < keys.length; word++) {
        keys[word] = Arrays.copyOf(keys[word], length);
      }
    }
    if (needed > slots.length / (slots.length < FEW_SLOTS ? 4 : 2)) {
      int power = Integer.highestOneBit(needed);
      enterAll(power * (8L * power <= FEW_SLOTS ? 8 : 4));
    }
  }

  /** Makes the slots anew. */
  private void enterAll(int slotCount) {
    int[] table = new int[slotCount];
    long[] some = new long[Math.min(count, ROWS_AT_A_TIME)];
    for (int from = 1; from < count; from += some.length) {
      int to = Math.min(count, from + some.length);
      hash(keys, from, to, some);
      Probing.enter(some, from, to, table);
    }
    slots = table;
  }
}
