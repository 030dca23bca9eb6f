package org.muster.synthetic;

import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;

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
    long firstOctet = 11 + Dice.below(network, 212);
    return firstOctet << 24 | (network & 0xFFFF) << 8 | (host & 0xFF);
  }

  static long version6(long network, long host) {
    return VERSION_6 | (network & 0xFFFFFFFFL) << 16 | (host & 0xFFFF);
  }

  public static boolean isVersion6(long address) {
    return address >= VERSION_6;
  }

  /** The upper 64 bits of the real address; 0 for IPv4. */
  public static long high(long address) {
    return isVersion6(address)
        ? 0x2a00L << 48 | (address & 0xFFFFFFFF0000L) | (address >>> 8 & 0xFF)
        : 0;
  }

  /** The lower 64 bits of the real address. */
  public static long low(long address) {
    return isVersion6(address) ? (address & 0xFF) * 0x0100000000000001L : address;
  }

  public static String text(long address) {
    if (!isVersion6(address)) {
      return InetAddresses.toAddrString(InetAddresses.fromInteger((int) address));
    }
    byte[] bytes = ByteBuffer.allocate(16).putLong(high(address)).putLong(low(address)).array();
    try {
      return InetAddresses.toAddrString(InetAddress.getByAddress(bytes));
    } catch (UnknownHostException impossible) {
      throw new AssertionError(impossible);
    }
  }
}
