package org.muster.engine.memory;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import org.muster.engine.kernels.Bucketing;
import org.muster.engine.kernels.Filters;
import org.muster.engine.kernels.KeyWords;
import org.muster.engine.kernels.Matching;

/**
 * The leading bits of each address's hash, by its serial number, so that a hint need hash only the
 * few addresses that may be in its buckets. They serve all the dictionaries of one lineage.
 * Thread-safe.
 */
final class AddressHashes {
  private static final int AT_A_TIME = 4096;

  /** Fewer are hashed again as quickly. */
  private static final int LEAST_ADDRESSES = 1 << 14;

  private record Name(Object lineage, int ipv4Bits, int ipv6Bits) {}

  private char[] leads = {};
  private int count;

  private AddressHashes() {}

  /** The codes of the addresses that are in the hint's buckets. */
  static BitSet codesIn(Bucketing hint, AddressDictionary dictionary, CountedCache cache) {
    int size = dictionary.size();
    int[] codeOfSerial = dictionary.codesOfSerials();
    long[] hashes = new long[Math.min(size, AT_A_TIME)];
    int[] codes = new int[hashes.length];
    BitSet listed = new BitSet(size);
    Name name = new Name(dictionary.version().lineage(), hint.ipv4Bits(), hint.ipv6Bits());
    boolean isWorthKeeping =
        size >= LEAST_ADDRESSES && (long) Character.BYTES * roomFor(size) <= cache.spareRoom();
    Optional<AddressHashes> known = cache.find(name, AddressHashes.class);
    char[] leads =
        known.isPresent() || isWorthKeeping
            ? known.orElseGet(AddressHashes::new).leadsOf(dictionary, hint, name, cache)
            : new char[0];
    long[] possible = leads.length == 0 ? new long[0] : hint.possibleLeads();
    for (int from = 0; from < size; from += AT_A_TIME) {
      int count = Math.min(size - from, AT_A_TIME);
      if (leads.length == 0) {
        KeyWords.number(from, count, codes);
      } else {
        count = Filters.selectMarked(leads, 0, possible, from, from + count, codes);
        Matching.pick(codeOfSerial, codes, count, codes);
      }
      dictionary.hash(hint, codes, count, hashes);
      hint.markListed(hashes, codes, count, listed);
    }
    return listed;
  }

  private static int roomFor(int size) {
    return size + size / 16;
  }

  /** Those of at least the dictionary's addresses. Only later places of the array ever change. */
  private synchronized char[] leadsOf(
      AddressDictionary dictionary, Bucketing hint, Name name, CountedCache cache) {
    int size = dictionary.size();
    if (leads.length < size) {
      leads = Arrays.copyOf(leads, roomFor(size));
      cache.keep(name, this, (long) Character.BYTES * leads.length);
    }
    long[] hashes = new long[Math.clamp(size - count, 0, AT_A_TIME)];
    int[] codes = new int[hashes.length];
    while (count < size) {
      int more = Math.min(size - count, AT_A_TIME);
      System.arraycopy(dictionary.codesOfSerials(), count, codes, 0, more);
      dictionary.hash(hint, codes, more, hashes);
      Bucketing.takeLeads(hashes, more, leads, count);
      count += more;
    }
    return leads;
  }
}
