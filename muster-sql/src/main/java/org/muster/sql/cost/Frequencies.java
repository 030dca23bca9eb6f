package org.muster.sql.cost;

/** How often each key occurs in a sample, and with what total weight. */
final class Frequencies {
  final int distinct;
  final int once;

  private final int twice;
  private final int size;

  // A hash table with open addressing. A slot is free while its count is zero.
  private final long[] keys;
  private final int[] counts;
  private final double[] totals;

  /** The keys must be hashes. */
  Frequencies(long[] hashes, double[] weights) {
    size = hashes.length;
    keys = new long[4 * Integer.highestOneBit(size)];
    counts = new int[keys.length];
    totals = new double[keys.length];
    for (int row = 0; row < size; row++) {
      int slot = slotOf(hashes[row]);
      keys[slot] = hashes[row];
      counts[slot]++;
      totals[slot] += weights[row];
    }
    int[] byCount = new int[4];
    for (int count : counts) {
      byCount[Math.min(count, 3)]++;
    }
    distinct = keys.length - byCount[0];
    once = byCount[1];
    twice = byCount[2];
  }

  int times(long key) {
    return counts[slotOf(key)];
  }

  double weight(long key) {
    return totals[slotOf(key)];
  }

  /**
   * How many distinct keys there are among this many rows. Chao's estimator takes the unseen keys
   * to be equally common, and so gives too few. A power law through the same counts takes the tail
   * to be endless, and so gives too many. This is the geometric mean of the two.
   */
  double extrapolate(double rows) {
    double growth = rows / size;
    if (growth <= 1) {
      return Math.max(Math.min(1, rows), distinct * Math.pow(growth, (double) once / distinct));
    }
    if (once == 0) {
      return distinct;
    }
    double decay = 2.0 * (twice + 0.5) / once;
    double chao = once / decay * -Math.expm1(-decay * (growth - 1));
    double exponent = Math.abs(1 - decay) < 1e-6 ? 1e-6 : 1 - decay;
    double powerLaw = once * Math.expm1(exponent * Math.log(growth)) / exponent;
    return distinct + Math.sqrt(chao * powerLaw);
  }

  private int slotOf(long key) {
    int slot = (int) key & (keys.length - 1);
    while (counts[slot] != 0 && keys[slot] != key) {
      slot = (slot + 1) & (keys.length - 1);
    }
    return slot;
  }
}
