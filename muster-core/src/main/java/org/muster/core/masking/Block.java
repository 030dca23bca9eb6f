package org.muster.core.masking;

import com.google.common.hash.HashFunction;
import java.math.BigInteger;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;

/**
 * One of a site's own networks, and the equally large network that holds its hosts' pseudonyms.
 *
 * <p>The host bits are permuted by a Feistel network with a keyed round function. So two hosts
 * never share a pseudonym, a pseudonym can be turned back, and neighbours do not stay neighbours.
 */
record Block(IpNetwork own, IpNetwork shown, HashFunction roundFunction) {
  /** The number of Feistel rounds, which is that of the format-preserving cipher FF1. */
  private static final int ROUNDS = 10;

  IpAddress pseudonymOf(IpAddress host) {
    return move(host, own, shown, false);
  }

  IpAddress hostOf(IpAddress pseudonym) {
    return move(pseudonym, shown, own, true);
  }

  private IpAddress move(IpAddress address, IpNetwork from, IpNetwork to, boolean backwards) {
    int hostBits = own.address().width() - own.bits();
    int[] widths = {hostBits / 2, hostBits - hostBits / 2};
    BigInteger host = number(address).subtract(number(from.address()));
    long[] halves = {
      host.shiftRight(widths[1]).longValue(), lowest(host.longValue(), widths[1]),
    };
    for (int step = 0; step < ROUNDS; step++) {
      int round = backwards ? ROUNDS - 1 - step : step;
      int changed = round % 2;
      long noise =
          roundFunction.newHasher().putInt(round).putLong(halves[1 - changed]).hash().asLong();
      halves[changed] ^= lowest(noise, widths[changed]);
    }
    BigInteger moved =
        number(to.address())
            .add(BigInteger.valueOf(halves[0]).shiftLeft(widths[1]))
            .add(BigInteger.valueOf(halves[1]));
    return new IpAddress(
        to.address().family(), moved.shiftRight(Long.SIZE).longValue(), moved.longValue());
  }

  private static long lowest(long bits, int count) {
    return bits & ((1L << count) - 1);
  }

  private static BigInteger number(IpAddress address) {
    return new BigInteger(1, address.toBytes());
  }
}
