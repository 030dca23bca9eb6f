package org.muster.engine.kernels;

/** The loops of a sketch, which adds each row's weight to the bucket that its key hashes to. */
public final class Sketching {
  /** A bucket that reaches this weight stays there, and so is heavy by any threshold. */
  public static final long UNBOUNDED = 1L << 61;

  private static final int GOLDEN_RATIO = 0x9e3779b9;

  private Sketching() {}

  /** Takes one more field into each row's hash, whose leading bits are its bucket. */
  public static void include(long[] values, int[] hashes) {
    for (int row = 0; row < hashes.length; row++) {
      long value = values[row];
      hashes[row] =
          (Integer.rotateLeft(hashes[row], 15) + (int) (value ^ (value >>> 32))) * GOLDEN_RATIO;
    }
  }

  public static void count(int[] hashes, int shift, long[] weights) {
    for (int hash : hashes) {
      weights[hash >>> shift]++;
    }
  }

  /** A negative number would lower the bound on the other groups in its bucket, so it weighs 0. */
  public static void add(int[] hashes, int shift, long[] values, long[] weights) {
    for (int row = 0; row < hashes.length; row++) {
      int bucket = hashes[row] >>> shift;
      long weight = Math.min(UNBOUNDED, Math.max(0, values[row]));
      weights[bucket] = Math.min(UNBOUNDED, weights[bucket] + weight);
    }
  }

  public static void unbound(int[] hashes, int shift, boolean[] marks, long[] weights) {
    for (int row = 0; row < hashes.length; row++) {
      if (marks[row]) {
        weights[hashes[row] >>> shift] = UNBOUNDED;
      }
    }
  }

  /** Counts up to the greatest byte, which stands for any more. */
  public static void count(int[] hashes, int shift, byte[] counts) {
    for (int hash : hashes) {
      int count = counts[hash >>> shift] + 1;
      counts[hash >>> shift] = (byte) (count - (count >>> 7));
    }
  }

  public static byte[] markAtLeast(long[] weights, long least) {
    byte[] marks = new byte[weights.length];
    for (int bucket = 0; bucket < marks.length; bucket++) {
      marks[bucket] = (byte) (weights[bucket] >= least ? 1 : 0);
    }
    return marks;
  }

  /** Writes the places of the hashes whose buckets have at least a weight, and counts them. */
  public static int keep(int[] hashes, int shift, byte[] weights, int least, int[] kept) {
    int count = 0;
    for (int place = 0; place < hashes.length; place++) {
      kept[count] = place;
      count += (least - 1 - weights[hashes[place] >>> shift]) >>> 31;
    }
    return count;
  }

  public static void shift(int[] places, int count, int distance) {
    for (int i = 0; i < count; i++) {
      places[i] += distance;
    }
  }
}
