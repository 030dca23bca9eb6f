package org.muster.engine.kernels;

import java.util.Arrays;
import java.util.BitSet;
import org.muster.core.plan.BucketSet;
import org.muster.core.plan.Call;

/** Finds the addresses that hash, or whose subnets hash, to some listed buckets. */
public final class Bucketing {
  /** In place of a subnet's length: the key is the address itself. */
  public static final int ADDRESS = -1;

  private static final int LEADS = 1 << Character.SIZE;

  private final int buckets;
  private final BucketSet listed;
  private final int ipv4Bits;
  private final int ipv6Bits;

  /** Takes the buckets from the first two arguments of an IN_BUCKETS. */
  public Bucketing(Call test, int ipv4Bits, int ipv6Bits) {
    buckets = (int) test.getArguments(0).getLiteral().getInteger();
    listed = BucketSet.parse(test.getArguments(1).getLiteral().getText());
    this.ipv4Bits = ipv4Bits;
    this.ipv6Bits = ipv6Bits;
  }

  public int ipv4Bits() {
    return ipv4Bits;
  }

  public int ipv6Bits() {
    return ipv6Bits;
  }

  /** Writes the hashes of some codes of a dictionary, whose IPv4 addresses come first. */
  public void hash(int[] ipv4, long[] highs, long[] lows, int[] codes, int count, long[] hashes) {
    boolean isWhole = ipv4Bits == ADDRESS;
    long mask = isWhole ? -1 : Netmasks.leadingOnes(Integer.SIZE + ipv4Bits);
    long highMask = isWhole ? -1 : Netmasks.leadingOnes(ipv6Bits);
    long lowMask = isWhole ? -1 : Netmasks.leadingOnes(ipv6Bits - Long.SIZE);
    long ofIpv4 = Dealing.include(Dealing.include(0, 4), 0);
    long ofIpv6 = Dealing.include(0, 6);
    for (int i = 0; i < count; i++) {
      int code = codes[i];
      int wide = code - ipv4.length;
      long hash =
          wide < 0
              ? Dealing.include(ofIpv4, ipv4[code] & 0xffff_ffffL & mask)
              : Dealing.include(
                  Dealing.include(ofIpv6, highs[wide] & highMask), lows[wide] & lowMask);
      hashes[i] = isWhole ? hash : Dealing.include(hash, wide < 0 ? ipv4Bits : ipv6Bits);
    }
    // In a loop of its own, this is done with vector instructions.
    Dealing.mix(hashes, count);
  }

  /** Sets each code whose hash is in a listed bucket. */
  public void markListed(long[] hashes, int[] codes, int count, BitSet marks) {
    for (int i = 0; i < count; i++) {
      if (listed.contains(Dealing.partition(hashes[i], buckets))) {
        marks.set(codes[i]);
      }
    }
  }

  /** Writes each hash's <em>lead</em>, which is its first 16 bits, from a place on. */
  public static void takeLeads(long[] hashes, int count, char[] leads, int first) {
    for (int i = 0; i < count; i++) {
      leads[first + i] = (char) (hashes[i] >>> (Long.SIZE - Character.SIZE));
    }
  }

  /** A bit for each lead that a hash in a listed bucket can have. A bucket is a range of hashes. */
  public long[] possibleLeads() {
    BitSet possible = new BitSet(LEADS);
    listed.forEach(
        bucket -> {
          if (bucket >= 0 && bucket < buckets) {
            int end = (int) Math.ceilDiv((bucket + 1L) * LEADS, buckets);
            possible.set((int) ((long) bucket * LEADS / buckets), end);
          }
        });
    return Arrays.copyOf(possible.toLongArray(), LEADS / Long.SIZE);
  }
}
