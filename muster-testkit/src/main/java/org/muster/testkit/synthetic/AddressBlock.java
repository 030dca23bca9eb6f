package org.muster.testkit.synthetic;

import org.muster.core.schema.IpNetwork;

/** A network of synthetic {@link Addresses}: the run from {@code first} to {@link #last}. */
public record AddressBlock(long first, int bits) {
  /** The network around an address. For IPv6, the length must be 128, 64, or from 16 to 48. */
  public static AddressBlock around(long address, int version4Bits, int version6Bits) {
    int bits = Addresses.isVersion6(address) ? version6Bits : version4Bits;
    return new AddressBlock(address & ~hostMask(address, bits), bits);
  }

  public long last() {
    return first | hostMask(first, bits);
  }

  public IpNetwork real() {
    return new IpNetwork(Addresses.real(first), bits);
  }

  public String text() {
    return Addresses.text(first) + "/" + bits;
  }

  private static long hostMask(long address, int bits) {
    if (!Addresses.isVersion6(address)) {
      return (1L << (32 - bits)) - 1;
    }
    return switch (bits) {
      case 128 -> 0;
      case 64 -> 0xFF;
      default -> (1L << (64 - bits)) - 1;
    };
  }
}
