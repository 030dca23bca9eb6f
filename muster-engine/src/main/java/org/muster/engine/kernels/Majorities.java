package org.muster.engine.kernels;

/** Loops that find the rows with a value that most have. They read the first so many picks. */
public final class Majorities {
  private Majorities() {}

  /** The value that more than half of them have, if there is one (Boyer and Moore's vote). */
  public static long candidate(long[] values, int[] picks, int count) {
    long leader = 0;
    int lead = 0;
    for (int i = 0; i < count; i++) {
      long value = values[picks[i]];
      leader = lead == 0 ? value : leader;
      lead += value == leader ? 1 : -1;
    }
    return leader;
  }

  public static int count(long[] values, int[] picks, int count, long wanted) {
    int found = 0;
    for (int i = 0; i < count; i++) {
      found += values[picks[i]] == wanted ? 1 : 0;
    }
    return found;
  }

  /** Moves those with the value to the front, and counts them. */
  public static int keep(long[] values, int[] picks, int count, long wanted) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = picks[i];
      picks[kept] = row;
      kept += values[row] == wanted ? 1 : 0;
    }
    return kept;
  }

  /** The rows below the size that are not picked. The picks must ascend. */
  public static int[] others(int[] picks, int count, int size) {
    int[] others = new int[size - count];
    for (int row = 0, next = 0; row - next < others.length; row++) {
      others[row - next] = row;
      next += next < count && picks[next] == row ? 1 : 0;
    }
    return others;
  }
}
