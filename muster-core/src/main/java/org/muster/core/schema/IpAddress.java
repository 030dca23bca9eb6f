package org.muster.core.schema;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ComparisonChain;
import com.google.common.net.InetAddresses;
import com.google.common.primitives.Ints;
import com.google.common.primitives.UnsignedLongs;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * One IPv4 or IPv6 address. Unlike {@link java.net.InetAddress}, it keeps an IPv4 address apart
 * from its IPv6-mapped form.
 *
 * @param family 4 or 6
 * @param high the first 64 bits of an IPv6 address, unsigned; zero for IPv4
 * @param low the last 64 bits, or the 32 bits of an IPv4 address
 */
public record IpAddress(int family, long high, long low) implements Comparable<IpAddress> {
  private static final long MAPPED_PREFIX = 0xffffL << 32;
  private static final CharMatcher ALPHABET =
      CharMatcher.anyOf("0123456789abcdefABCDEF.:").precomputed();

  public IpAddress {
    checkArgument(family == 6 || (family == 4 && high == 0 && low >>> 32 == 0), "not an address");
  }

  public static IpAddress ipv4(int bits) {
    return new IpAddress(4, 0, Integer.toUnsignedLong(bits));
  }

  public static IpAddress ipv6(long high, long low) {
    return new IpAddress(6, high, low);
  }

  /** Makes an address from 4 or 16 bytes in network order. */
  public static IpAddress of(byte[] bytes) {
    checkArgument(bytes.length == 4 || bytes.length == 16, "an address has 4 or 16 bytes");
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return bytes.length == 4 ? ipv4(buffer.getInt()) : ipv6(buffer.getLong(), buffer.getLong());
  }

  /**
   * Parses a literal address, and never asks a name server. Throws {@link IllegalArgumentException}
   * for any other text.
   */
  public static IpAddress parse(String text) {
    long bits = dottedQuad(text);
    if (bits >= 0) {
      return ipv4((int) bits);
    }
    IpAddress address;
    try {
      // Guava alone would also take zone names and the digits of other scripts.
      checkArgument(ALPHABET.matchesAllOf(text));
      address = of(InetAddresses.forString(text).getAddress());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(ValueChecks.quote(text) + " is not an IP address", e);
    }
    boolean unmappedByJava = address.family == 4 && text.indexOf(':') >= 0;
    return unmappedByJava ? ipv6(0, MAPPED_PREFIX | address.low) : address;
  }

  /**
   * Returns the bits of an IPv4 address, or -1 for any other text. The general parser took a ninth
   * of the time that a batch of CSV needs.
   */
  private static long dottedQuad(String text) {
    long bits = 0;
    int dots = 0;
    int octet = -1;
    for (byte next : text.getBytes(ISO_8859_1)) {
      if (next == '.' && octet >= 0) {
        bits = bits << 8 | octet;
        octet = -1;
        dots++;
      } else if (next >= '0' && next <= '9' && octet != 0) {
        octet = (octet < 0 ? 0 : 10 * octet) + next - '0';
      } else {
        return -1;
      }
      if (octet > 255) {
        return -1;
      }
    }
    return dots == 3 && octet >= 0 ? bits << 8 | octet : -1;
  }

  /** Returns the number of bits in the address: 32 or 128. */
  public int width() {
    return family == 4 ? 32 : 128;
  }

  /** Keeps this many leading bits, and clears the rest. */
  public IpAddress mask(int bits) {
    checkArgument(bits >= 0 && bits <= width(), "a prefix has 0 to %s bits", width());
    int cleared = width() - bits;
    return new IpAddress(family, clearLast(high, cleared - 64), clearLast(low, cleared));
  }

  public byte[] toBytes() {
    return family == 4
        ? Ints.toByteArray((int) low)
        : ByteBuffer.allocate(16).putLong(high).putLong(low).array();
  }

  /** Compares two addresses. IPv4 sorts before IPv6. */
  @Override
  public int compareTo(IpAddress other) {
    return ComparisonChain.start()
        .compare(family, other.family)
        .compare(UnsignedLongs.compare(high, other.high), 0)
        .compare(UnsignedLongs.compare(low, other.low), 0)
        .result();
  }

  /**
   * Prints the address as RFC 5952 says, with a dotted IPv4 tail in the two cases where PostgreSQL
   * prints one.
   */
  @Override
  public String toString() {
    if (family == 4) {
      return dottedTail();
    }
    if (isMapped()) {
      return "::ffff:" + dottedTail();
    }
    if (high == 0 && low >>> 32 == 0 && low >>> 16 != 0) {
      return "::" + dottedTail();
    }
    return InetAddresses.toAddrString(
        InetAddresses.fromIPv6BigInteger(new BigInteger(1, toBytes())));
  }

  /** The IPv6-mapped form of an IPv4 address, or the reverse. */
  public Optional<IpAddress> otherForm() {
    if (family == 4) {
      return Optional.of(ipv6(0, MAPPED_PREFIX | low));
    }
    return isMapped() ? Optional.of(ipv4((int) low)) : Optional.empty();
  }

  private boolean isMapped() {
    return high == 0 && low >>> 32 == 0xffff;
  }

  private String dottedTail() {
    return (low >>> 24 & 255)
        + "."
        + (low >>> 16 & 255)
        + "."
        + (low >>> 8 & 255)
        + "."
        + (low & 255);
  }

  private static long clearLast(long word, int bits) {
    return bits >= 64 ? 0 : word & (-1L << Math.max(bits, 0));
  }
}
