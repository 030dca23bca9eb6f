package org.muster.engine.memory;

import com.google.common.collect.ImmutableList;
import java.util.List;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.schema.Schema;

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

  public List<Type> types() {
    return columns.stream().map(column -> Schema.columns(table).get(column).getType()).toList();
  }

  List<Range> allRanges() {
    if (fromMicros == ALWAYS) {
      return ranges;
    }
    Range later = new Range(TIME, 0, fromMicros, Long.MAX_VALUE);
    return ImmutableList.<Range>builder().addAll(ranges).add(later).build();
  }
}
