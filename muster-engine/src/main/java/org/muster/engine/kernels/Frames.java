package org.muster.engine.kernels;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The loops of window functions. A <em>place</em> is a position in the sorted order, and {@code
 * order} gives the row at each. A span, such as a partition or a frame, is known for each place by
 * its first place and the one after its last. Results are written by row.
 */
public final class Frames {
  private Frames() {}

  /** Gives each place the span of its neighbours that are equal to it in all the lanes. */
  public static void spanEquals(long[][] lanes, int[] order, int size, int[] firsts, int[] ends) {
    Arrays.fill(firsts, 0, size, 0);
    for (long[] lane : lanes) {
      markChanges(lane, order, size, firsts);
    }
    for (int place = size - 1, end = size; place >= 0; place--) {
      ends[place] = end;
      end = firsts[place] == 0 ? end : place;
    }
    for (int place = 1; place < size; place++) {
      firsts[place] = Math.max(firsts[place], firsts[place - 1]);
    }
  }

  private static void markChanges(long[] lane, int[] order, int size, int[] marks) {
    long before = lane[order[0]];
    for (int place = 1; place < size; place++) {
      long value = lane[order[place]];
      long difference = value ^ before;
      marks[place] |= place & (int) ((difference | -difference) >> 63);
      before = value;
    }
  }

  /**
   * Offers each value to the best few of its group, which are kept with their least first. Replaces
   * the groups with the rows that are NULL or were among the best, and says how many those are.
   */
  public static int keepLeaders(
      int[] groups,
      int size,
      long[] values,
      boolean @Nullable [] nulls,
      long inversion,
      int few,
      long[] best) {
    int kept = 0;
    for (int row = 0; row < size; row++) {
      long value = values[row] ^ inversion;
      int place = groups[row] * few;
      if (nulls != null && nulls[row]) {
        groups[kept++] = row;
      } else if (value >= best[place]) {
        for (int last = place + few - 1; place < last && best[place + 1] < value; place++) {
          best[place] = best[place + 1];
        }
        best[place] = value;
        groups[kept++] = row;
      }
    }
    return kept;
  }

  /** The place so many after each, or the nearer end of its partition. */
  public static void shift(long distance, int[] firsts, int[] ends, int size, int[] edges) {
    for (int place = 0; place < size; place++) {
      edges[place] = (int) Math.max(firsts[place], Math.min(ends[place], place + distance));
    }
  }

  /** For each place, the first of its span whose key is at least its own plus a distance. */
  public static void reach(
      long[] keys, long distance, int[] order, int[] firsts, int[] ends, int size, int[] edges) {
    for (int place = 0, edge = 0; place < size; place++) {
      long least = keys[order[place]] + distance;
      edge = Math.max(edge, firsts[place]);
      while (edge < ends[place] && keys[order[edge]] < least) {
        edge++;
      }
      edges[place] = edge;
    }
  }

  /** Says whether no sum can have overflowed. The totals need room for one more than the size. */
  public static boolean sum(
      long[] values, int[] order, int[] firsts, int[] ends, int size, long[] totals, long[] sums) {
    long magnitudes = 0;
    long signs = 0;
    totals[0] = 0;
    for (int place = 0; place < size; place++) {
      long value = values[order[place]];
      totals[place + 1] = totals[place] + value;
      magnitudes += Math.abs(value);
      signs |= magnitudes;
    }
    for (int place = 0; place < size; place++) {
      sums[order[place]] = totals[Math.max(firsts[place], ends[place])] - totals[firsts[place]];
    }
    return signs >= 0;
  }

  /**
   * Picks the row of each frame that has the least rank, or else the row's own number plus the
   * size. Frames only move forwards, so a queue holds the places that may yet be the least.
   */
  public static void pickLeast(
      int[] ranks, int[] order, int[] firsts, int[] ends, int size, int[] picks) {
    int[] queue = new int[size];
    int head = 0;
    int tail = 0;
    for (int place = 0, next = 0; place < size; place++) {
      for (; next < ends[place]; next++) {
        while (tail > head && ranks[order[queue[tail - 1]]] > ranks[order[next]]) {
          tail--;
        }
        queue[tail++] = next;
      }
      while (head < tail && queue[head] < firsts[place]) {
        head++;
      }
      picks[order[place]] = head < tail ? order[queue[head]] : size + order[place];
    }
  }

  /** The same for the row so many places after each anchor, if that is within the span. */
  public static void pickAfter(
      int[] anchors, long distance, int[] order, int[] firsts, int[] ends, int size, int[] picks) {
    for (int place = 0; place < size; place++) {
      long wanted = anchors[place] + distance;
      int row = order[place];
      picks[row] =
          wanted >= firsts[place] && wanted < ends[place] ? order[(int) wanted] : size + row;
    }
  }
}
