package org.muster.engine.rows;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable vector that gives each value only the bits that their spread needs. A scan is as
 * fast as memory is, so narrower is faster too. It cannot hold a HUGEINT.
 */
public final class NarrowVector {
  private static final int FEW_TEXTS = 32;

  private final Field field;
  private final List<String> dictionary;
  private final @Nullable NarrowVector nulls;
  private final long least;
  private final long greatest;

  // Widths are powers of two, so no value spans two words.
  private final int widthPower;
  private final long mask;
  private final long[] words;

  public NarrowVector(Vector vector) {
    field = vector.field();
    dictionary = List.copyOf(vector.dictionary());
    nulls = vector.nulls() == null ? null : new NarrowVector(vector.nullMarks());
    long[] values = vector.values();
    long lowest = Long.MAX_VALUE;
    long highest = Long.MIN_VALUE;
    for (int row = 0; row < vector.size(); row++) {
      lowest = values[row] < lowest ? values[row] : lowest;
      highest = values[row] > highest ? values[row] : highest;
    }
    least = lowest;
    greatest = highest;
    int bits = Long.SIZE - Long.numberOfLeadingZeros((greatest - least) | 1);
    widthPower = Integer.SIZE - Integer.numberOfLeadingZeros(bits - 1);
    mask = -1L >>> (Long.SIZE - (1 << widthPower));
    words = new long[Math.ceilDiv(vector.size() << widthPower, Long.SIZE)];
    for (int row = 0; row < vector.size(); row++) {
      int bit = row << widthPower;
      words[bit >>> 6] |= (values[row] - lowest) << bit;
    }
  }

  /** As everywhere, a NULL counts as zero. */
  public long least() {
    return least;
  }

  public long greatest() {
    return greatest;
  }

  /** Writes the values of the first {@code count} rows named, which must fit, to {@code values}. */
  public void getSmall(int[] rows, int count, int[] values) {
    long[] source = words;
    int base = (int) least;
    int bits = (int) mask;
    int power = widthPower;
    for (int i = 0; i < count; i++) {
      int bit = rows[i] << power;
      values[i] = base + ((int) (source[bit >>> 6] >>> bit) & bits);
    }
  }

  private void get(int[] rows, int count, long[] values, int first) {
    long[] source = words;
    long base = least;
    long bits = mask;
    int power = widthPower;
    if (bits == -1 && count == source.length) {
      for (int i = 0; i < count; i++) {
        values[first + i] = base + source[i];
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      int bit = rows[i] << power;
      values[first + i] = base + ((source[bit >>> 6] >>> bit) & bits);
    }
  }

  /** The same for a vector of zeros and ones, which takes one bit for each row. */
  private void getMarks(int[] rows, int count, boolean[] marks, int first) {
    long[] source = words;
    int base = (int) least;
    for (int i = 0; i < count; i++) {
      marks[first + i] = (base | ((int) (source[rows[i] >>> 6] >>> rows[i]) & 1)) != 0;
    }
  }

  public long bytes() {
    long texts = dictionary.stream().mapToLong(text -> 50 + text.length()).sum();
    return 80 + (long) Long.BYTES * words.length + texts + (nulls == null ? 0 : nulls.bytes());
  }

  /**
   * Writes to {@code passing} those of the first {@code count} rows named whose value is not NULL
   * and is in the range, and says how many they are. The rows must ascend, and the two arrays may
   * be one.
   */
  public int select(int[] rows, int count, long from, long to, int[] passing) {
    boolean oneOfWholeWords = from == to && mask == -1 && count == words.length;
    int kept =
        oneOfWholeWords ? findEqual(from, passing) : findBetween(rows, count, from, to, passing);
    return nulls != null && from <= 0 && to >= 0
        ? nulls.select(passing, kept, 0, 0, passing)
        : kept;
  }

  /** A look-up of an address reads every row of a window, and finds few. */
  private int findEqual(long value, int[] passing) {
    long[] source = words;
    long word = value - least;
    int kept = 0;
    for (int row = 0; row < source.length; row++) {
      if (source[row] == word) {
        passing[kept++] = row;
      }
    }
    return kept;
  }

  private int findBetween(int[] rows, int count, long from, long to, int[] passing) {
    long[] source = words;
    long bits = mask;
    int power = widthPower;
    long span = to - from + Long.MIN_VALUE;
    long offset = least - from + Long.MIN_VALUE;
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      int bit = row << power;
      passing[kept] = row;
      // One unsigned comparison and no branch, since the outcome is often unpredictable.
      kept += ((source[bit >>> 6] >>> bit) & bits) + offset <= span ? 1 : 0;
    }
    return kept;
  }

  /** Appends the first {@code count} rows named. */
  public void appendTo(Vector target, int[] rows, int count) {
    if (least == greatest && nulls == null && field != Field.VARCHAR) {
      target.repeat(least, count);
      return;
    }
    int first = target.grow(count);
    if (nulls != null) {
      nulls.getMarks(rows, count, target.allNulls(), first);
    }
    get(rows, count, target.values(), first);

    if (field == Field.VARCHAR && first == 0 && dictionary.size() <= FEW_TEXTS) {
      // An empty vector gives the texts the places that they have here.
      dictionary.forEach(target::intern);
    } else if (field == Field.VARCHAR) {
      target.translateTexts(dictionary, first);
    }
  }
}
