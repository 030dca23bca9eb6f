package org.muster.data.synthetic;

/**
 * Randomness that can be addressed. A generator must be run from its start; here any row's draw is
 * a hash of where it is used.
 */
final class Dice {
  private Dice() {}

  /** SplitMix64's output at a position of the stream that {@code key} names. */
  static long roll(long key, long position) {
    long bits = key + (position + 1) * 0x9E3779B97F4A7C15L;
    bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }

  /** A number from 0 up to {@code bound}, taken from the low half of a roll. */
  static int below(long roll, int bound) {
    return (int) (((roll & 0xFFFFFFFFL) * bound) >>> 32);
  }
}
