package org.muster.engine.kernels;

/**
 * Loops that turn codes of addresses into one of their fields. The first codes are those of IPv4
 * addresses.
 */
public final class Decoding {
  private Decoding() {}

  /** Whether every code is less than the limit. */
  public static boolean allBelow(long[] codes, int count, long limit) {
    long signs = -1;
    for (int row = 0; row < count; row++) {
      signs &= codes[row] - limit;
    }
    return signs < 0;
  }

  public static void families(long[] codes, int count, int ipv4Count, long[] values) {
    for (int row = 0; row < count; row++) {
      values[row] = 6 + 2 * ((codes[row] - ipv4Count) >> 63);
    }
  }

  public static void highs(long[] codes, int count, int ipv4Count, long[] highs, long[] values) {
    for (int row = 0; row < count; row++) {
      int wide = (int) codes[row] - ipv4Count;
      int isWide = ~wide >> 31;
      values[row] = highs[wide & isWide] & isWide;
    }
  }

  public static void lows(long[] codes, int count, int[] ipv4, long[] lows, long[] values) {
    for (int row = 0; row < count; row++) {
      int code = (int) codes[row];
      values[row] = code < ipv4.length ? ipv4[code] & 0xffff_ffffL : lows[code - ipv4.length];
    }
  }

  /** Writes -1, 0 or 1 for the order that SQL gives the addresses of each pair of codes. */
  public static void compare(
      long[] ones,
      long[] others,
      int count,
      int ipv4Count,
      long[] highs,
      long[] lows,
      long[] orders) {
    for (int row = 0; row < count; row++) {
      int one = (int) ones[row] - ipv4Count;
      int other = (int) others[row] - ipv4Count;
      if ((one | other) < 0) {
        orders[row] = Integer.signum(one - other);
      } else if (highs[one] != highs[other]) {
        orders[row] = Integer.signum(Long.compareUnsigned(highs[one], highs[other]));
      } else {
        orders[row] = Integer.signum(Long.compareUnsigned(lows[one], lows[other]));
      }
    }
  }
}
