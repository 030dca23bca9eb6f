package org.muster.engine.memory;

import com.google.common.collect.ImmutableList;
import java.util.List;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.operators.Combiner;
import org.muster.engine.rows.operators.Totals;

/**
 * One query's aggregate over a {@link KeyIndex}. It starts from the totals of the last query that
 * differed only in its window, and adds or subtracts the rows between the two windows' edges.
 * Counts and whole sums come out exactly as they would from nothing.
 */
public final class SlidingTotals {
  /** With fewer, reading them all costs less than keeping totals does. */
  private static final int LEAST_SEGMENTS = 4;

  /** Totals take room for every key, which is wasted if the filter passes only a few rows. */
  private static final int MOST_KEYS_PER_ROW = 16;

  /** Beyond any time, and far from overflowing. */
  private static final long EVER = 1L << 62;

  private record Name(
      Object lineage, List<Integer> columns, List<Range> ranges, List<? extends Record> measures) {}

  /** The totals of the first so many segments, from one time to just before another. */
  private record Kept(Totals totals, int segments, long from, long until, long rows) {}

  private final KeyIndex index;
  private final List<Segment> segments;
  private final Combiner combiner;
  private final Adder adder;
  private final Name name;
  private final List<Segment.Test> tests;
  private final long from;
  private final long until;

  /** The combiner's input is the selection's columns, and its keys are the index's. */
  public SlidingTotals(KeyIndex index, Selection selection, Combiner combiner) {
    this.index = index;
    this.combiner = combiner;
    segments = index.rows().segments();
    adder = new Adder(index.rows(), selection, combiner);
    List<Range> timeless =
        selection.ranges().stream().filter(range -> range.column() != Selection.TIME).toList();
    name = new Name(index.lineage(), selection.columns(), timeless, combiner.measures());
    tests = index.rows().testsOf(timeless);
    long least = -EVER;
    long greatest = EVER;
    for (Range range : selection.allRanges()) {
      if (range.column() == Selection.TIME) {
        least = Math.max(least, range.least());
        greatest = Math.min(greatest, range.greatest());
      }
    }
    from = least;
    until = Math.max(least, greatest + 1);
  }

  public Rows compute(Memory memory) {
    if (segments.size() < LEAST_SEGMENTS || !combiner.isReversible()) {
      Totals totals = combiner.totals(index.keyCount());
      change(totals, 0, segments.size(), from, until);
      return index.result(totals);
    }
    // The last segment is replaced when more rows come, so it is in the totals only for a moment.
    int closed = segments.size() - 1;
    Kept kept =
        memory
            .take(name, Kept.class)
            .filter(earlier -> earlier.segments <= closed && isNear(earlier))
            .orElseGet(() -> new Kept(combiner.totals(index.keyCount()), 0, from, until, 0));
    Totals totals = kept.totals;
    totals.makeRoom(index.keyCount());
    long rows =
        kept.rows
            + change(totals, 0, kept.segments, from, kept.from)
            + change(totals, 0, kept.segments, kept.until, until)
            + change(totals, kept.segments, closed, from, until);
    change(totals, closed, closed + 1, from, until);
    Rows result = index.result(totals);
    if (rows * MOST_KEYS_PER_ROW >= index.keyCount()) {
      change(totals, closed, closed + 1, until, from);
      memory.keep(name, new Kept(totals, closed, from, until, rows), totals.bytes());
    }
    return result;
  }

  private boolean isNear(Kept kept) {
    return segmentsBetween(kept, from, kept.from) + segmentsBetween(kept, kept.until, until)
        < segmentsBetween(kept, from, until);
  }

  private int segmentsBetween(Kept kept, long start, long end) {
    List<Segment.Test> between = between(start, end);
    int count = 0;
    for (Segment segment : segments.subList(0, kept.segments)) {
      count += segment.mayPass(between) ? 1 : 0;
    }
    return count;
  }

  /**
   * Adds the rows from one time to another, or subtracts them if the end comes first. Gives the
   * change in the number of rows.
   */
  private long change(Totals totals, int firstSegment, int endSegment, long start, long end) {
    List<Segment.Test> between = between(start, end);
    long rows = 0;
    for (Segment segment : segments.subList(firstSegment, endSegment)) {
      rows +=
          start <= end
              ? adder.add(segment, index.numbersOf(segment), between, totals)
              : -adder.subtract(segment, index.numbersOf(segment), between, totals);
    }
    return rows;
  }

  private List<Segment.Test> between(long start, long end) {
    return ImmutableList.<Segment.Test>builder()
        .addAll(tests)
        .add(Segment.Test.ofTime(Math.min(start, end), Math.max(start, end) - 1))
        .build();
  }
}
