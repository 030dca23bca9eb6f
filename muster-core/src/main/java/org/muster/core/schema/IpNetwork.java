package org.muster.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;

/** One network. As in PostgreSQL's {@code cidr}, no bit is set beyond the prefix. */
public record IpNetwork(IpAddress address, int bits) implements Comparable<IpNetwork> {
  public IpNetwork {
    checkArgument(
        address.mask(bits).equals(address),
        "'%s/%s' has bits set beyond its prefix",
        address,
        bits);
  }

  /** The network of this length that holds the address. */
  public static IpNetwork holding(IpAddress address, int bits) {
    return new IpNetwork(address.mask(bits), bits);
  }

  /**
   * Parses a network. An address without a prefix length is a network of one host. Throws {@link
   * IllegalArgumentException} for any other text.
   */
  public static IpNetwork parse(String text) {
    IpAddress address = addressOf(text);
    return new IpNetwork(address, bitsOf(text, address));
  }

  /** Like {@link #parse}, but takes 192.0.2.7/24 for 192.0.2.0/24, as firewalls do. */
  public static IpNetwork parseMasking(String text) {
    IpAddress address = addressOf(text);
    return holding(address, bitsOf(text, address));
  }

  public boolean contains(IpAddress candidate) {
    return candidate.family() == address.family() && candidate.mask(bits).equals(address);
  }

  @Override
  public int compareTo(IpNetwork other) {
    int byAddress = address.compareTo(other.address);
    return byAddress != 0 ? byAddress : Integer.compare(bits, other.bits);
  }

  @Override
  public String toString() {
    return address + "/" + bits;
  }

  private static IpAddress addressOf(String text) {
    int slash = text.indexOf('/');
    return IpAddress.parse(slash < 0 ? text : text.substring(0, slash));
  }

  private static int bitsOf(String text, IpAddress address) {
    int slash = text.indexOf('/');
    if (slash < 0) {
      return address.width();
    }
    Integer bits = Ints.tryParse(text.substring(slash + 1));
    if (bits == null || text.charAt(slash + 1) == '-' || bits > address.width()) {
      throw new IllegalArgumentException(ValueChecks.quote(text) + " is not a network");
    }
    return bits;
  }
}
