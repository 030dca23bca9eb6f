package org.muster.engine.rows;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.List;

/**
 * An immutable vector that gives each value only the bytes that their spread needs: none, one, two,
 * four or eight. A scan is as fast as memory is, so narrower is faster too. It cannot hold a
 * HUGEINT. A NULL is stored as the number after the greatest value.
 */
public final class NarrowVector {
  private static final int FEW_TEXTS = 32;

  private final Field field;
  private final List<String> dictionary;
  private final boolean hasNulls;
  private final long least;
  private final long greatest;

  /** The number of bytes in which each value's excess over the least is stored. */
  private final int width;

  /** An array of numbers of that width. */
  private final Object excesses;

  private final long bytes;

  public NarrowVector(Vector vector) {
    field = vector.field();
    dictionary = List.copyOf(vector.dictionary());
    int size = vector.size();
    long[] values = vector.values();
    boolean[] nulls = vector.nulls();
    long lowest = Long.MAX_VALUE;
    long highest = Long.MIN_VALUE;
    int present = 0;
    for (int row = 0; row < size; row++) {
      if (nulls == null || !nulls[row]) {
        lowest = values[row] < lowest ? values[row] : lowest;
        highest = values[row] > highest ? values[row] : highest;
        present++;
      }
    }
    hasNulls = present < size;
    least = present == 0 ? 0 : lowest;
    greatest = present == 0 ? -1 : highest;
    long spread = greatest - least + (hasNulls ? 1 : 0);
    checkArgument(!hasNulls || present == 0 || spread != 0, "no number is left to stand for NULL");
    long[] unpacked = new long[size];
    for (int row = 0; row < size; row++) {
      unpacked[row] = nulls != null && nulls[row] ? spread : values[row] - least;
    }
    int leastWidth = Math.ceilDiv(Bits.length(spread), Byte.SIZE);
    width = leastWidth <= 2 ? leastWidth : leastWidth <= Integer.BYTES ? Integer.BYTES : Long.BYTES;
    excesses = narrowed(unpacked, width);
    bytes =
        80 + (long) width * size + dictionary.stream().mapToLong(text -> 50 + text.length()).sum();
  }

  private static Object narrowed(long[] numbers, int width) {
    return switch (width) {
      case 0 -> new byte[0];
      case Byte.BYTES -> {
        byte[] narrow = new byte[numbers.length];
        for (int row = 0; row < narrow.length; row++) {
          narrow[row] = (byte) numbers[row];
        }
        yield narrow;
      }
      case Character.BYTES -> {
        char[] narrow = new char[numbers.length];
        for (int row = 0; row < narrow.length; row++) {
          narrow[row] = (char) numbers[row];
        }
        yield narrow;
      }
      case Integer.BYTES -> {
        int[] narrow = new int[numbers.length];
        for (int row = 0; row < narrow.length; row++) {
          narrow[row] = (int) numbers[row];
        }
        yield narrow;
      }
      default -> numbers;
    };
  }

  public Field field() {
    return field;
  }

  /** The least value that is not NULL. */
  public long least() {
    return least;
  }

  /** The greatest value that is not NULL. It is less than the least if there is none. */
  public long greatest() {
    return greatest;
  }

  public long bytes() {
    return bytes;
  }

  /** Appends the first {@code count} rows named. */
  public void appendTo(Vector target, int[] rows, int count) {
    if (width == 0 && !hasNulls && field != Field.VARCHAR) {
      target.repeat(least, count);
      return;
    }
    int first = target.grow(count);
    long[] values = target.values();
    switch (width) {
      case 0 -> Arrays.fill(values, first, first + count, least);
      case Byte.BYTES -> widen((byte[]) excesses, least, rows, count, values, first);
      case Character.BYTES -> widen((char[]) excesses, least, rows, count, values, first);
      case Integer.BYTES -> widen((int[]) excesses, least, rows, count, values, first);
      default -> widen((long[]) excesses, least, rows, count, values, first);
    }
    if (hasNulls) {
      markNulls(values, greatest + 1, target.allNulls(), first, first + count);
    }
    if (field == Field.VARCHAR && first == 0 && dictionary.size() <= FEW_TEXTS) {
      // An empty vector gives the texts the places that they have here.
      dictionary.forEach(target::intern);
    } else if (field == Field.VARCHAR) {
      target.translateTexts(dictionary, first);
    }
  }

  private static void widen(byte[] source, long base, int[] rows, int count, long[] to, int first) {
    for (int i = 0; i < count; i++) {
      to[first + i] = base + (source[rows[i]] & 0xff);
    }
  }

  private static void widen(char[] source, long base, int[] rows, int count, long[] to, int first) {
    for (int i = 0; i < count; i++) {
      to[first + i] = base + source[rows[i]];
    }
  }

  private static void widen(int[] source, long base, int[] rows, int count, long[] to, int first) {
    for (int i = 0; i < count; i++) {
      to[first + i] = base + (source[rows[i]] & 0xffff_ffffL);
    }
  }

  private static void widen(long[] source, long base, int[] rows, int count, long[] to, int first) {
    for (int i = 0; i < count; i++) {
      to[first + i] = base + source[rows[i]];
    }
  }

  private static void markNulls(long[] values, long ofNull, boolean[] nulls, int from, int to) {
    for (int row = from; row < to; row++) {
      long difference = values[row] ^ ofNull;
      nulls[row] = difference == 0;
      values[row] &= (difference | -difference) >> 63;
    }
  }
}
