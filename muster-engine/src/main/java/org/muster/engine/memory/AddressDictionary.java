package org.muster.engine.memory;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.engine.kernels.Bucketing;
import org.muster.engine.kernels.CodeShift;
import org.muster.engine.kernels.Decoding;
import org.muster.engine.kernels.Dictionaries;
import org.muster.engine.kernels.KeyWords;
import org.muster.engine.kernels.Searches;
import org.muster.engine.kernels.SortedSets;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.NetworkSet;
import org.muster.engine.rows.ordering.Groups;
import org.muster.engine.rows.ordering.RowOrder;

/**
 * The distinct addresses of one column of a site's recent rows (dictionary encoding). It is
 * immutable, but that it learns which of them {@linkplain #recurring recur}.
 *
 * <p>An address's <em>code</em> is its place in the order in which rows are sent: IPv4 first, and
 * then by each half as a signed number. So codes can index an array, groups by code are in order
 * already, and a network is a range of codes. Queries see only codes.
 *
 * <p>Each new address changes the codes of all that follow it. Segments therefore store its
 * <em>serial number</em>, which is given as it arrives and keeps its meaning in the dictionaries
 * that grow out of this one.
 */
final class AddressDictionary {
  static final AddressDictionary EMPTY =
      new AddressDictionary(new int[0], new long[0], new long[0], new int[0], new long[0]);

  /** The family, the high half and the low half. */
  static final List<Field> FIELDS = List.of(Field.UTINYINT, Field.UBIGINT, Field.UBIGINT);

  /** A dictionary that has all of some addresses, and the serial number of each. */
  record Encoded(AddressDictionary dictionary, Vector serials) {}

  /**
   * Names a dictionary without holding on to it.
   *
   * @param lineage the same for those that have grown out of one another
   */
  record Version(Object lineage, int size) {}

  private record Hint(Expression buckets, Expression listed, int ipv4Bits, int ipv6Bits) {}

  private record Hinted(Hint hint, CodeSet codes) {}

  /** A bit for each of the first so many serial numbers. */
  @SuppressWarnings("ArrayRecordComponent")
  private record MarkedSerials(long[] bits, int count) {}

  private static final int MOST_MARKED_SETS = 4;

  /** Searching for a network costs about as much as testing so many addresses. */
  private static final int ADDRESSES_PER_SEARCH = 256;

  /** Testing an address out of its order costs about as much as testing so many in it. */
  private static final int ADDRESSES_PER_NEW_ONE = 8;

  /** Searching for a subnet's start costs about as much as walking past so many addresses. */
  private static final int STEPS_PER_SEARCH = 64;

  /** New addresses are decoded, to be tested, so many at a time. */
  private static final int MOST_DECODED = 1 << 16;

  private final Object lineage;

  /** Unsigned, by code. */
  private final int[] ipv4;

  // The halves of the IPv6 addresses, whose codes follow.
  private final long[] highs;
  private final long[] lows;

  private final SerialsByCode serialOfCode;
  private final int[] codeOfSerial;

  /**
   * A bit for each serial number that has been given to more than one row. Bits are only ever set,
   * and before the rows can be read, so readers need no lock.
   */
  private final long[] recurs;

  private final Cache<NetworkSet, CodeSet> marks = byNetworks();

  /**
   * The marks of the dictionaries that this one grew out of. A blocklist's set lasts for hours, so
   * each address is tested only once.
   */
  private final Cache<NetworkSet, MarkedSerials> inherited = byNetworks();

  /** A plan tests its hint in each of its scans. */
  private volatile @Nullable Hinted lastHinted;

  private AddressDictionary(
      int[] ipv4, long[] highs, long[] lows, int[] serialOfCode, long[] recurs) {
    this(
        new Object(),
        ipv4,
        highs,
        lows,
        new SerialsByCode(serialOfCode),
        Dictionaries.inverse(serialOfCode),
        recurs);
  }

  private AddressDictionary(
      Object lineage,
      int[] ipv4,
      long[] highs,
      long[] lows,
      SerialsByCode serialOfCode,
      int[] codeOfSerial,
      long[] recurs) {
    this.lineage = lineage;
    this.recurs = recurs;
    this.ipv4 = ipv4;
    this.highs = highs;
    this.lows = lows;
    this.serialOfCode = serialOfCode;
    this.codeOfSerial = codeOfSerial;
  }

  private static <T> Cache<NetworkSet, T> byNetworks() {
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .weakKeys()
        .maximumSize(MOST_MARKED_SETS)
        .build();
  }

  int size() {
    return codeOfSerial.length;
  }

  Version version() {
    return new Version(lineage, size());
  }

  /** What turns an earlier dictionary's codes into these, if this one has grown out of that. */
  Optional<CodeShift> shiftSince(Version earlier) {
    if (!earlier.lineage.equals(lineage) || earlier.size > size()) {
      return Optional.empty();
    }
    int[] places = Arrays.copyOfRange(codeOfSerial, earlier.size, size());
    Arrays.sort(places);
    for (int i = 0; i < places.length; i++) {
      places[i] -= i;
    }
    return Optional.of(new CodeShift(earlier.size, places));
  }

  /** The code after the last one whose address is in the same subnet as this code's. */
  int endOfSubnet(int code, int ipv4Bits, int ipv6Bits) {
    if (code < ipv4.length) {
      long last = (ipv4[code] & 0xffff_ffffL) | hostBits(Integer.SIZE + ipv4Bits);
      return countBefore(4, 0, last, true);
    }
    // The halves are in signed order, so one that is all host bits ends at the greatest long.
    long high = ipv6Bits == 0 ? Long.MAX_VALUE : highs[code - ipv4.length] | hostBits(ipv6Bits);
    long low =
        ipv6Bits <= Long.SIZE
            ? Long.MAX_VALUE
            : lows[code - ipv4.length] | hostBits(ipv6Bits - Long.SIZE);
    return countBefore(6, high, low, true);
  }

  /** The first code whose address is in the same subnet as this code's. */
  int startOfSubnet(int code, int ipv4Bits, int ipv6Bits) {
    if (code < ipv4.length) {
      return countBefore(
          4, 0, ipv4[code] & 0xffff_ffffL & ~hostBits(Integer.SIZE + ipv4Bits), false);
    }
    long high = ipv6Bits == 0 ? Long.MIN_VALUE : highs[code - ipv4.length] & ~hostBits(ipv6Bits);
    long low =
        ipv6Bits <= Long.SIZE
            ? Long.MIN_VALUE
            : lows[code - ipv4.length] & ~hostBits(ipv6Bits - Long.SIZE);
    return countBefore(6, high, low, false);
  }

  /** Writes the first code of each code's subnet, for a range that begins with such a code. */
  void firstsOfSubnets(int from, int to, int ipv4Bits, int ipv6Bits, int[] firsts) {
    int mask = (int) ~hostBits(Integer.SIZE + ipv4Bits);
    KeyWords.firstsOfRuns(ipv4, from, Math.min(to, ipv4.length), mask, firsts);
    long highMask = ~hostBits(ipv6Bits);
    long lowMask = ~hostBits(ipv6Bits - Long.SIZE);
    for (int wide = Math.max(0, from - ipv4.length), first = wide;
        wide < to - ipv4.length;
        wide++) {
      long difference =
          ((highs[wide] ^ highs[first]) & highMask) | ((lows[wide] ^ lows[first]) & lowMask);
      first = difference == 0 ? first : wide;
      firsts[ipv4.length + wide - from] = ipv4.length + first;
    }
  }

  /** As {@link KeyWords#firstsOfRuns(int[], int, long[], int, int, long[])}, for a few codes. */
  int firstsOfSubnets(Vector codes, int ipv4Bits, int ipv6Bits, int mostSteps, long[] firsts) {
    int mask = (int) ~hostBits(Integer.SIZE + ipv4Bits);
    int count = codes.size();
    int left = KeyWords.firstsOfRuns(ipv4, mask, codes.values(), count, mostSteps, firsts);
    if (left >= 0 && !Decoding.allBelow(firsts, count, ipv4.length)) {
      for (int row = 0; row < count && left >= 0; row++) {
        if (firsts[row] >= ipv4.length) {
          firsts[row] = startOfSubnet((int) firsts[row], ipv4Bits, ipv6Bits);
          left -= STEPS_PER_SEARCH;
        }
      }
    }
    return left;
  }

  private static long hostBits(int networkBits) {
    return networkBits <= 0 ? -1 : networkBits >= Long.SIZE ? 0 : -1L >>> networkBits;
  }

  long bytes() {
    return bytesOf(ipv4.length, highs.length);
  }

  /**
   * Each address has a code, a serial number, and two bytes for its bits in the sets that are kept.
   */
  private static long bytesOf(long narrow, long wide) {
    return Integer.BYTES * narrow
        + 2 * Long.BYTES * wide
        + (2 * Integer.BYTES + 2) * (narrow + wide);
  }

  /** The caller must not change the array. */
  int[] codesOfSerials() {
    return codeOfSerial;
  }

  /** Those of its addresses that are among some others, or in some networks. */
  CodeSet codesIn(Rows networks) {
    long[] first = new long[FIELDS.size()];
    long[] last = new long[first.length];
    BitSet codes = new BitSet();
    for (int row = 0; row < networks.size(); row++) {
      Band.endsOf(networks, row, first, last);
      codes.set(
          countBefore(first[0], first[1], first[2], false),
          countBefore(last[0], last[1], last[2], true));
    }
    return new CodeSet(codes, serialOfCode);
  }

  CodeSet codesIn(NetworkSet networks) {
    CodeSet found = marks.getIfPresent(networks);
    if (found == null) {
      MarkedSerials known = inherited.getIfPresent(networks);
      found =
          known != null && size() - known.count <= size() / ADDRESSES_PER_NEW_ONE
              ? markNew(networks, known)
              : networks
                  .asRows(size() / ADDRESSES_PER_SEARCH)
                  .map(this::codesIn)
                  .orElseGet(
                      () -> new CodeSet(networks.holdsEach(ipv4, highs, lows), serialOfCode));
      marks.put(networks, found);
    }
    return found;
  }

  private CodeSet markNew(NetworkSet networks, MarkedSerials known) {
    long[] bits = Arrays.copyOf(known.bits, Math.ceilDiv(size(), Long.SIZE));
    for (int from = known.count; from < size(); from += MOST_DECODED) {
      int count = Math.min(MOST_DECODED, size() - from);
      Vector codes = new Vector(Field.INTEGER);
      codes.append(Arrays.copyOfRange(codeOfSerial, from, from + count), count);
      Rows addresses = Rows.empty(FIELDS);
      for (int field = 0; field < FIELDS.size(); field++) {
        decode(field, codes, addresses.vector(field));
      }
      Dictionaries.setBits(networks.holds(addresses).values(), count, from, bits);
    }
    return new CodeSet(bits, codeOfSerial, serialOfCode);
  }

  /** The cache is for {@link AddressHashes}. */
  CodeSet codesIn(Call inBuckets, int ipv4Bits, int ipv6Bits, CountedCache hashes) {
    Hint hint = new Hint(inBuckets.getArguments(0), inBuckets.getArguments(1), ipv4Bits, ipv6Bits);
    Hinted last = lastHinted;
    if (last == null || !last.hint.equals(hint)) {
      BitSet codes =
          AddressHashes.codesIn(new Bucketing(inBuckets, ipv4Bits, ipv6Bits), this, hashes);
      last = new Hinted(hint, new CodeSet(codes, serialOfCode));
      lastHinted = last;
    }
    return last.codes;
  }

  /** Writes the hashes that a hint gives the addresses of some codes. */
  void hash(Bucketing hint, int[] codes, int count, long[] hashes) {
    hint.hash(ipv4, highs, lows, codes, count, hashes);
  }

  /** At least the addresses that are in more than one row. */
  CodeSet recurring() {
    return new CodeSet(recurs.clone(), codeOfSerial, serialOfCode);
  }

  CodeSet codesOfFamilies(List<Long> families) {
    BitSet codes = new BitSet();
    codes.set(0, ipv4.length, families.contains(4L));
    codes.set(ipv4.length, size(), families.contains(6L));
    return new CodeSet(codes, serialOfCode);
  }

  /** The number of addresses that come before this one or, past equals, not after it. */
  int countBefore(long family, long high, long low, boolean pastEquals) {
    if (family == 4) {
      return Searches.countLess(
          ipv4, Math.clamp(low, -1, 1L << Integer.SIZE) + (pastEquals ? 1 : 0));
    }
    return ipv4.length + Dictionaries.countBefore(highs, lows, high, low, pastEquals);
  }

  /** The same for an address of another dictionary. All come before that one's end. */
  int countBefore(AddressDictionary other, int otherCode) {
    int wide = otherCode - other.ipv4.length;
    if (wide < 0) {
      return countBefore(4, 0, other.ipv4[otherCode] & 0xffff_ffffL, false);
    }
    return wide < other.highs.length
        ? countBefore(6, other.highs[wide], other.lows[wide], false)
        : size();
  }

  /** The addresses of both. No segment has its serial numbers. */
  AddressDictionary union(AddressDictionary other) {
    int[] narrow = SortedSets.union(ipv4, other.ipv4);
    long[][] wide = Dictionaries.union(highs, lows, other.highs, other.lows);
    int[] same = Rows.numbers(0, narrow.length + wide[0].length);
    return new AddressDictionary(
        new Object(), narrow, wide[0], wide[1], new SerialsByCode(same), same, new long[0]);
  }

  /** For each code of another dictionary, that of the same address here, or -1. */
  int[] codesOf(AddressDictionary other) {
    int[] codes = new int[other.size()];
    SortedSets.findEach(other.ipv4, ipv4, codes);
    int[] wide = Dictionaries.findEach(other.highs, other.lows, highs, lows, ipv4.length);
    System.arraycopy(wide, 0, codes, other.ipv4.length, wide.length);
    return codes;
  }

  /** The code of the address in a row, or -1 if it is not here. */
  int codeOf(List<Vector> address, int row) {
    long family = address.get(0).value(row);
    long high = address.get(1).value(row);
    long low = address.get(2).value(row);
    return codeOf(countBefore(family, high, low, false), family, high, low);
  }

  /** The code of an address, given how many come before it, or -1 if it is not here. */
  private int codeOf(int code, long family, long high, long low) {
    return code < (family == 4 ? ipv4.length : size()) && compare(code, high, low) == 0 ? code : -1;
  }

  /** Compares the address of this code with another of its family. */
  private int compare(int code, long high, long low) {
    if (code < ipv4.length) {
      return Long.compare(ipv4[code] & 0xffff_ffffL, low);
    }
    int order = Long.compare(highs[code - ipv4.length], high);
    return order != 0 ? order : Long.compare(lows[code - ipv4.length], low);
  }

  /** Writes -1, 0 or 1 for the order that SQL gives the addresses of each pair of codes. */
  void compare(long[] ones, long[] others, int count, long[] orders) {
    Decoding.compare(ones, others, count, ipv4.length, highs, lows, orders);
  }

  /** Fills an empty vector with one field of the addresses that have these codes. */
  void decode(int field, Vector codes, Vector target) {
    int size = codes.size();
    long[] all = codes.values();
    if (field < 2 && (highs.length == 0 || Decoding.allBelow(all, size, ipv4.length))) {
      target.repeat(field == 0 ? 4 : 0, size);
      return;
    }
    target.grow(size);
    switch (field) {
      case 0 -> Decoding.families(all, size, ipv4.length, target.values());
      case 1 -> Decoding.highs(all, size, ipv4.length, highs, target.values());
      default -> Decoding.lows(all, size, ipv4, lows, target.values());
    }
  }

  /**
   * Finds the serial number of each address, none of which may be NULL, and gives new ones the
   * next. A new address takes a whole new dictionary, whose bytes {@code reserve} is told first.
   */
  Encoded encode(Rows addresses, LongConsumer reserve) {
    Groups groups = new RowOrder().group(addresses, Rows.numbers(0, FIELDS.size()));
    Rows distinct = groups.keysOf(addresses);
    int[] serialOfGroup = new int[distinct.size()];
    // For each new address: its group, and how many known addresses come before it.
    IntList newGroups = new IntArrayList();
    IntList gaps = new IntArrayList();
    int narrow = countIpv4(distinct);
    int[] before = new int[narrow];
    Dictionaries.countLess(ipv4, distinct.vector(2).values(), narrow, before);
    for (int group = 0; group < serialOfGroup.length; group++) {
      long family = distinct.vector(0).value(group);
      long high = distinct.vector(1).value(group);
      long low = distinct.vector(2).value(group);
      int code = group < narrow ? before[group] : countBefore(family, high, low, false);
      if (codeOf(code, family, high, low) >= 0) {
        serialOfGroup[group] = serialOfCode.get(code);
      } else {
        serialOfGroup[group] = size() + gaps.size();
        newGroups.add(group);
        gaps.add(code);
      }
    }
    Vector serials = new Vector(Field.INTEGER);
    serials.grow(addresses.size());
    long[] values = serials.values();
    int[] groupOfRow = groups.groupOfRow();
    for (int row = 0; row < groupOfRow.length; row++) {
      values[row] = serialOfGroup[groupOfRow[row]];
    }
    AddressDictionary all =
        gaps.isEmpty()
            ? this
            : inserting(
                distinct.pick(newGroups.toIntArray(), gaps.size()), gaps.toIntArray(), reserve);
    Dictionaries.markRecurring(values, groupOfRow.length, size(), gaps.size(), all.recurs);
    return new Encoded(all, serials);
  }

  /** The addresses must be in order. */
  private static int countIpv4(Rows addresses) {
    int count = 0;
    Vector families = addresses.vector(0);
    while (count < families.size() && families.value(count) == 4) {
      count++;
    }
    return count;
  }

  /** This dictionary with more addresses, each of which goes before the one of a code. */
  private AddressDictionary inserting(Rows added, int[] codes, LongConsumer reserve) {
    int narrow = countIpv4(added);
    reserve.accept(bytes() + bytesOf(narrow, codes.length - narrow));
    int[] wideGaps =
        Arrays.stream(codes, narrow, codes.length).map(code -> code - ipv4.length).toArray();
    int[] moreIpv4 = new int[ipv4.length + narrow];
    long[] moreHighs = new long[highs.length + wideGaps.length];
    long[] moreLows = new long[moreHighs.length];
    spread(ipv4, ipv4.length, Arrays.copyOf(codes, narrow), moreIpv4);
    spread(highs, highs.length, wideGaps, moreHighs);
    spread(lows, lows.length, wideGaps, moreLows);
    for (int i = 0; i < codes.length; i++) {
      int code = codes[i] + i;
      if (i < narrow) {
        moreIpv4[code] = (int) added.vector(2).value(i);
      } else {
        moreHighs[code - moreIpv4.length] = added.vector(1).value(i);
        moreLows[code - moreIpv4.length] = added.vector(2).value(i);
      }
    }
    AddressDictionary larger =
        new AddressDictionary(
            // All copies begin with the one that is empty.
            size() == 0 ? new Object() : lineage,
            moreIpv4,
            moreHighs,
            moreLows,
            serialOfCode.inserting(codes),
            new CodeShift(size(), codes).withNew(codeOfSerial),
            Arrays.copyOf(recurs, Math.ceilDiv(size() + codes.length, Long.SIZE)));
    larger.inherited.putAll(inherited.asMap());
    marks
        .asMap()
        .forEach(
            (networks, set) ->
                larger.inherited.put(networks, new MarkedSerials(set.bitsOfSerials(), size())));
    return larger;
  }

  /** Copies an array, and leaves a gap before each of the places. */
  private static void spread(Object known, int length, int[] places, Object target) {
    int from = 0;
    for (int gaps = 0; gaps <= places.length; gaps++) {
      int to = gaps < places.length ? places[gaps] : length;
      System.arraycopy(known, from, target, from + gaps, to - from);
      from = to;
    }
  }

  /**
   * A dictionary of only the addresses whose serial numbers are in use. Each gets its place in that
   * list, which the table has.
   */
  AddressDictionary keepingOnly(int[] used, int[] newSerials, LongConsumer reserve) {
    int narrow = 0;
    for (int serial : used) {
      narrow += codeOfSerial[serial] < ipv4.length ? 1 : 0;
    }
    reserve.accept(bytesOf(narrow, used.length - narrow) + (long) Integer.BYTES * size());
    int[] keptIpv4 = new int[narrow];
    long[] keptHighs = new long[used.length - narrow];
    long[] keptLows = new long[keptHighs.length];
    int[] keptSerials = new int[used.length];
    int[] serials = serialOfCode.toArray();
    for (int code = 0, count = 0; count < used.length; code++) {
      int serial = newSerials[serials[code]];
      if (serial == 0 && used[0] != serials[code]) {
        continue;
      }
      if (code < ipv4.length) {
        keptIpv4[count] = ipv4[code];
      } else {
        keptHighs[count - narrow] = highs[code - ipv4.length];
        keptLows[count - narrow] = lows[code - ipv4.length];
      }
      keptSerials[count++] = serial;
    }
    return new AddressDictionary(
        keptIpv4, keptHighs, keptLows, keptSerials, Dictionaries.pickBits(recurs, used));
  }
}
