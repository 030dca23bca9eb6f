package org.muster.core.runtime;

/**
 * The SplitMix64 hash, for numbers on which all peers must agree. The JDK does not promise that its
 * generators stay the same between releases, and Guava's hashers would allocate for every row.
 */
public final class SplitMix {
  public static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private SplitMix() {}

  /** The output at a position of the stream that the key names. The first position is 0. */
  public static long at(long key, long position) {
    long bits = key + (position + 1) * GOLDEN_RATIO;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
