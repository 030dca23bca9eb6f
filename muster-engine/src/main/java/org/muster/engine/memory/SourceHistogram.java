package org.muster.engine.memory;

import java.util.List;

/**
 * About how many rows of some segments each range of sources has. It is made from a sample of the
 * rows, since searching every segment for every trial of a range's end cost more than a scan did.
 */
final class SourceHistogram {
  private static final int BUCKET_BITS = 13;
  private static final int ROWS_PER_SAMPLE = 512;

  /** A code's bucket is the code without so many of its last bits. */
  private final int shift;

  /** For each bucket and one more, the samples in those before it. */
  private final int[] before;

  /** The table has the code of each serial number. */
  SourceHistogram(List<Segment> segments, int[] codes) {
    shift = Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(codes.length) - BUCKET_BITS);
    before = new int[(codes.length >> shift) + 2];
    int row = 0;
    for (Segment segment : segments) {
      for (; row < segment.size(); row += ROWS_PER_SAMPLE) {
        before[(codes[segment.sourceNear(row)] >> shift) + 1]++;
      }
      row -= segment.size();
    }
    for (int bucket = 1; bucket < before.length; bucket++) {
      before[bucket] += before[bucket - 1];
    }
  }

  /** A later code, up to which there are about so many rows, or as few more as can be told. */
  int endOfRange(int fromCode, long rows) {
    int end = (fromCode >> shift) + 1;
    long limit = before[end - 1] + rows / ROWS_PER_SAMPLE;
    while (end + 1 < before.length && before[end + 1] <= limit) {
      end++;
    }
    return end << shift;
  }
}
