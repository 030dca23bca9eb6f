package org.muster.engine.memory;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.muster.plan.Table;

/**
 * Some columns of the rows of a table that are in all the ranges.
 *
 * @param columns positions in the common schema, but never 0
 * @param fromMicros the earliest {@code ts}, or {@link #ALWAYS}. It is apart from the ranges
 *     because it differs in every query, and decides which rows must be in memory
 */
public record Selection(Table table, List<Integer> columns, List<Range> ranges, long fromMicros) {
  public static final long ALWAYS = Long.MIN_VALUE;

  /** The position of {@code ts} in both tables of logs. */
  public static final int TIME = 1;

  public Selection of(List<Integer> otherColumns) {
    return new Selection(table, otherColumns, ranges, fromMicros);
  }

  public Selection from(long micros) {
    return new Selection(table, columns, ranges, micros);
  }

  public Selection before(long micros) {
    Range earlier = new Range(TIME, 0, Long.MIN_VALUE, micros - 1);
    return new Selection(
        table,
        columns,
        ImmutableList.<Range>builder().addAll(ranges).add(earlier).build(),
        fromMicros);
  }

  List<Range> allRanges() {
    if (fromMicros == ALWAYS) {
      return ranges;
    }
    Range later = new Range(TIME, 0, fromMicros, Long.MAX_VALUE);
    return ImmutableList.<Range>builder().addAll(ranges).add(later).build();
  }

  SortedSet<Integer> columnsRead() {
    SortedSet<Integer> read = new TreeSet<>(columns);
    ranges.forEach(range -> read.add(range.column()));
    read.add(TIME);
    return read;
  }
}
