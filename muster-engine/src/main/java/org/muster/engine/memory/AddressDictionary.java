package org.muster.engine.memory;

import org.muster.engine.rows.ordering.RowOrder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.ordering.Groups;

/**
 * The distinct addresses of one column of a site's recent rows, which store only each address's
 * <em>code</em> (dictionary encoding). A code takes two or four bytes, where an address would take
 * seventeen, and it can index an array.
 *
 * <p>A dictionary is immutable. Codes are given from zero as addresses arrive, so a code keeps its
 * meaning in the dictionaries that grow out of this one. An address's <em>rank</em> is its place in
 * the order in which rows are sent: IPv4 first, and then by each half as a signed number.
 */
final class AddressDictionary {
  static final AddressDictionary EMPTY =
      new AddressDictionary(new int[0], new long[0], new long[0], new int[0]);

  /** The family, the high half and the low half. */
  static final List<Field> FIELDS = List.of(Field.UTINYINT, Field.UBIGINT, Field.UBIGINT);

  /** A dictionary that has all of some addresses, and the code of each of them in it. */
  record Encoded(AddressDictionary dictionary, Vector codes) {}

  /** Unsigned, by rank. */
  private final int[] ipv4;

  // The halves of the IPv6 addresses, whose ranks follow.
  private final long[] highs;
  private final long[] lows;

  private final int[] codeOfRank;
  private final int[] rankOfCode;

  private AddressDictionary(int[] ipv4, long[] highs, long[] lows, int[] codeOfRank) {
    this.ipv4 = ipv4;
    this.highs = highs;
    this.lows = lows;
    this.codeOfRank = codeOfRank;
    int[] ranks = new int[codeOfRank.length];
    for (int rank = 0; rank < ranks.length; rank++) {
      ranks[codeOfRank[rank]] = rank;
    }
    rankOfCode = ranks;
  }

  int size() {
    return codeOfRank.length;
  }

  long bytes() {
    return Integer.BYTES * (ipv4.length + 2L * size()) + 2L * Long.BYTES * highs.length;
  }

  /** Every code, in the order of the addresses. The caller must not change the array. */
  int[] codesInOrder() {
    return codeOfRank;
  }

  /** The number of addresses that come before this one or, past equals, not after it. */
  int countBefore(long family, long high, long low, boolean pastEquals) {
    int from = family == 4 ? 0 : ipv4.length;
    int to = family == 4 ? ipv4.length : size();
    while (from < to) {
      int middle = (from + to) >>> 1;
      int order = compare(middle, high, low);
      if (order < 0 || (order == 0 && pastEquals)) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from;
  }

  /** The code of the address that has this code in another dictionary, or -1 if there is none. */
  int codeOf(AddressDictionary other, int otherCode) {
    int otherRank = other.rankOfCode[otherCode];
    int wide = otherRank - other.ipv4.length;
    long family = wide < 0 ? 4 : 6;
    long high = wide < 0 ? 0 : other.highs[wide];
    long low = wide < 0 ? other.ipv4[otherRank] & 0xffff_ffffL : other.lows[wide];
    return codeOf(countBefore(family, high, low, false), family, high, low);
  }

  /** The code of an address, given how many come before it, or -1 if it is not here. */
  private int codeOf(int rank, long family, long high, long low) {
    return rank < (family == 4 ? ipv4.length : size()) && compare(rank, high, low) == 0
        ? codeOfRank[rank]
        : -1;
  }

  /** Compares the address of this rank with another of its family. */
  private int compare(int rank, long high, long low) {
    if (rank < ipv4.length) {
      return Long.compare(ipv4[rank] & 0xffff_ffffL, low);
    }
    int order = Long.compare(highs[rank - ipv4.length], high);
    return order != 0 ? order : Long.compare(lows[rank - ipv4.length], low);
  }

  /** Replaces the codes in a vector, from a row on, with one of their addresses' fields. */
  void decode(int field, Vector vector, int firstRow) {
    long[] values = vector.values();
    int end = vector.size();
    int[] ranks = rankOfCode;
    int[] narrow = ipv4;
    long[] wide = field == 1 ? highs : lows;
    // In a loop without branches, the processor waits for many cache misses at once.
    for (int row = firstRow; row < end; row++) {
      values[row] = ranks[(int) values[row]];
    }
    if (field == 0) {
      for (int row = firstRow; row < end; row++) {
        values[row] = 6 + 2 * ((values[row] - narrow.length) >> 63);
      }
    } else if (field == 1) {
      for (int row = firstRow; row < end; row++) {
        int rank = (int) values[row];
        values[row] = rank < narrow.length ? 0 : wide[rank - narrow.length];
      }
    } else {
      for (int row = firstRow; row < end; row++) {
        int rank = (int) values[row];
        values[row] =
            rank < narrow.length ? narrow[rank] & 0xffff_ffffL : wide[rank - narrow.length];
      }
    }
  }

  /** Finds the code of each address, none of which may be NULL, and gives new ones the next. */
  Encoded encode(Rows addresses) {
    Groups groups = new RowOrder().group(addresses, Rows.numbers(0, FIELDS.size()));
    Rows distinct = groups.keysOf(addresses);
    int[] codeOfGroup = new int[distinct.size()];
    // For each new address: its group, and how many known addresses come before it.
    IntList newGroups = new IntArrayList();
    IntList gaps = new IntArrayList();
    for (int group = 0; group < codeOfGroup.length; group++) {
      long family = distinct.vector(0).value(group);
      long high = distinct.vector(1).value(group);
      long low = distinct.vector(2).value(group);
      int rank = countBefore(family, high, low, false);
      codeOfGroup[group] = codeOf(rank, family, high, low);
      if (codeOfGroup[group] < 0) {
        codeOfGroup[group] = size() + gaps.size();
        newGroups.add(group);
        gaps.add(rank);
      }
    }
    Vector codes = new Vector(Field.INTEGER);
    codes.grow(addresses.size());
    long[] values = codes.values();
    int[] groupOfRow = groups.groupOfRow();
    for (int row = 0; row < groupOfRow.length; row++) {
      values[row] = codeOfGroup[groupOfRow[row]];
    }
    return new Encoded(
        gaps.isEmpty()
            ? this
            : inserting(distinct.pick(newGroups.toIntArray(), gaps.size()), gaps.toIntArray()),
        codes);
  }

  /** This dictionary with more addresses, each of which goes before the one of a rank. */
  private AddressDictionary inserting(Rows added, int[] ranks) {
    int narrow = 0;
    while (narrow < ranks.length && added.vector(0).value(narrow) == 4) {
      narrow++;
    }
    int[] wideGaps =
        Arrays.stream(ranks, narrow, ranks.length).map(rank -> rank - ipv4.length).toArray();
    int[] moreIpv4 = new int[ipv4.length + narrow];
    long[] moreHighs = new long[highs.length + wideGaps.length];
    long[] moreLows = new long[moreHighs.length];
    int[] moreCodes = new int[size() + ranks.length];
    spread(ipv4, ipv4.length, Arrays.copyOf(ranks, narrow), moreIpv4);
    spread(highs, highs.length, wideGaps, moreHighs);
    spread(lows, lows.length, wideGaps, moreLows);
    spread(codeOfRank, size(), ranks, moreCodes);
    for (int i = 0; i < ranks.length; i++) {
      int rank = ranks[i] + i;
      moreCodes[rank] = size() + i;
      if (i < narrow) {
        moreIpv4[rank] = (int) added.vector(2).value(i);
      } else {
        moreHighs[rank - moreIpv4.length] = added.vector(1).value(i);
        moreLows[rank - moreIpv4.length] = added.vector(2).value(i);
      }
    }
    return new AddressDictionary(moreIpv4, moreHighs, moreLows, moreCodes);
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
   * A dictionary of only the addresses whose codes are in use. Its codes differ, so the result also
   * has the new code for each old one that is in use.
   */
  Encoded keepingOnly(boolean[] used) {
    int[] ranks = Arrays.stream(Rows.numbers(0, size())).filter(r -> used[codeOfRank[r]]).toArray();
    int[] narrow = Arrays.stream(ranks).filter(rank -> rank < ipv4.length).toArray();
    int[] wide =
        Arrays.stream(ranks, narrow.length, ranks.length).map(rank -> rank - ipv4.length).toArray();
    Vector codes = new Vector(Field.INTEGER);
    codes.grow(size());
    for (int code = 0; code < ranks.length; code++) {
      codes.values()[codeOfRank[ranks[code]]] = code;
    }
    return new Encoded(
        new AddressDictionary(
            Arrays.stream(narrow).map(rank -> ipv4[rank]).toArray(),
            Arrays.stream(wide).mapToLong(place -> highs[place]).toArray(),
            Arrays.stream(wide).mapToLong(place -> lows[place]).toArray(),
            Rows.numbers(0, ranks.length)),
        codes);
  }
}
