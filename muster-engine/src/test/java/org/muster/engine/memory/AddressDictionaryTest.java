package org.muster.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.engine.kernels.Bucketing.ADDRESS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.plan.BucketSet;
import org.muster.core.plan.Call;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Type;
import org.muster.engine.kernels.Bucketing;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.rows.Rows;

class AddressDictionaryTest {
  @Test
  void aHintIsNeverTakenForTheOneBeforeIt() {
    AddressDictionary used = dictionary();
    List<Function<AddressDictionary, CodeSet>> hints =
        List.of(
            all -> all.codesIn(inBuckets(4, "1"), 32, 128, cacheOf(0)),
            all -> all.codesIn(inBuckets(4, "2"), 32, 128, cacheOf(0)),
            all -> all.codesIn(inBuckets(3, "2"), 32, 128, cacheOf(0)),
            all -> all.codesIn(inBuckets(3, "2"), 30, 128, cacheOf(0)),
            all -> all.codesIn(inBuckets(3, "2"), 30, 126, cacheOf(0)));
    for (Function<AddressDictionary, CodeSet> hint : hints) {
      assertThat(hint.apply(used).bits()).isEqualTo(hint.apply(dictionary()).bits());
    }
  }

  @Test
  void keptHashesFindWhatHashingEveryAddressDoesWhileTheDictionaryGrows() {
    Random random = new Random(1);
    CountedCache cache = cacheOf(1 << 20);
    for (int lineage = 0; lineage < 2; lineage++) {
      AddressDictionary dictionary = AddressDictionary.EMPTY;
      for (int count : new int[] {20_000, 10, 5_000}) {
        dictionary = dictionary.encode(anyAddresses(random, count), _ -> {}).dictionary();
        for (int buckets : new int[] {7, 1 << 16, 100_003, 1 << 18}) {
          Call test = inBuckets(buckets, BucketSet.text(random.ints(buckets / 5, 0, buckets)));
          for (Bucketing hint :
              List.of(new Bucketing(test, ADDRESS, ADDRESS), new Bucketing(test, 24, 48))) {
            BitSet expected = AddressHashes.codesIn(hint, dictionary, cacheOf(0));
            assertThat(expected.isEmpty()).isFalse();
            assertThat(AddressHashes.codesIn(hint, dictionary, cache)).isEqualTo(expected);
          }
        }
      }
    }
    assertThat(cache.spareRoom()).isLessThan(cache.limit() - 200_000);
  }

  @Test
  void earlierCodesAreShiftedOnlyWithinALineage() {
    Random random = new Random(1);
    Rows first = anyAddresses(random, 3_000);
    AddressDictionary earlier = AddressDictionary.EMPTY.encode(first, _ -> {}).dictionary();
    AddressDictionary later = earlier;
    for (int count : new int[] {1, 40, 9_000}) {
      later = later.encode(anyAddresses(random, count), _ -> {}).dictionary();
      long[] codes = LongStream.range(0, earlier.size()).toArray();
      later.shiftSince(earlier.version()).orElseThrow().apply(codes, codes.length);
      assertThat(codes).isEqualTo(IntStream.of(later.codesOf(earlier)).asLongStream().toArray());
    }
    AddressDictionary again = AddressDictionary.EMPTY.encode(first, _ -> {}).dictionary();
    assertThat(later.shiftSince(again.version())).isEmpty();
    assertThat(earlier.shiftSince(later.version())).isEmpty();
  }

  private static Rows anyAddresses(Random random, int count) {
    Rows addresses = Rows.empty(AddressDictionary.FIELDS);
    for (int row = 0; row < count; row++) {
      boolean isWide = random.nextInt(10) == 0;
      addresses.vector(0).repeat(isWide ? 6 : 4, 1);
      addresses.vector(1).repeat(isWide ? random.nextLong() : 0, 1);
      addresses.vector(2).repeat(isWide ? random.nextLong() : random.nextLong(1L << 32), 1);
    }
    return addresses;
  }

  private static CountedCache cacheOf(long bytes) {
    return new CountedCache(MemoryAccount.alone(bytes), Duration.ofHours(1));
  }

  @Test
  void batchesOfAnySizeKeepCodesSerialNumbersAndRecurrences() {
    Random random = new Random(1);
    AddressDictionary dictionary = AddressDictionary.EMPTY;
    TreeMap<Integer, Integer> serials = new TreeMap<>();
    Multiset<Integer> rows = HashMultiset.create();
    for (int batch = 0; batch < 150; batch++) {
      int spread = 1 << random.nextInt(2, 22);
      int least = random.nextInt(3) * (1 << 20);
      int count = batch % 50 == 0 ? 3000 : random.nextInt(1, 40);
      int[] lows = random.ints(count, least, least + spread).toArray();
      Rows addresses = Rows.empty(AddressDictionary.FIELDS);
      addresses.vector(0).repeat(4, count);
      addresses.vector(1).repeat(0, count);
      addresses.vector(2).append(lows, count);
      AddressDictionary.Encoded encoded = dictionary.encode(addresses, _ -> {});
      dictionary = encoded.dictionary();
      for (int row = 0; row < count; row++) {
        int serial = (int) encoded.serials().value(row);
        assertThat(serials.computeIfAbsent(lows[row], _ -> serial)).isEqualTo(serial);
        rows.add(lows[row]);
      }
      assertHolds(dictionary, serials, rows);
    }
    serials.keySet().removeIf(_ -> random.nextBoolean());
    int[] used = Ints.toArray(serials.values());
    int[] renumbered = new int[dictionary.size()];
    for (int place = 0; place < used.length; place++) {
      renumbered[used[place]] = place;
    }
    serials.replaceAll((_, serial) -> renumbered[serial]);
    assertHolds(dictionary.keepingOnly(used, renumbered, _ -> {}), serials, rows);
  }

  private static void assertHolds(
      AddressDictionary dictionary, SortedMap<Integer, Integer> serials, Multiset<Integer> rows) {
    int[] codes = new int[serials.size()];
    BitSet loneCodes = new BitSet();
    BitSet loneSerials = new BitSet();
    int code = 0;
    for (Map.Entry<Integer, Integer> address : serials.entrySet()) {
      loneCodes.set(code, rows.count(address.getKey()) == 1);
      loneSerials.set(address.getValue(), loneCodes.get(code));
      codes[address.getValue()] = code++;
    }
    CodeSet lone = dictionary.recurring().complement();
    assertThat(dictionary.codesOfSerials()).isEqualTo(codes);
    assertThat(BitSet.valueOf(lone.bits())).isEqualTo(loneCodes);
    assertThat(BitSet.valueOf(lone.bitsOfSerials())).isEqualTo(loneSerials);
  }

  private static AddressDictionary dictionary() {
    int count = 500;
    Rows addresses = Rows.empty(AddressDictionary.FIELDS);
    addresses.vector(0).repeat(4, count / 2);
    addresses.vector(0).repeat(6, count / 2);
    addresses.vector(1).repeat(0, count);
    addresses.vector(2).append(Rows.numbers(0, count), count);
    return AddressDictionary.EMPTY.encode(addresses, _ -> {}).dictionary();
  }

  private static Call inBuckets(int buckets, String listed) {
    return Call.newBuilder()
        .addArguments(
            Expressions.literal(Type.Kind.INTEGER, Literal.newBuilder().setInteger(buckets)))
        .addArguments(Expressions.text(listed))
        .build();
  }

  @Test
  void codesAreComparedAsSqlComparesTheirAddresses() {
    // In SQL's order, which is unsigned.
    long[][] ascending = {
      {4, 0, 1}, {4, 0, 1L << 31}, {6, 1, 1}, {6, 1, -1}, {6, -1, 1}, {6, -1, -1}
    };
    Rows addresses = Rows.empty(AddressDictionary.FIELDS);
    for (long[] address : ascending) {
      for (int field = 0; field < address.length; field++) {
        addresses.vector(field).repeat(address[field], 1);
      }
    }
    AddressDictionary dictionary = AddressDictionary.EMPTY.encode(addresses, _ -> {}).dictionary();
    long[] order = new long[1];
    for (int one = 0; one < ascending.length; one++) {
      for (int other = 0; other < ascending.length; other++) {
        dictionary.compare(
            new long[] {dictionary.codeOf(addresses.vectors(), one)},
            new long[] {dictionary.codeOf(addresses.vectors(), other)},
            1,
            order);
        assertThat(order[0]).isEqualTo(Integer.signum(one - other));
      }
    }
  }
}
