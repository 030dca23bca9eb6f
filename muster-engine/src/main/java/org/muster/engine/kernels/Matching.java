package org.muster.engine.kernels;

import java.util.Arrays;

/**
 * The matches of one page of a join's probing rows. Each <em>candidate</em> is a row that may have
 * some, and they are a range of places in the order of the built side.
 */
public final class Matching {
  private final int[] rows;
  private final int[] from;
  private final int[] to;
  private int count;
  private int next;

  public Matching(int mostRows) {
    rows = new int[mostRows];
    from = new int[mostRows];
    to = new int[mostRows];
  }

  /** The candidates' places in the page. */
  public int[] rows() {
    return rows;
  }

  public int count() {
    return count;
  }

  /** Room for the number of each candidate's key, which is negative if there is no such key. */
  public int[] numbers() {
    return from;
  }

  public void takeAll(int size) {
    int[] places = rows;
    for (int row = 0; row < size; row++) {
      places[row] = row;
    }
    count = size;
  }

  /** Takes the rows whose codes have a number. The table holds that plus one. */
  public void takeNumbered(long[] codes, int size, int firstCode, int[] numberOfCode) {
    int[] places = rows;
    int[] numbers = from;
    int found = 0;
    for (int row = 0; row < size; row++) {
      int number = numberOfCode[(int) codes[row] - firstCode];
      places[found] = row;
      numbers[found] = number - 1;
      found += -number >>> 31;
    }
    count = found;
  }

  public void dropUnnumbered() {
    int[] places = rows;
    int[] numbers = from;
    int found = 0;
    for (int i = 0, size = count; i < size; i++) {
      int number = numbers[i];
      places[found] = places[i];
      numbers[found] = number;
      found += ~number >>> 31;
    }
    count = found;
  }

  /** Gives each candidate all the places of its key. */
  public void spanKeys(int[] starts) {
    int[] firsts = from;
    int[] ends = to;
    for (int i = 0, size = count; i < size; i++) {
      int number = firsts[i];
      firsts[i] = starts[number];
      ends[i] = starts[number + 1];
    }
    next = 0;
  }

  /**
   * Moves one end of each range to the first place whose subject is not less than the candidate's
   * bound or, past equals, is greater. Both may have several fields.
   */
  public void narrow(long[][] subjects, long[][] bounds, boolean isLower, boolean pastEquals) {
    int[] moved = isLower ? from : to;
    int last = subjects.length - 1;
    if (last == 0) {
      narrow(subjects[0], bounds[0], pastEquals, moved);
      return;
    }
    for (int i = 0, size = count; i < size; i++) {
      int low = from[i];
      int high = to[i];
      // Most networks hold no address, so the upper end is first sought at the lower.
      for (int middle = isLower ? (low + high) >>> 1 : low;
          low < high;
          middle = (low + high) >>> 1) {
        int field = 0;
        while (field < last && subjects[field][middle] == bounds[field][i]) {
          field++;
        }
        long subject = subjects[field][middle];
        long bound = bounds[field][i];
        if (subject < bound || (pastEquals && subject == bound)) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      moved[i] = low;
    }
  }

  /** Rows often come in order, so the place that was found last is tried first. */
  private void narrow(long[] subjects, long[] bounds, boolean pastEquals, int[] moved) {
    // A subject is at most its bound unless, with all their bits inverted, it is less.
    long inversion = pastEquals ? -1 : 0;
    for (int i = 0, place = 0, size = count; i < size; i++) {
      long bound = bounds[i];
      place = Math.min(Math.max(place, from[i]), to[i]);
      int length = 0;
      if (place < to[i] && passes(subjects[place], bound, inversion) != 0) {
        length = to[i] - ++place;
      } else if (place > from[i] && passes(subjects[place - 1], bound, inversion) == 0) {
        length = place - 1 - from[i];
        place = from[i];
      }
      for (; length > 0; length >>>= 1) {
        int half = length >>> 1;
        place += (length - half) & passes(subjects[place + half], bound, inversion);
      }
      moved[i] = place;
    }
  }

  /** All ones if a search goes past this subject, and otherwise zero. */
  private static int passes(long subject, long bound, long inversion) {
    return (int) (-Calculations.isLess(subject ^ inversion, bound ^ inversion) ^ inversion);
  }

  /** Leaves the marked candidates no further matches. Says whether any other has some left. */
  public boolean close(boolean[] marks) {
    boolean anyLeft = false;
    for (int i = 0, size = count; i < size; i++) {
      to[i] = marks[i] ? from[i] : to[i];
      anyLeft |= from[i] < to[i];
    }
    next = 0;
    return anyLeft;
  }

  /** Marks the candidates that have any match. */
  public void markMatched(boolean[] marks) {
    for (int i = 0, size = count; i < size; i++) {
      marks[i] = from[i] < to[i];
    }
  }

  /**
   * Takes the next pairs out of the ranges, until the arrays are full, and says how many they are.
   * It goes on to the next candidate once it has taken {@code mostOfEach} at a time from one.
   */
  public int takePairs(int[] order, int mostOfEach, int[] candidates, int[] builtRows) {
    int[] firsts = from;
    int[] ends = to;
    int pairs = 0;
    int candidate = next;
    while (candidate < count && pairs < candidates.length) {
      int first = firsts[candidate];
      int wanted = Math.min(ends[candidate] - first, mostOfEach);
      if (wanted <= 1) {
        // Most rows have one match or none, and no processor could guess which.
        candidates[pairs] = candidate;
        builtRows[pairs] = order[Math.min(first, order.length - 1)];
        pairs += wanted;
        firsts[candidate++] = first + wanted;
        continue;
      }
      int taken = Math.min(wanted, candidates.length - pairs);
      for (int i = 0; i < taken; i++) {
        candidates[pairs + i] = candidate;
        builtRows[pairs + i] = order[first + i];
      }
      pairs += taken;
      firsts[candidate] = first + taken;
      candidate += taken == wanted ? 1 : 0;
    }
    next = candidate;
    return pairs;
  }

  /** Notes the end of each range at its start, unless a further one is noted there. */
  public void cover(int[] ends) {
    for (int i = 0, size = count; i < size; i++) {
      ends[from[i]] = Math.max(ends[from[i]], to[i]);
    }
  }

  /** Marks the rows at all the places that have been covered. */
  public static void markCovered(int[] ends, int[] order, boolean[] marks) {
    for (int place = 0, end = 0; place < ends.length - 1; place++) {
      end = Math.max(end, ends[place]);
      marks[order[place]] |= place < end;
    }
  }

  /** Writes the rows whose codes are from one to just before another, and counts them. */
  public static int selectBetween(
      long[] codes, int size, int fromCode, int toCode, int[] selected) {
    int found = 0;
    for (int row = 0; row < size; row++) {
      int code = (int) codes[row];
      selected[found] = row;
      found += (~(code - fromCode) & (code - toCode)) >>> 31;
    }
    return found;
  }

  /** Counts each value at its own place plus the offset. */
  public static void countEach(long[] values, int size, int offset, int[] counts) {
    for (int row = 0; row < size; row++) {
      counts[(int) values[row] + offset]++;
    }
  }

  /** Marks the row of each pair that is named. */
  public static void mark(int[] rowOfPair, int[] pairs, int count, boolean[] marks) {
    for (int i = 0; i < count; i++) {
      marks[rowOfPair[pairs[i]]] = true;
    }
  }

  /** Writes the row of each pair that is named. */
  public static void pick(int[] rowOfPair, int[] pairs, int count, int[] picks) {
    for (int i = 0; i < count; i++) {
      picks[i] = rowOfPair[pairs[i]];
    }
  }

  /** Writes the rows whose mark is as wanted, and says how many they are. */
  public static int select(boolean[] marks, boolean wanted, int size, int[] selected) {
    int found = 0;
    for (int row = 0; row < size; row++) {
      selected[found] = row;
      found += marks[row] == wanted ? 1 : 0;
    }
    return found;
  }

  /**
   * Writes the number of each code, and gives new codes the next ones. A negative code has none.
   * Returns how many numbers there then are.
   */
  public static int number(
      long[] codes, int size, int firstCode, int[] numberOfCode, int known, int[] numbers) {
    int total = known;
    for (int row = 0; row < size; row++) {
      int slot = (int) codes[row] - firstCode;
      if (slot >= 0 && numberOfCode[slot] == 0) {
        numberOfCode[slot] = ++total;
      }
      numbers[row] = slot < 0 ? -1 : numberOfCode[slot] - 1;
    }
    return total;
  }

  /** Writes where each key's rows start once they are sorted, after those that have no number. */
  public static void findStarts(long[] numbers, int size, int keys, int[] starts) {
    Arrays.fill(starts, 0, keys + 1, 0);
    countEach(numbers, size, 1, starts);
    for (int key = 1; key <= keys; key++) {
      starts[key] += starts[key - 1];
    }
  }
}
