package org.muster.engine.kernels;

/** Moves a dictionary's codes, once a new one has gone before each of some ascending places. */
public final class CodeShift {
  /** Calls are counted towards compiling a loop far more often than its turns are. */
  private static final int CODES_AT_A_TIME = 4096;

  /** With fewer, many blocks have several places. With more, their table misses the cache. */
  private static final int BLOCKS_PER_PLACE = 4;

  private final int[] places;
  private final int bits;
  private final int[] blocks;

  /** The size is that of the dictionary before. */
  public CodeShift(int size, int[] places) {
    this.places = places;
    bits =
        31 - Integer.numberOfLeadingZeros(1 | size / Math.max(1, places.length) / BLOCKS_PER_PLACE);
    blocks = shiftsOfBlocks(places, bits, (size >>> bits) + 1);
  }

  /**
   * The moved codes, and then the new ones. Unlike making the {@link Dictionaries#inverse} again,
   * this reads and writes in order.
   */
  public int[] withNew(int[] codes) {
    int[] moved = new int[codes.length + places.length];
    for (int from = 0; from < codes.length; from += CODES_AT_A_TIME) {
      apply(codes, from, Math.min(codes.length, from + CODES_AT_A_TIME), moved);
    }
    for (int i = 0; i < places.length; i++) {
      moved[codes.length + i] = places[i] + i;
    }
    return moved;
  }

  /** Moves the first so many codes where they are. */
  public void apply(long[] codes, int count) {
    for (int i = 0; i < count; i++) {
      codes[i] = moved((int) codes[i]);
    }
  }

  private void apply(int[] codes, int from, int to, int[] moved) {
    for (int i = from; i < to; i++) {
      moved[i] = moved(codes[i]);
    }
  }

  private int moved(int code) {
    int block = blocks[code >>> bits];
    return code
        + (block >= 0
            ? (block + (code & ((1 << bits) - 1))) >>> bits
            : Dictionaries.upTo(code, places, ~block));
  }

  /**
   * For each block of codes, the number of places up to its first code, above so many bits. Adding
   * a code's own low bits carries into that just if the block's place is not after the code. The
   * few blocks with several places have the inverse of the number.
   */
  private static int[] shiftsOfBlocks(int[] places, int bits, int count) {
    int[] blocks = new int[count];
    int before = 0;
    for (int block = 0; block < count; block++) {
      int end = (block + 1) << bits;
      while (before < places.length && places[before] <= block << bits) {
        before++;
      }
      if (before == places.length || places[before] >= end) {
        blocks[block] = before << bits;
      } else if (before + 1 == places.length || places[before + 1] >= end) {
        blocks[block] = (before << bits) + end - places[before];
      } else {
        blocks[block] = ~before;
      }
    }
    return blocks;
  }
}
