package org.muster.sql.cost;

/**
 * How often each key occurs in a sample. A key is known by its <em>first</em>, the first row that
 * has it.
 */
final class Frequencies {
  final int distinct;
  final int once;

  private final int twice;
  private final int size;

  /** For each row. */
  final long[] hashes;

  final int[] firsts;

  /** For each first. */
  final int[] counts;

  /** A hash table with open addressing, of firsts plus one. */
  private final int[] slots;

  Frequencies(long[] hashes) {
    this.hashes = hashes;
    size = hashes.length;
    firsts = new int[size];
    counts = new int[size];
    slots = new int[4 * Integer.highestOneBit(size)];
    int[] reaching = new int[5];
    for (int row = 0; row < size; row++) {
      int slot = slotOf(hashes[row]);
      if (slots[slot] == 0) {
        slots[slot] = row + 1;
      }
      int first = slots[slot] - 1;
      firsts[row] = first;
      reaching[Math.min(++counts[first], 4)]++;
    }
    distinct = reaching[1];
    once = reaching[1] - reaching[2];
    twice = reaching[2] - reaching[3];
  }

  /** Returns -1 if no row has the key. */
  int firstOf(long hash) {
    return slots[slotOf(hash)] - 1;
  }

  /** Writes each row's share of its key, or a weight if it is the only one. Gives their sum. */
  double shareOut(double ofOnlyRow, double[] shares) {
    double total = 0;
    for (int row = 0; row < size; row++) {
      int times = counts[firsts[row]];
      shares[row] = times == 1 ? ofOnlyRow : 1.0 / times;
      total += shares[row];
    }
    return total;
  }

  /** For each first, the sum of its rows' weights. */
  double[] totals(double[] weights) {
    double[] totals = new double[size];
    for (int row = 0; row < size; row++) {
      totals[firsts[row]] += weights[row];
    }
    return totals;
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
    int slot = (int) key & (slots.length - 1);
    while (slots[slot] != 0 && hashes[slots[slot] - 1] != key) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }
}
