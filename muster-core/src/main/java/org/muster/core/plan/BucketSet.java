package org.muster.core.plan;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import java.util.BitSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Some of the buckets that keys hash to. It is a Bloom filter with one hash function: it holds every
 * key whose bucket was put in it, and by chance a few others. A plan writes it as the numbers of the
 * buckets, with commas between them.
 */
public final class BucketSet {
  /** So a set takes at most 512 kB of memory. */
  public static final int MOST_BUCKETS = 1 << 22;

  private final BitSet members = new BitSet();

  private BucketSet() {}

  /** Throws {@link IllegalArgumentException} unless the text lists buckets that exist. */
  public static BucketSet parse(String text, int buckets) {
    BucketSet set = new BucketSet();
    numbersIn(text, buckets).forEach(set.members::set);
    return set;
  }

  /** The same check, in time that depends only on the length of the text. */
  public static void check(String text, int buckets) {
    numbersIn(text, buckets).forEach(_ -> {});
  }

  public static String text(IntStream members) {
    return members.sorted().distinct().mapToObj(Integer::toString).collect(Collectors.joining(","));
  }

  public boolean contains(int bucket) {
    return members.get(bucket);
  }

  private static IntStream numbersIn(String text, int buckets) {
    checkArgument(buckets > 0 && buckets <= MOST_BUCKETS, "too many or too few buckets");
    return Splitter.on(',')
        .omitEmptyStrings()
        .splitToStream(text)
        .mapToInt(
            digits -> {
              int number = Integer.parseInt(digits);
              checkArgument(number >= 0 && number < buckets, "no such bucket");
              return number;
            });
  }
}
