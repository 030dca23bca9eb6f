package org.muster.testkit.synthetic;

import org.muster.core.runtime.SplitMix;

/**
 * Randomness that can be addressed. A generator must be run from its start; here any row's draw is
 * a hash of where it is used.
 */
final class Dice {
  private Dice() {}

  static long roll(long key, long position) {
    return SplitMix.at(key, position);
  }

  /** A number from 0 up to {@code bound}, taken from the low half of a roll. */
  static int below(long roll, int bound) {
    return (int) (((roll & 0xFFFFFFFFL) * bound) >>> 32);
  }
}
