package org.muster.engine.kernels;

/**
 * The loops of a hash table with linear probing. A slot holds a key's number, or zero if it is
 * empty. Key 0 is not entered: a row that finds an empty slot is compared with it anyway.
 */
public final class Probing {
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private Probing() {}

  private static long mix(long value) {
    long product = value * GOLDEN_RATIO;
    return (product ^ (product >>> 32)) * GOLDEN_RATIO;
  }

  /**
   * For keys of one word, writes what each row's own slot holds. Notes the rows for which that is
   * another key, and counts them.
   */
  public static int tryOwnSlots(
      long[] words, int rows, long seed, int[] slots, long[] keys, int[] numbers, int[] missed) {
    ownSlots(words, rows, seed, slots, numbers);
    int count = 0;
    for (int row = 0; row < rows; row++) {
      long key = words[row];
      int number = slots[numbers[row]];
      numbers[row] = number;
      missed[count] = row;
      count += isNonZero(keys[number] ^ key);
    }
    return count;
  }

  /**
   * Writes the number of each row's key, which is one word. New keys get the numbers from {@code
   * count} on, and there must be room for them. Returns the new count.
   */
  public static int add(
      long[] words, int rows, long seed, int[] slots, long[] keys, int count, int[] numbers) {
    ownSlots(words, rows, seed, slots, numbers);
    int next = count;
    for (int row = 0; row < rows; row++) {
      long key = words[row];
      int slot = numbers[row] & (slots.length - 1);
      int number = slots[slot];
      int differs = isNonZero(keys[number] ^ key);
      // Whether a key is new cannot be predicted, so only a collision takes a branch.
      while ((number & -differs) != 0) {
        slot = (slot + 1) & (slots.length - 1);
        number = slots[slot];
        differs = isNonZero(keys[number] ^ key);
      }
      number |= next & -differs;
      slots[slot] = number;
      keys[next] = key;
      next += differs;
      numbers[row] = number;
    }
    return next;
  }

  /** The same, in half the instructions, if new keys are so rare that a branch can expect none. */
  public static int addFew(
      long[] words, int rows, long seed, int[] slots, long[] keys, int count, int[] numbers) {
    ownSlots(words, rows, seed, slots, numbers);
    int next = count;
    for (int row = 0; row < rows; row++) {
      long key = words[row];
      int slot = numbers[row] & (slots.length - 1);
      while (keys[slots[slot]] != key) {
        if (slots[slot] == 0) {
          keys[next] = key;
          slots[slot] = next++;
        } else {
          slot = (slot + 1) & (slots.length - 1);
        }
      }
      numbers[row] = slots[slot];
    }
    return next;
  }

  /**
   * Numbers the rows whose key is the first that their code has had, without hashing: its number
   * replaces the code. Notes the other rows, and moves their words to the front. Returns the new
   * count of keys in its high half, and the number of those others.
   */
  public static long addFirsts(
      long[] words, int[] codes, int rows, int[] firsts, long[] keys, int count, int[] missed) {
    int next = count;
    int others = 0;
    for (int row = 0; row < rows; row++) {
      long key = words[row];
      int code = codes[row];
      int number = firsts[code];
      int differs = isNonZero(keys[number] ^ key);
      int isNew = differs & ((number - 1) >>> 31);
      number |= next & -isNew;
      firsts[code] = number;
      keys[next] = key;
      next += isNew;
      codes[row] = number;
      missed[others] = row;
      words[others] = key;
      others += differs - isNew;
    }
    return (long) next << Integer.SIZE | others;
  }

  /**
   * As {@link #add}, for keys of any number of words, and for only the rows that are named. Those
   * must have their hashes.
   */
  public static int addSome(
      long[][] words,
      long[] hashes,
      int[] rows,
      int size,
      int[] slots,
      long[][] keys,
      int count,
      int[] numbers) {
    int next = count;
    for (int i = 0; i < size; i++) {
      int row = rows[i];
      int slot = seek(words, row, hashes[row], slots, keys);
      if (slots[slot] == 0 && differs(words, row, keys, 0)) {
        for (int word = 0; word < keys.length; word++) {
          keys[word][next] = words[word][row];
        }
        slots[slot] = next++;
      }
      numbers[row] = slots[slot];
    }
    return next;
  }

  /**
   * Corrects the numbers of the rows whose own slots hold other keys. A key that is absent gets -1.
   */
  public static void findSome(
      long[][] words, long seed, int[] rows, int size, int[] slots, long[][] keys, int[] numbers) {
    for (int i = 0; i < size; i++) {
      int row = rows[i];
      if (numbers[row] == 0) {
        numbers[row] = -1;
        continue;
      }
      long hash = seed;
      for (long[] word : words) {
        hash = mix(hash ^ word[row]);
      }
      int number = slots[seek(words, row, hash, slots, keys)];
      numbers[row] = number == 0 && differs(words, row, keys, 0) ? -1 : number;
    }
  }

  /** The slot that holds a row's key, or the empty one where it belongs. */
  private static int seek(long[][] words, int row, long hash, int[] slots, long[][] keys) {
    int slot = slotOf(hash, slots);
    while (slots[slot] != 0 && differs(words, row, keys, slots[slot])) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private static boolean differs(long[][] words, int row, long[][] keys, int number) {
    for (int word = 0; word < keys.length; word++) {
      if (keys[word][number] != words[word][row]) {
        return true;
      }
    }
    return false;
  }

  public static void scatter(int[] numbers, int count, int[] rows, int[] target) {
    for (int i = 0; i < count; i++) {
      target[rows[i]] = numbers[i];
    }
  }

  public static void hash(long[] words, int from, int to, long seed, long[] hashes) {
    for (int row = from; row < to; row++) {
      hashes[row - from] = mix(seed ^ words[row]);
    }
  }

  public static void hashFurther(long[] words, int from, int to, long[] hashes) {
    for (int row = from; row < to; row++) {
      hashes[row - from] = mix(hashes[row - from] ^ words[row]);
    }
  }

  public static void readSlots(int[] slots, long[] hashes, int rows, int[] numbers) {
    for (int row = 0; row < rows; row++) {
      numbers[row] = slots[slotOf(hashes[row], slots)];
    }
  }

  /** Adds the bits in which each row's word differs from its key's, to those that are kept. */
  public static void compare(
      long[] keys, long[] words, int rows, int[] numbers, long kept, long[] differences) {
    for (int row = 0; row < rows; row++) {
      differences[row] = (differences[row] & kept) | (keys[numbers[row]] ^ words[row]);
    }
  }

  public static int selectNonZero(long[] values, int rows, int[] places) {
    int count = 0;
    for (int row = 0; row < rows; row++) {
      places[count] = row;
      count += isNonZero(values[row]);
    }
    return count;
  }

  /** Enters distinct keys, from one number to just before another, given their hashes. */
  public static void enter(long[] hashes, int from, int to, int[] slots) {
    for (int number = from; number < to; number++) {
      int slot = slotOf(hashes[number - from], slots);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = number;
    }
  }

  /** In a loop of its own, hashing is done with vector instructions. */
  private static void ownSlots(long[] words, int rows, long seed, int[] slots, int[] own) {
    for (int row = 0; row < rows; row++) {
      own[row] = slotOf(mix(seed ^ words[row]), slots);
    }
  }

  private static int slotOf(long hash, int[] slots) {
    return (int) (hash >>> Integer.SIZE) & (slots.length - 1);
  }

  private static int isNonZero(long value) {
    return (int) ((value | -value) >>> 63);
  }
}
