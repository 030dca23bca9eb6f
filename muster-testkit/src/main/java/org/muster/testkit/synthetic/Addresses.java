package org.muster.testkit.synthetic;

import org.muster.core.schema.IpAddress;

/**
 * Synthetic addresses, each held in one {@code long} so that a billion of them can be grouped
 * quickly. The longs sort as the addresses do, and every network is a run of them.
 *
 * <p>An IPv4 address is its 32 bits. An IPv6 address is a flag, 32 bits that name a /48 under
 * 2a00::/16, 8 bits that name a /64 in it, and 8 bits that name a host.
 */
public final class Addresses {
  private static final long VERSION_6 = 1L << 60;

  private Addresses() {}

  /** A host of the /24 or /48 that one roll names. A tenth of those networks are IPv6. */
  static long inNetwork(long networkRoll, long hostRoll) {
    return Dice.below(networkRoll, 10) == 0
        ? version6(networkRoll >>> 32, hostRoll)
        : version4(networkRoll >>> 32, hostRoll);
  }

  static long version4(long network, long host) {
    long firstOctet = 11L + Dice.below(network, 212);
    return firstOctet << 24 | (network & 0xFFFF) << 8 | (host & 0xFF);
  }

  static long version6(long network, long host) {
    return VERSION_6 | (network & 0xFFFFFFFFL) << 16 | (host & 0xFFFF);
  }

  static boolean isVersion6(long address) {
    return address >= VERSION_6;
  }

  public static IpAddress real(long address) {
    if (!isVersion6(address)) {
      return IpAddress.ipv4((int) address);
    }
    long high = 0x2a00L << 48 | (address & 0xFFFFFFFF0000L) | (address >>> 8 & 0xFF);
    return new IpAddress(6, high, (address & 0xFF) * 0x0100000000000001L);
  }

  public static String text(long address) {
    return real(address).toString();
  }
}
