package org.muster.core.plan;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** What peers agree on about plans that follow a hint, and so must prove their result. */
public final class Proofs {
  /** The failure of a query that has {@code Plan.counterexamples}. */
  public static final String FAILED = "the hint may have left out rows that the answer needs";

  /** The most buckets that a failure under a leased filter names. The asker is charged for them. */
  public static final int MOST_SUSPECTS = 16;

  private static final String IN_BUCKETS = FAILED + ", in buckets ";

  private static final Pattern WITH_SUSPECTS =
      Pattern.compile(
          Pattern.quote(IN_BUCKETS) + "(\\d{1,7}(,\\d{1,7}){0," + (MOST_SUSPECTS - 1) + "})");

  private Proofs() {}

  /** The failure, with the buckets that a leased filter should be amended by. */
  public static String failedFor(List<Integer> suspects) {
    return suspects.isEmpty()
        ? FAILED
        : suspects.stream().map(String::valueOf).collect(Collectors.joining(",", IN_BUCKETS, ""));
  }

  /** The buckets that a failure names. Empty if it does not begin as such a failure does. */
  public static List<Integer> suspectsIn(String failure) {
    Matcher matcher = WITH_SUSPECTS.matcher(failure);
    // At the asking peer, the name of the peer that reported it follows.
    return !matcher.lookingAt()
        ? List.of()
        : Splitter.on(',')
            .splitToStream(matcher.group(1))
            .map(Integer::parseInt)
            .filter(bucket -> bucket < FilterBitmap.BUCKETS)
            .toList();
  }
}
