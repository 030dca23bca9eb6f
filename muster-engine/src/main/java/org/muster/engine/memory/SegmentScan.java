package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Interruption;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.rows.Picks;

/** One scan's place in one segment. It finds the rows of wanted sources by searching for them. */
final class SegmentScan {
  /** A search misses the cache, and so costs about as much as testing so many rows. */
  private static final int ROWS_PER_SEARCH = 256;

  private static final int[] EVERY_CODE = {0, Integer.MAX_VALUE};

  private final Segment segment;
  private final int sourcePlace;
  private final int[] codesOfSerials;
  private final Prepared prepared;
  private final List<StoredCondition> conjuncts;

  /** For each range of sources that is searched for, its first code and the one after its last. */
  private final int[] sought;

  /** The only rows that may pass, if an operator has chosen some. */
  private final int @Nullable [] chosen;

  // The rows from the first of these to just before the second are sought, and not yet read.
  private int row;
  private int endRow;

  // The same for the codes that are left after those.
  private int code;
  private int endCode;

  SegmentScan(
      Segment segment,
      SegmentFilter filter,
      List<StoredCondition> conjuncts,
      int @Nullable [] chosen) {
    this.segment = segment;
    this.chosen = chosen;
    this.conjuncts = conjuncts;
    sourcePlace = filter.sourcePlace();
    codesOfSerials = filter.sourceCodes();
    int[] ranges = EVERY_CODE;
    List<StoredCondition> rest = new ArrayList<>(conjuncts.size());
    for (StoredCondition conjunct : conjuncts) {
      Optional<int[]> ends = filter.sourcesOf(conjunct);
      if (ends.isPresent() && (ends.get().length - 2) * ROWS_PER_SEARCH <= segment.size()) {
        ranges = ends.get();
      } else {
        rest.add(conjunct);
      }
    }
    sought = ranges;
    prepared = new Prepared(segment, filter, new StoredCondition.All(rest));
  }

  private SegmentScan(SegmentScan other) {
    segment = other.segment;
    sourcePlace = other.sourcePlace;
    codesOfSerials = other.codesOfSerials;
    prepared = other.prepared;
    sought = other.sought;
    chosen = other.chosen;
    conjuncts = other.conjuncts;
  }

  /** The same scan, with a place of its own. */
  SegmentScan twin() {
    return new SegmentScan(this);
  }

  /** The same scan, with the conjuncts that a function makes of its own. */
  SegmentScan with(UnaryOperator<List<StoredCondition>> change) {
    return new SegmentScan(segment, prepared.filter, change.apply(conjuncts), chosen);
  }

  Segment segment() {
    return segment;
  }

  Page.Block block() {
    return prepared.block;
  }

  /** Goes to the sources from one code to just before another. */
  void seek(int fromCode, int toCode) {
    row = fromCode >= code ? row : 0;
    endRow = row;
    code = fromCode;
    endCode = toCode;
  }

  /** How many rows are sought, before any is tested. */
  int countSought() {
    int count = 0;
    for (seek(0, Integer.MAX_VALUE); findRows(); row = endRow) {
      count += endRow - row;
    }
    return chosen == null ? count : Math.min(count, chosen.length);
  }

  /** Picks the next rows that pass a first test and the scan's own. False if none is left. */
  boolean next(Picks picks, Picks.Test first) {
    picks.clear();
    while (picks.count() == 0
        && !first.passesNone()
        && !prepared.isKnownToPassNone()
        && findRows()
        && !prepared.test().passesNone()) {
      Interruption.check();
      do {
        take(picks);
      } while (picks.room() > 0 && findRows());
      first.narrow(picks);
      if (picks.count() > 0) {
        prepared.test().narrow(picks);
      }
    }
    return picks.count() > 0;
  }

  private void take(Picks picks) {
    if (chosen == null) {
      int count = Math.min(picks.room(), endRow - row);
      picks.add(row, count);
      row += count;
      return;
    }
    int first = countChosenBefore(chosen, row);
    int place = Math.min(first + picks.room(), countChosenBefore(chosen, endRow));
    System.arraycopy(chosen, first, picks.rows(), picks.count(), place - first);
    picks.keepFirst(picks.count() + place - first);
    row = place < chosen.length ? Math.min(chosen[place], endRow) : endRow;
  }

  private static int countChosenBefore(int[] chosen, int row) {
    int found = Arrays.binarySearch(chosen, row);
    return found < 0 ? ~found : found;
  }

  /** Moves on until some sought rows are at hand, and says whether there are any. */
  private boolean findRows() {
    while (row == endRow) {
      int found = Arrays.binarySearch(sought, code);
      int range = (found < 0 ? ~found : found + 1) & ~1;
      if (row == segment.size()
          || code >= endCode
          || range == sought.length
          || sought[range] >= endCode) {
        return false;
      }
      row = search(Math.max(code, sought[range]));
      code = Math.min(endCode, sought[range + 1]);
      endRow = search(code);
    }
    return true;
  }

  private int search(int wanted) {
    if (wanted == 0) {
      return 0;
    }
    return wanted >= codesOfSerials.length
        ? segment.size()
        : segment.search(sourcePlace, codesOfSerials, wanted, row);
  }

  /** What twins share. The test is made only if some row is sought. */
  private static final class Prepared {
    private final Segment segment;
    private final SegmentFilter filter;
    private final StoredCondition condition;
    private final Page.Block block;
    private Picks.@Nullable Test test;

    Prepared(Segment segment, SegmentFilter filter, StoredCondition condition) {
      this.segment = segment;
      this.filter = filter;
      this.condition = condition;
      block = filter.blockOf(segment);
    }

    boolean isKnownToPassNone() {
      return test != null && test.passesNone();
    }

    Picks.Test test() {
      if (test == null) {
        test = filter.testOf(condition, segment, block);
      }
      return test;
    }
  }
}
