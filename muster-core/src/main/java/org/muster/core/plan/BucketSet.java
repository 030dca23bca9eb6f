package org.muster.core.plan;

import com.google.common.math.IntMath;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Some of the buckets that keys hash to. It is a Bloom filter with one hash function: it holds
 * every key whose bucket was put in it, and by chance a few others. A plan writes it as the numbers
 * of the buckets, with commas between them.
 */
public final class BucketSet {
  private static final int WORDS_PER_MEMBER = 2;
  private static final int LEAST_WORDS = 512;
  private static final int MOST_WORDS = 4_096;

  private final int[] members;

  /** The members' low bits. Most other buckets are ruled out here, without a search. */
  private final long[] marks;

  /** If no member has more bits than its mark, smaller buckets need no search either. */
  private final int exactBelow;

  private BucketSet(int[] members) {
    this.members = members;
    marks =
        new long
            [IntMath.ceilingPowerOfTwo(
                Math.clamp((long) WORDS_PER_MEMBER * members.length, LEAST_WORDS, MOST_WORDS))];
    exactBelow =
        members.length > 0
                && members[0] >= 0
                && members[members.length - 1] < Long.SIZE * marks.length
            ? Long.SIZE * marks.length
            : 0;
    for (int member : members) {
      marks[wordOf(member)] |= 1L << member;
    }
  }

  /** Throws {@link NumberFormatException} unless the text is such a list. */
  public static BucketSet parse(String text) {
    int[] members = new int[Math.ceilDiv(text.length(), 2)];
    int count = 0;
    for (int start = 0, end; start < text.length(); start = end + 1) {
      int comma = text.indexOf(',', start);
      end = comma < 0 ? text.length() : comma;
      if (end > start) {
        members[count++] = Integer.parseInt(text, start, end, 10);
      }
    }
    Arrays.sort(members, 0, count);
    return new BucketSet(Arrays.copyOf(members, count));
  }

  public static String text(IntStream members) {
    return members.sorted().distinct().mapToObj(Integer::toString).collect(Collectors.joining(","));
  }

  public void forEach(IntConsumer action) {
    for (int member : members) {
      action.accept(member);
    }
  }

  public boolean contains(int bucket) {
    return (marks[wordOf(bucket)] >>> bucket & 1) != 0
        && ((bucket >= 0 && bucket < exactBelow) || Arrays.binarySearch(members, bucket) >= 0);
  }

  private int wordOf(int bucket) {
    return bucket >>> 6 & (marks.length - 1);
  }
}
