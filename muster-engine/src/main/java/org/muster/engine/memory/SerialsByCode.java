package org.muster.engine.memory;

import java.util.Arrays;
import org.muster.engine.kernels.Dictionaries;

/**
 * The serial number of each of an {@link AddressDictionary}'s codes. It is immutable. No scan reads
 * it, so new addresses wait in a short list, and the long one is seldom written again.
 */
final class SerialsByCode {
  /** The lists are merged once the short one has more than one address in so many. */
  private static final int SETTLED_PER_RECENT = 64;

  /** Those of all but the recent addresses, in the order of their codes. */
  private final int[] settled;

  /** They ascend. */
  private final int[] recentCodes;

  private final int[] recentSerials;

  SerialsByCode(int[] serialOfCode) {
    this(serialOfCode, new int[0], new int[0]);
  }

  private SerialsByCode(int[] settled, int[] recentCodes, int[] recentSerials) {
    this.settled = settled;
    this.recentCodes = recentCodes;
    this.recentSerials = recentSerials;
  }

  int size() {
    return settled.length + recentCodes.length;
  }

  int get(int code) {
    int found = Arrays.binarySearch(recentCodes, code);
    return found >= 0 ? recentSerials[found] : settled[code - ~found];
  }

  /** Turns a bit for each code into one for each serial number. */
  long[] moveBits(long[] ofCodes) {
    return Dictionaries.moveBits(ofCodes, settled, recentCodes, recentSerials);
  }

  /** With the next serial numbers, each of which goes before one of some ascending codes. */
  SerialsByCode inserting(int[] places) {
    int[][] recent = Dictionaries.insert(recentCodes, recentSerials, places, size());
    SerialsByCode larger = new SerialsByCode(settled, recent[0], recent[1]);
    return recent[0].length > settled.length / SETTLED_PER_RECENT
        ? new SerialsByCode(larger.toArray())
        : larger;
  }

  int[] toArray() {
    return Dictionaries.interleave(settled, recentCodes, recentSerials);
  }
}
