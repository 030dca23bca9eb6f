package org.muster.engine.kernels;

import java.util.Arrays;
import java.util.BitSet;
import org.muster.core.plan.BucketSet;
import org.muster.core.plan.Call;

/** Finds the addresses that hash, or whose subnets hash, to some listed buckets. */
public final class Bucketing {
  /** In place of a subnet's length: the key is the address itself. */
  public static final int ADDRESS = -1;

  private static final int ADDRESSES_AT_A_TIME = 1024;

  private final int buckets;
  private final BucketSet listed;

  /** Takes them from the first two arguments of an IN_BUCKETS. */
  public Bucketing(Call test) {
    buckets = (int) test.getArguments(0).getLiteral().getInteger();
    listed = BucketSet.parse(test.getArguments(1).getLiteral().getText());
  }

  /** Sets the place of each IPv4 address whose subnet is listed. */
  public void markIpv4(int[] addresses, int bits, BitSet places) {
    long mask = bits == ADDRESS ? -1 : Netmasks.leadingOnes(Integer.SIZE + bits);
    long start = Dealing.include(Dealing.include(0, 4), 0);
    // In loops of their own, the hashes are computed with vector instructions.
    long[] hashes = new long[Math.min(ADDRESSES_AT_A_TIME, addresses.length)];
    long[] lengths = new long[bits == ADDRESS ? 0 : hashes.length];
    Arrays.fill(lengths, bits);
    for (int from = 0; from < addresses.length; from += hashes.length) {
      int count = Math.min(hashes.length, addresses.length - from);
      begin(addresses, from, count, mask, start, hashes);
      Dealing.include(hashes, lengths, Math.min(count, lengths.length));
      Dealing.mix(hashes, count);
      Dealing.buckets(hashes, count, buckets, hashes);
      markListed(hashes, count, from, places);
    }
  }

  private static void begin(
      int[] addresses, int from, int count, long mask, long start, long[] hashes) {
    for (int i = 0; i < count; i++) {
      hashes[i] = Dealing.include(start, addresses[from + i] & 0xffff_ffffL & mask);
    }
  }

  private void markListed(long[] ofEach, int count, int first, BitSet places) {
    for (int i = 0; i < count; i++) {
      if (listed.contains((int) ofEach[i])) {
        places.set(first + i);
      }
    }
  }

  /** The same for IPv6 addresses, whose places begin at {@code first}. */
  public void markIpv6(long[] highs, long[] lows, int bits, int first, BitSet places) {
    long highMask = bits == ADDRESS ? -1 : Netmasks.leadingOnes(bits);
    long lowMask = bits == ADDRESS ? -1 : Netmasks.leadingOnes(bits - Long.SIZE);
    long start = Dealing.include(0, 6);
    for (int place = 0; place < highs.length; place++) {
      long ofHigh = Dealing.include(start, highs[place] & highMask);
      if (lists(Dealing.include(ofHigh, lows[place] & lowMask), bits)) {
        places.set(first + place);
      }
    }
  }

  private boolean lists(long ofAddress, int bits) {
    return lists(bits == ADDRESS ? ofAddress : Dealing.include(ofAddress, bits));
  }

  private boolean lists(long included) {
    return listed.contains(Dealing.partition(Dealing.mix(included), buckets));
  }
}
