package org.muster.engine.kernels;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MatchingTest {
  private static final long[] VALUES = {Long.MIN_VALUE, -5, -1, 0, 1, 2, 9, Long.MAX_VALUE};
  private static final int KEYS = 4;
  private static final int CANDIDATES = 50;

  private final Random random = new Random(1);

  @Test
  void aBandKeepsJustTheSubjectsWithinItsBoundsWhateverWasFoundBefore() {
    for (int round = 0; round < 400; round++) {
      int size = 1 + random.nextInt(40);
      int[] starts = random.ints(KEYS + 1, 0, size + 1).sorted().toArray();
      long[] subjects = values(size);
      for (int key = 0; key < KEYS; key++) {
        Arrays.sort(subjects, starts[key], starts[key + 1]);
      }
      int[] keys = random.ints(CANDIDATES, 0, KEYS).toArray();
      long[] lower = values(CANDIDATES);
      long[] upper = values(CANDIDATES);
      boolean isOpen = random.nextBoolean();

      Matching matches = new Matching(CANDIDATES);
      matches.takeAll(CANDIDATES);
      System.arraycopy(keys, 0, matches.numbers(), 0, CANDIDATES);
      matches.spanKeys(starts);
      matches.narrow(new long[][] {subjects}, new long[][] {lower}, true, isOpen);
      matches.narrow(new long[][] {subjects}, new long[][] {upper}, false, !isOpen);
      int[] rows = new int[CANDIDATES * size];
      int[] places = new int[rows.length];
      int pairs = matches.takePairs(IntStream.range(0, size).toArray(), size, rows, places);

      IntStream.Builder expected = IntStream.builder();
      int least = isOpen ? 1 : 0;
      for (int row = 0; row < CANDIDATES; row++) {
        for (int place = starts[keys[row]]; place < starts[keys[row] + 1]; place++) {
          if (Long.compare(subjects[place], lower[row]) >= least
              && Long.compare(upper[row], subjects[place]) >= least) {
            expected.add(row * size + place);
          }
        }
      }
      assertThat(IntStream.range(0, pairs).map(pair -> rows[pair] * size + places[pair]).toArray())
          .isEqualTo(expected.build().toArray());
    }
  }

  @Test
  void addressesOfEitherFamilyAreFoundInAnotherDictionary() {
    for (int round = 0; round < 400; round++) {
      int[] some = ranks();
      int[] others = ranks();
      int[] expected = Arrays.stream(some).map(rank -> Ints.indexOf(others, rank)).toArray();

      int[] places = new int[some.length];
      SortedSets.findEach(ipv4(some), ipv4(others), places);
      assertThat(places).isEqualTo(expected);
      assertThat(SortedSets.union(ipv4(some), ipv4(others)))
          .isEqualTo(ipv4(Arrays.stream(Ints.concat(some, others)).sorted().distinct().toArray()));
      assertThat(Dictionaries.findEach(highs(some), lows(some), highs(others), lows(others), 7))
          .isEqualTo(Arrays.stream(expected).map(place -> place < 0 ? -1 : 7 + place).toArray());
    }
  }

  private long[] values(int count) {
    return LongStream.generate(() -> VALUES[random.nextInt(VALUES.length)]).limit(count).toArray();
  }

  private int[] ranks() {
    return random
        .ints(random.nextInt(30), 0, VALUES.length * VALUES.length)
        .sorted()
        .distinct()
        .toArray();
  }

  private static int[] ipv4(int[] ranks) {
    return Arrays.stream(ranks).map(rank -> rank << 26).toArray();
  }

  private static long[] highs(int[] ranks) {
    return Arrays.stream(ranks).mapToLong(rank -> VALUES[rank / VALUES.length]).toArray();
  }

  private static long[] lows(int[] ranks) {
    return Arrays.stream(ranks).mapToLong(rank -> VALUES[rank % VALUES.length]).toArray();
  }
}
