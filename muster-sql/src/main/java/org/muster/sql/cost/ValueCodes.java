package org.muster.sql.cost;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import org.muster.core.runtime.SplitMix;
import org.muster.core.schema.IpAddress;

/**
 * Writes each value of a sample as one long. Whole numbers and times stand for themselves, and
 * booleans are 0 and 1. A text is its hash. An address keeps enough of its leading bits to be cut
 * to a subnet.
 */
public final class ValueCodes {
  public static final long NULL = Long.MIN_VALUE;

  private static final long IPV6 = 1L << 62;
  private static final long LOCAL = 1L << 61;

  /** An IPv6 address is its first 40 bits, followed by a hash of the others. */
  private static final int IPV6_PREFIX_BITS = 40;

  private static final int IPV6_HASH_BITS = 20;

  private ValueCodes() {}

  public static long ofText(String text) {
    return Hashing.murmur3_32_fixed().hashString(text, StandardCharsets.UTF_8).padToLong();
  }

  /**
   * The code of an address.
   *
   * @param local whether it is one of the site's own hosts, which other sites do not see
   */
  public static long ofAddress(IpAddress address, boolean local) {
    long code =
        address.family() == 4
            ? address.low()
            : IPV6
                | address.high() >>> (64 - IPV6_PREFIX_BITS) << IPV6_HASH_BITS
                | combine(address.high(), address.low()) >>> (64 - IPV6_HASH_BITS);
    return local ? code | LOCAL : code;
  }

  static boolean isLocal(long address) {
    return address != NULL && (address & LOCAL) != 0;
  }

  static long withoutLocality(long address) {
    return address & ~LOCAL;
  }

  static long family(long address) {
    return (address & IPV6) == 0 ? 4 : 6;
  }

  static long subnet(long address, long ipv4Bits, long ipv6Bits) {
    long cleared;
    if (address == NULL) {
      return NULL;
    } else if (family(address) == 4) {
      cleared = 32 - ipv4Bits;
    } else {
      cleared = ipv6Bits > 64 ? 0 : IPV6_HASH_BITS + Math.max(0, IPV6_PREFIX_BITS - ipv6Bits);
    }
    return address & -1L << Math.clamp(cleared, 0, IPV6_HASH_BITS + IPV6_PREFIX_BITS);
  }

  /** A hash of two codes. */
  static long combine(long first, long second) {
    return SplitMix.at(first, second);
  }
}
